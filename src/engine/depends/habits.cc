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
constexpr float kLeastShareReleased = 0.03;  // of the linked ones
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

void CallKind::AddUnheld(HoldsNeeded needed, Witness witness) {
  const float kept = unheld_ < kMostCalls ? 1 : 0.5;
  const auto add = [kept](bool counts, float& sum) { sum = kept * sum + (counts ? 1.F : 0.F); };
  add(true, unheld_);
  add(witness >= Witness::kLinked, linked_);
  add(witness == Witness::kReleased, released_);
  for (uint32_t lane = 0; lane < kHoldLengths; ++lane) {
    const auto hold = static_cast<float>(HoldOfLane(lane));
    add(needed.at_once <= hold, prompt_[static_cast<size_t>(Sequel::kAtOnce)][lane]);
    add(needed.released <= hold, prompt_[static_cast<size_t>(Sequel::kReleased)][lane]);
  }
}

void CallKind::AddMark(bool went_on) {
  if (won_ + lost_ >= kMostMarks) FadeMarks();
  ++(went_on ? lost_ : won_);
}

void CallKind::FadeMarks() {
  won_ /= 2;
  lost_ /= 2;
  lateness_.Fade();
}

double CallKind::PromptShare(uint32_t hold_us, Sequel sequel) const {
  return std::min<double>(prompt_[static_cast<size_t>(sequel)][LaneOfHold(hold_us)] / (unheld_ + 1),
                          kMostShare);
}

double CallKind::LostShare() const {
  return std::max((lost_ + kPriorMarks * kPriorLostShare) / (won_ + lost_ + kPriorMarks), 1 - kMostShare);
}

bool CallKind::HasMargin(uint32_t hold_us, Sequel sequel) const {
  const double prompt = PromptShare(hold_us, sequel);
  return LostShare() <= std::min(prompt - kLeastMargin, kMostLostForEachPrompt * prompt);
}

double CallKind::Score(uint32_t hold_us, Sequel sequel, bool looks_unheld) const {
  if (!HasMargin(hold_us, sequel)) return 0;
  const double prompt = PromptShare(hold_us, sequel);
  return std::log(looks_unheld ? LostShare() / prompt : (1 - LostShare()) / (1 - prompt));
}

bool CallKind::IsLinked() const { return linked_ > unheld_ / 2 && lost_ < kLostForEachWon * (won_ + 1); }

bool CallKind::IsEverReleased() const {
  return released_ >= std::max(kFewestCalls, kLeastShareReleased * linked_);
}

bool CallKind::IsUndecided() const {
  return won_ + lost_ < kMarksToDecide && PromptShare(kLongestHoldUs, Sequel::kReleased) > kLeastMargin;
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
  for (auto& [key, kind] : kinds_) kind.FadeMarks();
}

}  // namespace ripplemap
