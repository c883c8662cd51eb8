#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "engine/catalog/catalog.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// How often pulses hold each host's calls to a service, beside that service's other requests. Each client has
// a budget of its own, and uses its connections in its own way.
class ClientFavours {
 public:
  void Add(const pb::HostPulses& pulses);
  void PassMinute();

  // Whether any of its hosts has lately recorded requests to it.
  bool Knows(ServiceId service) const { return in_all_.contains(service); }
  // 1 if they are held as often as the rest. It is near `guess` while few could have been held.
  float Of(HostId client, ServiceId service, float guess) const;

 private:
  using Counts = std::pair<float, float>;  // requests, and those held. They fade

  absl::flat_hash_map<std::pair<HostId, ServiceId>, Counts> by_client_;
  absl::flat_hash_map<ServiceId, Counts> in_all_;
};

}  // namespace ripplemap
