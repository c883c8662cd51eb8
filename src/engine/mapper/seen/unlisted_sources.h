// The addresses, missing from the catalog, from which hosts have called each service in the last day.
#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/map.pb.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

class UnlistedSources {
 public:
  // Returns whether it is new. Beyond 1,024 for one host and service, the oldest make way.
  bool Add(ServiceId service, HostId host, const Address& address, Micros seen);
  void ForgetBefore(Micros time);

  // The one host that has called the service from there, or kNoHost.
  HostId OnlyUserOf(const Address& address, ServiceId service) const;
  void List(const Catalog& catalog, ServiceId service, pb::Map& map) const;
  void Store(pb::MapperState& state) const;

 private:
  absl::btree_map<std::pair<ServiceId, HostId>, absl::btree_map<Address, Micros>> last_seen_;
};

}  // namespace ripplemap
