#pragma once

#include <array>
#include <vector>

#include "engine/analyzer/presence.h"
#include "engine/analyzer/timeline.h"

namespace ripplemap {

// How many calls each of a host's channels carries, from anyone, for each request to each of its services.
// Both are counted over the same stretches of time, which are long enough for a ratio good to about a tenth.
class ChannelLoads {
 public:
  void Add(const Timeline& timeline, size_t services);
  // The higher of the last two stretches' figures, or 0 if there is none.
  float CallsPerRequest(Slot service, Slot channel) const;

  // How many more of a service's requests come within a few milliseconds of each than chance would bring,
  // at most.
  float Clustering(Slot service) const;

 private:
  struct Stretch {
    uint32_t spans = 0;
    size_t calls = 0;
    std::vector<size_t> requests;  // by service
  };
  struct Channel {
    Stretch open;
    std::array<Stretch, 2> last;
  };

  struct Arrivals {
    float requests = 0;
    NoisySum near;  // other requests, less those in as long a time further off
  };

  static void AddArrivals(std::span<const Request> requests, Arrivals& arrivals);

  std::vector<Channel> channels_;
  std::vector<Arrivals> arrivals_;  // by service
};

}  // namespace ripplemap
