#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/span/host_span.h"

namespace ripplemap {

// Finds the listed services that pass a service's calls back to it, as a gateway does. Many pairs of services
// call each other for reasons of their own, and must still be held. But a request that comes back arrives
// while the call is open, so such calls have a request from the callee's host more often than other moments
// do.
class ReturningCalls {
 public:
  struct Ways {
    bool from_callee = false;   // some calls come back from the callee's host
    HostId last_hop = kNoHost;  // all have lately come back from this one
  };

  // Takes one span's `calls` of a service to one callee, and the `requests` that the service got. Returns
  // what these and the earlier ones show.
  Ways Add(const Channel& calls, const Channel& requests);

 private:
  // Of the calls that were looked at. They fade.
  struct Counts {
    float calls = 0;
    float with_request = 0;
    float by_chance = 0;

    void Fade();
    bool ShowExcess() const;
  };
  struct Evidence {
    Counts from_callee;
    HostId suspect = kNoHost;  // it has sent a request during each call that `from_suspect` counts
    Counts from_suspect;
  };

  absl::flat_hash_map<std::pair<ServiceId, ServiceId>, Evidence> evidence_;
};

}  // namespace ripplemap
