#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "engine/catalog/catalog.h"
#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/nanos.h"

namespace ripplemesh::sim {

// What holds added to users' requests, along the chain of waited calls with the most.
struct RunDelays {
  static constexpr uint32_t kBinUs = 250;

  std::array<uint64_t, 256> bins{};  // the last has all longer ones too
  uint64_t sum_us = 0;
  uint32_t longest_us = 0;

  void Add(uint32_t us) {
    ++bins[std::min<size_t>((us + kBinUs - 1) / kBinUs, bins.size() - 1)];
    sum_us += us;
    longest_us = std::max(longest_us, us);
  }
  RunDelays& operator+=(const RunDelays& other) {
    for (size_t bin = 0; bin < bins.size(); ++bin) bins[bin] += other.bins[bin];
    sum_us += other.sum_us;
    longest_us = std::max(longest_us, other.longest_us);
    return *this;
  }
  friend bool operator==(const RunDelays&, const RunDelays&) = default;
};

struct TimerCounters {
  uint64_t overruns = 0;
  uint64_t periods = 0;          // of the governors
  uint64_t periods_at_rest = 0;  // of those, in which the host could hold nothing

  double share_at_rest() const {
    return periods == 0 ? 0 : static_cast<double>(periods_at_rest) / static_cast<double>(periods);
  }
  TimerCounters& operator+=(const TimerCounters& other) {
    overruns += other.overruns;
    periods += other.periods;
    periods_at_rest += other.periods_at_rest;
    return *this;
  }
  friend bool operator==(const TimerCounters&, const TimerCounters&) = default;
};

// What has happened since the start of the simulation.
struct TrafficCounters {
  uint64_t calls = 0;
  uint64_t connections = 0;
  uint64_t seen_requests = 0;  // all calls but the pooled ones to hosts that see only connections
  std::array<uint64_t, kStopCount> trials{};
  std::array<uint64_t, kStopCount> marks{};
  uint64_t waited_behind = 0;  // messages that followed a held one on its connection
  // Finished runs of clients' steps, by the holds on the calls that they waited for, at any depth.
  uint64_t runs_unheld = 0;
  uint64_t runs_held_once = 0;
  uint64_t runs_held_more = 0;
  RunDelays run_delays;
  TimerCounters timers;

  uint64_t holds() const { return marks[kRequestIn] + marks[kReplyOut] + waited_behind; }
  uint64_t runs() const { return runs_unheld + runs_held_once + runs_held_more; }

  TrafficCounters& operator+=(const TrafficCounters& other) {
    calls += other.calls;
    connections += other.connections;
    seen_requests += other.seen_requests;
    for (size_t stop = 0; stop < kStopCount; ++stop) {
      trials[stop] += other.trials[stop];
      marks[stop] += other.marks[stop];
    }
    waited_behind += other.waited_behind;
    run_delays += other.run_delays;
    timers += other.timers;
    runs_unheld += other.runs_unheld;
    runs_held_once += other.runs_held_once;
    runs_held_more += other.runs_held_more;
    return *this;
  }
  friend bool operator==(const TrafficCounters&, const TrafficCounters&) = default;
};

// One call site's traffic. A lag runs from the arrival of the caller's own request to its first repeat.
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
