#include "engine/depends/held_answer.h"

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "engine/budget/trial.h"
#include "engine/stats/tally.h"

namespace ripplemap {
namespace {

constexpr double kLeastMargin = 0.15;
constexpr double kMostMistakes = 0.4;  // of marks, for each prompt sham

constexpr size_t kHeadBytes = offsetof(HeldAnswer, steps);
static_assert(kHeadBytes == 36 && sizeof(HeldAnswer::Step) == 8, "they have no padding");

size_t BytesOf(const HeldAnswer& answer) {
  return kHeadBytes + answer.step_count() * sizeof(HeldAnswer::Step);
}

}  // namespace

bool HeldAnswer::HasMargin() const {
  return 1 - kept_share <= std::min(prompt_share - kLeastMargin, kMostMistakes * prompt_share);
}

double HeldAnswer::Score() const {
  if (!HasMargin()) return 0;
  return std::log(prompt != 0 ? (1 - kept_share) / prompt_share : kept_share / (1 - prompt_share));
}

double HeldAnswer::Information() const {
  if (!HasMargin()) return 0;
  return std::lerp(std::log((1 - kept_share) / prompt_share), std::log(kept_share / (1 - prompt_share)),
                   kept_share);
}

void Append(const HeldAnswer& answer, std::string& bytes) {
  bytes.append(reinterpret_cast<const char*>(&answer), BytesOf(answer));
}

std::vector<HeldAnswer> UnpackAnswers(std::string_view bytes) {
  std::vector<HeldAnswer> answers;
  const auto is_chance = [](float share) { return share > 0 && share < 1; };
  const auto is_bet = [](const HeldAnswer::Step& step) {
    return step.odds <= kTrialMaxOdds && std::abs(step.level) <= kTopLevel;
  };
  while (bytes.size() >= kHeadBytes) {
    HeldAnswer answer;
    bytes.copy(reinterpret_cast<char*>(&answer), kHeadBytes);
    if (answer.step_count() > HeldAnswer::kMostSteps || bytes.size() < BytesOf(answer)) break;
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&answer), BytesOf(answer)));
    if (std::ranges::all_of(answer.steps, is_bet) && is_chance(answer.prompt_share) &&
        is_chance(answer.kept_share) && std::isfinite(answer.calls) && answer.odds != 0 &&
        answer.odds <= kTrialMaxOdds && answer.hold_us >= kShortestHoldUs)
      answers.push_back(answer);
  }
  return answers;
}

}  // namespace ripplemap
