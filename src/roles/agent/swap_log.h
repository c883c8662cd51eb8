#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "formats/records/batch.h"
#include "formats/records/swap_name.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// Makes the records of swaps from the kernel's events. A record belongs to the span of its request, and tells
// what became of the answer's hold until that span was sealed.
class SwapLog {
 public:
  // In one span. Only requests with no coin are left out beyond it, which can't bias a test.
  static constexpr size_t kMostSamples = 16384;

  // For an event with `swap`, or a kEventLateAnswer. `start_ns` is when a request's connection began, or 0.
  void Add(const Event& event, uint64_t start_ns, const ClockReading& clocks);
  // Those of the span, which forgets all earlier ones too. `held_us` gives the length of the hold that began
  // with an event, or 0 if that is unknown.
  std::vector<ReplyRecord> Take(SpanId span, absl::FunctionRef<uint16_t(uint64_t time_ns)> held_us);

 private:
  struct Entry {
    ReplyRecord record;
    uint64_t asked_ns = 0;
    uint64_t held_ns = 0;  // of its answer
    SwapName name;

    void NoteMiss(uint64_t time_ns, Micros shortfall);
  };
  struct Place {
    SpanId span = 0;
    size_t index = 0;
  };

  std::map<SpanId, std::vector<Entry>> spans_;
  std::map<Endpoints, Place> owed_;  // each connection's last swap whose hold fell to the answer
};

}  // namespace ripplemap
