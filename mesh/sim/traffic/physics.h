#pragma once

#include <cstdint>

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
  // A hold ends late by `release`, and with chance `stall_chance` by `stall` as well.
  Jittered release{40'000, 130'000};
  Jittered stall{100'000, 700'000};
  double stall_chance = 0.01;

  // Machines that take no time.
  static Physics Ideal() { return {{}, {}, {}, {}, {}, {}, {}, 0}; }
};

}  // namespace ripplemesh::sim
