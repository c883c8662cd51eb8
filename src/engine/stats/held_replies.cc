#include "engine/stats/held_replies.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {

bool MarksAgree(const Tally& tally) {
  constexpr double kFewestMarks = 3;
  constexpr double kShareCounted = 0.8;
  double won = 0;
  double lost = 0;
  double due = 0;  // marks that would have lost, by the count of the shams
  for (const Tally::Entry& entry : tally.entries()) {
    const auto count = static_cast<double>(entry.count);
    if (entry.marked() && entry.level() != 0) (entry.level() > 0 ? won : lost) += count;
    if (!entry.marked() && entry.level() < 0) due += count * entry.odds() / (1 - entry.odds());
  }
  return won >= std::max(kFewestMarks, kShareCounted * (due - lost) - std::sqrt(due)) &&
         lost <= std::min(due / 2, won);
}

bool RequestsAreKnown(const pb::ChainTraces& traces) {
  constexpr uint64_t kFewest = 8;
  constexpr uint64_t kPercentOfPrompt = 2;
  constexpr uint64_t kPercentOfClear = 15;
  return 100 * traces.clear_and_prompt() >=
         std::max({100 * kFewest, kPercentOfPrompt * traces.prompt(), kPercentOfClear * traces.clear()});
}

}  // namespace ripplemap
