#include "engine/pulse/screen.h"

namespace ripplemap {

void Lead::Add(const CallStream& stream, float SlotSum::*value, const PulseTrials& trials) {
  if (trials.slots.empty()) return;
  const auto chance = static_cast<float>(trials.chance());
  for (const auto& [slot, sum] : stream.slots) {
    if (!trials.tried[slot]) continue;
    score += ((trials.marked[slot] ? 1.F : 0.F) - chance) * sum.*value;
    variance += chance * sum.*value * sum.*value;
    marked_weight += trials.marked[slot] ? sum.weight : 0;
  }
  marks += static_cast<float>(trials.marked.count());
}

}  // namespace ripplemap
