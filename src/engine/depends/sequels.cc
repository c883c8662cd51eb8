#include "engine/depends/sequels.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "engine/span/scatter.h"
#include "engine/stats/tally.h"

namespace ripplemap {
namespace {

// A hold is timed to within this, so a stage must not depend on so little.
constexpr Offset kErrorUs = 64;
constexpr uint64_t kBlurUs = 512;
// An event loop rounds its timers up to a millisecond, and runs them early when a reply wakes it.
constexpr Offset kHastenedUs = 1000 + kErrorUs;
constexpr uint32_t kUsualHoldUs = kLongestHoldUs - kHoldStepUs;
// A later call that joins an earlier job ends no later for a late start, so it can absorb all of an earlier
// call's timeout. We assume that no timeout is this short.
constexpr Offset kLongestWayOnUs = 10'000;
constexpr float kNoHold = INFINITY;

// A mark that lost below has not delayed the reply. This is for a call that is yet to be judged.
Offset DueOf(const LinkedCall& call) { return call.row.replied - (call.went_on ? 0 : call.coin.held_us); }

// The pieces of one reply are all held together.
bool IsPieceOf(const LinkedCall& other, const LinkedCall& call) {
  return other.row.called == call.row.called && (other.callee == call.callee || other.callee == kNoService);
}

CallKind::Key KindOf(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const Offset due = DueOf(call);
  const Offset blurred = due - static_cast<Offset>(Scatter(call.row.reply) % kBlurUs);
  const LinkedCall* earlier = nullptr;
  Stage stage = call.row.answered < blurred ? Stage::kAnswered : Stage::kAlone;
  for (const LinkedCall& other : calls) {
    if (IsPieceOf(other, call)) continue;
    if (other.row.replied <= call.row.called) {
      if (earlier == nullptr || other.row.replied > earlier->row.replied) earlier = &other;
    } else if (other.row.called < std::max(blurred, call.row.called) && other.row.replied > blurred) {
      const bool soon = other.row.replied < blurred + Offset{kLongestHoldUs} - kHastenedUs;
      stage = std::max(stage, soon ? Stage::kBeside : Stage::kBehind);
    }
  }
  return {earlier != nullptr ? earlier->callee : kNoService, stage};
}

// A handler that blocks on a call with a timeout, and then on a slower one, never answers later for the
// first.
bool IsReleased(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const auto outlasts = [&](const LinkedCall& other) {
    return !IsPieceOf(other, call) && other.row.called < call.row.replied &&
           other.row.replied > call.row.replied && other.row.replied <= call.row.answered;
  };
  return call.row.witness == Witness::kReleased && call.habit->IsWitnessed() &&
         std::ranges::none_of(calls, outlasts);
}

bool WentOn(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const CallTrace& row = call.row;
  const auto left_in_hold = [&](const LinkedCall& other) {
    return &other != &call && other.row.called >= DueOf(call) - kErrorUs && other.row.called < row.replied;
  };
  const bool tied =
      call.linked() || (!call.handed && call.hold_needed <= static_cast<float>(call.coin.hold_us));
  return !tied || call.coin.held_us + kErrorUs < call.coin.hold_us || row.answered < row.replied ||
         row.resumed < row.replied - kErrorUs || std::ranges::any_of(calls, left_in_hold);
}

void Bet(LinkedCall& call, std::span<const LinkedCall> calls) {
  const CallKind& kind = call.habit->kind(call.kind);
  // A mark that lost below must not stop its way here, or that loss would go uncounted.
  const bool stops = call.coin.marked && !call.went_on && WentOn(call, calls);
  call.went_on |= stops;
  const bool prompt = call.hold_needed <= kUsualHoldUs;
  call.traced = call.linked() && call.habit->IsLinked() && kind.IsLinked();
  call.passes = !stops && (prompt || call.traced) && kind.HasMargin(kUsualHoldUs);
  call.wants_marks |= !call.went_on && prompt && !call.passes && kind.IsUndecided();
  if (!call.coin.flipped() || !kind.HasMargin(call.coin.hold_us)) return;
  const bool looks_unheld =
      call.coin.marked ? call.went_on : call.hold_needed <= static_cast<float>(call.coin.hold_us);
  call.bet = {.odds = call.coin.odds,
              .level = static_cast<int8_t>(LevelOf(kind.Score(call.coin.hold_us, looks_unheld))),
              .marked = call.coin.marked};
}

}  // namespace

void JudgeRequest(std::span<LinkedCall> calls) {
  for (LinkedCall& call : calls) call.kind = KindOf(call, calls);
  // For each call: the hold that the way on from its reply needs, when an earlier sequel leads through it.
  std::vector<float> onward(calls.size(), kNoHold);
  for (size_t i = calls.size(); i-- > 0;) {
    LinkedCall& call = calls[i];
    const bool released = IsReleased(call, calls);
    float as_later = kNoHold;
    call.hold_needed = kNoHold;
    const auto lead_to = [&](Offset output, float beyond) {
      if (output < call.row.replied) return;
      const float gap = static_cast<float>(output) - static_cast<float>(call.row.replied);
      call.hold_needed = std::min(call.hold_needed, std::max(gap + kHastenedUs, beyond));
      as_later = std::min(as_later, std::max(gap + kErrorUs, beyond));
    };
    lead_to(call.row.answered, 0);
    const bool ends_soon = call.row.answered - call.row.replied <= kLongestWayOnUs;
    for (size_t k = i + 1; ends_soon && k < calls.size(); ++k) {
      LinkedCall& later = calls[k];
      const Offset gap = later.row.called - call.row.replied;
      if (gap < 0 || gap > Offset{kLongestHoldUs} || onward[k] == kNoHold) continue;
      const CallKind& kind = later.habit->kind(later.kind);
      if (IsReleased(later, calls) || kind.IsBorneOut()) {
        lead_to(later.row.called, onward[k]);
      } else {
        later.wants_marks |= !released && kind.IsUndecided();
      }
    }
    if (released) {
      const float woken = static_cast<float>(call.row.resumed) - static_cast<float>(call.row.replied);
      call.hold_needed = std::min(call.hold_needed, woken + kErrorUs);
      as_later = 0;
    }
    if (call.linked() && as_later <= float{kLongestHoldUs}) onward[i] = as_later;
  }
  for (LinkedCall& call : calls) Bet(call, calls);
}

// A later call could swallow the hold of an earlier one, as at a commit.
HandedCoin CoinOfAnswer(std::span<const LinkedCall> calls) {
  for (size_t i = calls.size(); i-- > 0;) {
    const LinkedCall& call = calls[i];
    const CallKind& kind = call.habit->kind(call.kind);
    if (call.kind.second == Stage::kAlone && kind.HasMargin(kUsualHoldUs))
      return {.coin = call.coin, .went_on = call.went_on};
    if (call.linked()) break;
  }
  return {};
}

void Learn(const LinkedCall& call) {
  CallKind& kind = call.habit->kind(call.kind);
  call.coin.marked ? kind.AddMark(call.went_on) : kind.AddUnheld(call.hold_needed, call.linked());
}

}  // namespace ripplemap
