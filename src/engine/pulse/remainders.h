#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "engine/depends/exchanges.h"
#include "engine/pulse/slots.h"

namespace ripplemap {

// The time from the start of a call to the answer of a request that may have made it. A hold below that call
// lengthens it as much as the whole latency, but it has none of the noise from before the call. Where the
// request was alone in its process, the time of its later calls is taken off too.
struct Remainder {
  ServiceId callee = kNoService;
  const Exchange* request = nullptr;
  float start = 0;  // of the call. Times are in microseconds
  float time = 0;
  float call_time = 0;
  float weight = 1;       // the chance that the call is this request's
  uint32_t family = 0;    // those of one callee and family are somewhat alike,
  uint64_t kind = 0;      // and those of one kind more so
  uint16_t together = 1;  // callees that were called at once
  uint16_t repeated = 0;  // as in StreamTotals
  uint16_t continued = 0;
  // A hold may have upset what is taken off. Then it doesn't count.
  bool dropped = false;

  float taken_off() const { return request->end - start - time; }
};

struct CallsTo {
  ServiceId callee = kNoService;
  bool owned = false;  // the calls are known to come from the instance's own process
  std::vector<Exchange> exchanges;
};

// Finds one instance's remainders, span after span. Nothing is traced: a call is shared among the requests
// that were open when it began, by what earlier spans showed of the ages at which requests make it.
class RemainderFinder {
 public:
  // Adds to `remainders`, and returns the time up to which it has. That is before `until` only for a span
  // that would cost too much.
  float Find(std::span<const Exchange> requests, std::span<const CallsTo> calls, float until,
             std::vector<Remainder>& remainders);

 private:
  static constexpr size_t kAges = 24;
  using ByAge = std::array<float, kAges>;
  struct Habits {
    ByAge calls{};
    ByAge rate{};        // as it was before this span
    float lone = 0;      // calls of lone requests
    float in_time = 0;   // those that had ended when the next step came, which it did promptly
    float extended = 0;  // those that another followed at once
    bool awaited = false;
    bool comes_in_rows = false;
  };
  class Sweep;

  void Learn();

  std::map<ServiceId, Habits> habits_;  // by callee. All the counts fade
  ByAge open_us_{};                     // the time that requests spent at each age
};

}  // namespace ripplemap
