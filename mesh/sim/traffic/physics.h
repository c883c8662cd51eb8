#pragma once

#include <cstdint>

#include "engine/span/scatter.h"
#include "mesh/arrivals/random.h"
#include "mesh/sim/traffic/nanos.h"

namespace ripplemesh::sim {

// A short time from `least` to `least + spread`, skewed as waits are: its median is 19% of the way, and its
// 90th percentile 59%.
struct Jittered {
  Nanos least = 0;
  uint32_t spread = 0;

  Nanos Draw(Random& random) const {
    const uint64_t bits = random();
    const uint64_t product = (bits >> 32) * (bits & UINT32_MAX) >> 32;
    return least + static_cast<Nanos>(product * spread >> 32);
  }
};

// What a cloud's network adds to each packet between two hosts, as measured on virtual machines that were
// joined by tunnels. A site's hosts are in three zones, which neither the mesh nor the catalog names.
inline Nanos CloudDelay(uint32_t host_a, uint32_t host_b, uint32_t jitter, Random& random) {
  constexpr Nanos kLeast = 250'000;
  constexpr Nanos kBetweenZones = 450'000;
  constexpr Jittered kQueued{0, 5'000'000};
  constexpr double kQueuedChance = 0.03;
  const auto zone = [](uint32_t host) { return ripplemap::Scatter(host) % 3; };
  const Nanos usual =
      Jittered{kLeast, jitter}.Draw(random) + (zone(host_a) != zone(host_b) ? kBetweenZones : 0);
  return usual + (random.Uniform() < kQueuedChance ? kQueued.Draw(random) : 0);
}

// The small delays of real machines, which a mesh file leaves out. They were measured on `ripplemesh run`.
struct Physics {
  // Added to half the round trip, for each packet.
  Jittered hop{0, 12'000};
  // From a packet's arrival until its process acts on it.
  Jittered wake_up{20'000, 90'000};
  // How late a process resumes after work or a batch.
  Jittered timer{25'000, 130'000};
  // How long a connect keeps its process busy.
  Jittered connect{43'000, 65'000};
  // From a close until the process's next step.
  Jittered close{37'000, 110'000};
  // A hold ends late by `release`, and with chance `slow_release_chance` by `slow_release` as well.
  Jittered release{40'000, 130'000};
  Jittered slow_release{100'000, 700'000};
  double slow_release_chance = 0.01;
  // The kernel times a hold for less than it lasts, by this much.
  Jittered untimed{8'000, 50'000};
  // Whether packets between hosts take a CloudDelay as well.
  bool cloud = false;
  uint32_t cloud_jitter = 600'000;

  // How late a hold ends, if no stall catches it.
  Nanos DrawRelease(Random& random) const {
    const Nanos slow = random.Uniform() < slow_release_chance ? slow_release.Draw(random) : 0;
    return slow + release.Draw(random);
  }

  // Machines that take no time.
  static Physics Ideal() { return {{}, {}, {}, {}, {}, {}, {}, 0, {}}; }
};

}  // namespace ripplemesh::sim
