#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "engine/pairing/pairing.h"
#include "engine/pulse/bypasses.h"
#include "engine/pulse/latency_law.h"
#include "engine/pulse/queue_meter.h"
#include "engine/pulse/remainders.h"
#include "engine/pulse/slots.h"
#include "engine/pulse/time_summer.h"

namespace ripplemap {

// A host's part: turns what one instance served into sums by callee and slot, whose size has a bound however
// busy it is. Give it the spans in order. It keeps nothing that can't be learned again.
class SlotSummer {
 public:
  // Scores the span by what earlier ones taught, and then learns from it.
  SlotSums Sum(const Served& served);

 private:
  struct Kind {
    float recent = 0;                 // its remainders, which fade
    std::unique_ptr<LatencyLaw> law;  // once they are enough
  };

  const LatencyLaw* Learn(const Remainder& remainder);
  LatencyLaw* LawOf(uint64_t key, float weight, float fewest);
  void EndSpan();

  Pairing pairing_;
  RemainderFinder finder_;
  QueueMeter queue_;
  Bypasses bypasses_;
  absl::flat_hash_map<ServiceId, TimeSummer> times_;  // by callee
  absl::flat_hash_map<uint64_t, Kind> kinds_;         // and families
  size_t laws_ = 0;
  Offset tick_ = 0;  // of the records' clock
};

}  // namespace ripplemap
