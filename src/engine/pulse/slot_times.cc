#include "engine/pulse/slot_times.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr float kBinMs = 0.5;
constexpr float kFirstEdgeMs = -5.25;

}  // namespace

void SlotTimes::Add(const CallStream& stream, const PulseTrials& trials) {
  const auto chance = static_cast<float>(trials.chance());
  for (const auto& [slot, sum] : stream.slots) {
    if (!trials.tried[slot] || !(sum.weight > 0)) continue;
    score_ += ((trials.marked[slot] ? 1.F : 0.F) - chance) * sum.score;
    variance_ += chance * sum.score * sum.score;
    const float place = std::clamp<float>((sum.excess / sum.weight - kFirstEdgeMs) / kBinMs, 0, kBins - 1);
    ++(trials.marked[slot] ? marked_ : unmarked_)[static_cast<size_t>(place)];
  }
}

pb::TestRecord::SlotTimes SlotTimes::Stored() const {
  pb::TestRecord::SlotTimes times;
  for (int bin = 0; bin < kBins; ++bin) {
    times.add_excess_ms(kFirstEdgeMs + (bin + 0.5) * kBinMs);
    times.add_marked(marked_[bin]);
    times.add_unmarked(unmarked_[bin]);
  }
  return times;
}

}  // namespace ripplemap
