#pragma once

#include <cstdint>

#include "engine/catalog/catalog.h"
#include "mesh/sim/traffic/nanos.h"

namespace ripplemesh::sim {

// What has happened since the start of the simulation.
struct TrafficCounters {
  uint64_t connections = 0;
  uint64_t pooled_calls = 0;
  uint64_t start_trials = 0;
  uint64_t start_holds = 0;
  uint64_t reply_trials = 0;
  uint64_t reply_holds = 0;
  // Finished runs of clients' steps, by the holds on the calls that they waited for, at any depth.
  uint64_t runs_unheld = 0;
  uint64_t runs_held_once = 0;
  uint64_t runs_held_more = 0;

  uint64_t holds() const { return start_holds + reply_holds; }
  uint64_t runs() const { return runs_unheld + runs_held_once + runs_held_more; }

  TrafficCounters& operator+=(const TrafficCounters& other) {
    connections += other.connections;
    pooled_calls += other.pooled_calls;
    start_trials += other.start_trials;
    start_holds += other.start_holds;
    reply_trials += other.reply_trials;
    reply_holds += other.reply_holds;
    runs_unheld += other.runs_unheld;
    runs_held_once += other.runs_held_once;
    runs_held_more += other.runs_held_more;
    return *this;
  }
  friend bool operator==(const TrafficCounters&, const TrafficCounters&) = default;
};

// One call site's traffic. A lag runs from the first packet of the caller's own request to its first repeat.
struct CallCounters {
  uint64_t connections = 0;
  uint64_t made = 0;  // pooled or not, with all repeats as one
  double lag_sum_ms = 0;
  double lag_square_sum = 0;

  void CountLag(Nanos lag) {
    const double ms = static_cast<double>(lag) * 1e-6;
    ++made;
    lag_sum_ms += ms;
    lag_square_sum += ms * ms;
  }
  CallCounters& operator+=(const CallCounters& other) {
    connections += other.connections;
    made += other.made;
    lag_sum_ms += other.lag_sum_ms;
    lag_square_sum += other.lag_square_sum;
    return *this;
  }
};

struct CallTraffic {
  ripplemap::ServiceId caller = ripplemap::kNoService;  // kNoService for a client
  ripplemap::ServiceId callee = ripplemap::kNoService;
  CallCounters counters;
};

}  // namespace ripplemesh::sim
