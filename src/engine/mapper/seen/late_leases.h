// What becomes of records that were read before an instance had its present name.
#pragma once

#include <vector>

#include "engine/mapper/rates/rate.h"
#include "engine/mapper/seen/flow_key.h"

namespace ripplemap {

// Has the sum leave out the times in which the service's calls may have been counted as another's.
void DistrustUnnamed(const Catalog& catalog, ServiceId service, RateSum& sum);
bool AnyDoubtedAfter(const Catalog& catalog, Micros time);

// The services that the caller in one of a host's rows has since become: by adoption, by being listed, or by
// a new name.
struct Adoption {
  std::vector<ServiceId> services;
  bool certain = false;  // there is one, and no other program can have had its name
};
Adoption AdoptionOf(const Catalog& catalog, HostId host, const FlowKey& key, Micros last_seen);

// Whether two rows of a host's calls are to one server, by today's names.
bool HaveOneServer(const Catalog& catalog, HostId host, const FlowKey& a, const FlowKey& b);

}  // namespace ripplemap
