// What becomes of records that were read before their source had told of an instance.
#pragma once

#include <vector>

#include "engine/mapper/flow_key.h"

namespace ripplemap {

// Up to when the service's calls may have been counted as another's. 0 if never, and far ahead if they still
// are.
Micros DoubtedUntil(const Catalog& catalog, ServiceId service);
bool AnyDoubtedAfter(const Catalog& catalog, Micros time);

// The leased services that the program of one of a host's rows has since become.
struct Adoption {
  std::vector<ServiceId> services;
  bool certain = false;  // there is one, and no other program can have had its name
};
Adoption AdoptionOf(const Catalog& catalog, HostId host, const FlowKey& key, Micros last_seen);

// Whether two rows of a host's calls are to one server, by today's names.
bool HaveOneServer(const Catalog& catalog, HostId host, const FlowKey& a, const FlowKey& b);

}  // namespace ripplemap
