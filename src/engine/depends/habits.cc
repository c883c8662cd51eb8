#include "engine/depends/habits.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// These are margins, chosen well above the rates at which real runtimes' links err.
constexpr double kLeastMargin = 0.15;
constexpr double kMostLostForEachPrompt = 0.4;
constexpr float kLeastShareClosed = 0.2;  // of the calls, like the next
constexpr float kLeastShareLinked = 0.1;
constexpr float kMostOvertakenForEachLinked = 0.1;
constexpr float kMostShareInTime = 0.03;  // of the rows
constexpr float kFewestCalls = 5;
constexpr float kLostForEachWon = 2;
constexpr float kFewestWentOn = 3;
constexpr float kMostStalledForEachWentOn = 8;

// These only set how fast a habit is learned.
constexpr double kMostShare = 0.98;
constexpr double kPriorMarks = 3;
constexpr double kPriorLostShare = 0.05;
constexpr float kMarksToDecide = 12;
constexpr float kMostMarks = 64;
constexpr float kMostCalls = 2000;
constexpr float kMostLater = 64;

}  // namespace

void Stakes::AddUnheld(float hold_needed) {
  const float kept = unheld_ < kMostCalls ? 1 : 0.5;
  unheld_ = kept * unheld_ + 1;
  for (uint32_t lane = 0; lane < kHoldLengths; ++lane)
    prompt_[lane] = kept * prompt_[lane] + (hold_needed <= static_cast<float>(HoldOfLane(lane)) ? 1.F : 0.F);
}

void Stakes::AddMark(bool looks_unheld) {
  if (won_ + lost_ >= kMostMarks) FadeMarks();
  ++(looks_unheld ? lost_ : won_);
}

void Stakes::FadeMarks() {
  won_ /= 2;
  lost_ /= 2;
}

double Stakes::PromptShare(uint32_t hold_us) const {
  return std::min<double>(prompt_[LaneOfHold(hold_us)] / (unheld_ + 1), kMostShare);
}

double Stakes::LostShare() const {
  return std::max((lost_ + kPriorMarks * kPriorLostShare) / (won_ + lost_ + kPriorMarks), 1 - kMostShare);
}

bool Stakes::HasMargin(uint32_t hold_us) const {
  const double prompt = PromptShare(hold_us);
  return LostShare() <= std::min(prompt - kLeastMargin, kMostLostForEachPrompt * prompt);
}

double Stakes::Score(uint32_t hold_us, bool looks_unheld) const {
  if (!HasMargin(hold_us)) return 0;
  return std::log(looks_unheld ? LostShare() / PromptShare(hold_us)
                               : (1 - LostShare()) / (1 - PromptShare(hold_us)));
}

double Stakes::Yield(uint32_t hold_us) const {
  return std::lerp(Score(hold_us, false), Score(hold_us, true), LostShare());
}

bool Stakes::MostlyLoses() const { return lost_ >= kLostForEachWon * (won_ + 1); }

bool Stakes::IsUndecided() const {
  return won_ + lost_ < kMarksToDecide && PromptShare(kLongestHoldUs) > kLeastMargin;
}

void CallKind::AddUnheld(bool is_linked) {
  const float kept = unheld < kMostCalls ? 1 : 0.5;
  unheld = kept * unheld + 1;
  linked = kept * linked + (is_linked ? 1.F : 0.F);
}

void Habit::Add(const LinkCounts& more) {
  const float kept = counts_.calls < kMostCalls ? 1 : 0.5;
  for (const auto count : {&LinkCounts::calls, &LinkCounts::rows, &LinkCounts::closed, &LinkCounts::linked,
                           &LinkCounts::in_time, &LinkCounts::overtaken})
    counts_.*count = kept * counts_.*count + more.*count;
  // These are rare, so they fade by their own number.
  const float kept_of_later = counts_.went_on + counts_.stalled < kMostLater ? 1 : 0.5;
  for (const auto count : {&LinkCounts::went_on, &LinkCounts::stalled})
    counts_.*count = kept_of_later * counts_.*count + more.*count;
}

bool Habit::LeadsToAnswers() const {
  return counts_.closed >= std::max({kFewestCalls, kLeastShareClosed * counts_.calls, counts_.rows / 2});
}

bool Habit::IsLinked() const {
  return counts_.linked >= std::max({kFewestCalls, kLeastShareLinked * counts_.calls, counts_.overtaken});
}

bool Habit::IsAwaited() const {
  return IsLinked() && counts_.overtaken <= kMostOvertakenForEachLinked * counts_.linked;
}

bool Habit::IsIgnored() const {
  return counts_.rows >= kFewestCalls && counts_.linked < 1 &&
         counts_.in_time <= kMostShareInTime * counts_.rows &&
         counts_.went_on >= std::max(kFewestWentOn, counts_.stalled / kMostStalledForEachWentOn);
}

void Habit::FadeMarks() {
  for (auto& [key, kind] : kinds_) {
    kind.by_lateness.FadeMarks();
    kind.by_patience.FadeMarks();
    kind.lateness.Fade();
  }
}

}  // namespace ripplemap
