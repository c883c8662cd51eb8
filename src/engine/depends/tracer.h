#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/depends/exchanges.h"
#include "engine/span/latest.h"

namespace ripplemap {

// A request to a process, or one of its calls.
struct Traced {
  const Exchange* exchange = nullptr;
  ServiceId service = kNoService;  // that serves it
  bool inbound = false;
  bool ignored = false;  // the process's work has gone on during holds on that callee's replies
};

// What seems to have followed a call's reply. Times are in microseconds.
struct Sequel {
  static constexpr int kNoRequest = -1;
  static constexpr int kNoCall = -1;

  int request = kNoRequest;  // for which the call was made, as a place among the traced
  int earlier = kNoCall;     // the call whose reply set it off, likewise
  int later = kNoCall;       // and the next on the way to the answer
  // The shortest hold that would outlast the next output, and take each later reply past the output that
  // follows it. There is none unless they lead right up to it.
  float hold_needed = Exchange::kNever;
  // The time back from the reply to the last output that it might have set off, had it come earlier.
  float quiet_for = Exchange::kNever;
  float sibling_after = -Exchange::kNever;  // to the last reply of the other calls that began with it
  float next_after = Exchange::kNever;      // and to its request's next output
  uint8_t crowd = 0;                        // requests that were open when it began
  bool disturbed = false;                   // that last output was of other work
  bool sets_off = false;                    // some output
  bool critical = false;                    // it leads to the answer, however slowly
  bool rivalled = false;                    // though the next output may be another input's
  bool repeated = false;                    // by way of another call to the same callee
  bool unproved = false;    // by way of a call that holds have yet to bear out. PromptBets sets it
  bool contested = false;   // another request could have made the call
  bool has_later = false;   // later calls lie between the reply and the answer
  bool mistakable = false;  // and they may be another request's, which ends together with this one
  bool overtaken = false;   // the answer may have left before all that it set off had ended
};

// Guesses, from the order of one process's messages, which input set off each output. Inputs are requests and
// the replies to calls, and outputs are calls and answers. A guess proves nothing. It says where an answer is
// due, so that a hold on a reply can be bet on.
class Tracer {
 public:
  // Traces a span by the habits of earlier ones, and then learns from it. The result is in the same order.
  std::vector<Sequel> Trace(std::span<const Traced> traced);

 private:
  struct Count {
    float all = 0;
    float chosen = 0;
  };
  // From a callee's replies to the next outputs on the way to the answer.
  struct Work {
    Latest<float, 128> gaps;  // 0 where there was none
    float least = 0;
  };
  class Sweep;

  // The counts fade.
  absl::flat_hash_map<uint64_t, float> follows_;  // by an event's type and the next callee, or none
  absl::flat_hash_map<uint64_t, Count> carries_;  // calls that lead up to an answer, by the last callee too
  absl::flat_hash_map<ServiceId, Work> work_;
  size_t counted_ = 0;
};

}  // namespace ripplemap
