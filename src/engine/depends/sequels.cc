#include "engine/depends/sequels.h"

#include <algorithm>
#include <cmath>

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

// A prompt next call would not do: it may only join an earlier job, and end no later for a late start.
float HoldNeeded(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const auto after_reply = [&](Offset at) {
    return static_cast<float>(at) - static_cast<float>(call.row.replied);
  };
  const float to_answer = after_reply(call.row.answered);
  return std::min(to_answer < 0 ? kNoHold : to_answer + kHastenedUs,
                  IsReleased(call, calls) ? after_reply(call.row.resumed) + kErrorUs : kNoHold);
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
  call.wants_marks = !call.went_on && prompt && !call.passes && kind.IsUndecided();
  if (!call.coin.flipped() || !kind.HasMargin(call.coin.hold_us)) return;
  const bool looks_unheld =
      call.coin.marked ? call.went_on : call.hold_needed <= static_cast<float>(call.coin.hold_us);
  call.bet = {.odds = call.coin.odds,
              .level = static_cast<int8_t>(LevelOf(kind.Score(call.coin.hold_us, looks_unheld))),
              .marked = call.coin.marked};
}

Obstacle ObstacleOf(const LinkedCall& call, std::span<const LinkedCall> calls) {
  if (call.passes) return Obstacle::kNone;
  if (call.row.answered < call.row.replied || call.row.witness == Witness::kIgnored)
    return Obstacle::kAnsweredFirst;
  if (call.hold_needed <= kUsualHoldUs && call.habit->kind(call.kind).HasLostMarks())
    return Obstacle::kWentOn;
  Obstacle obstacle = Obstacle::kLongWork;
  for (const LinkedCall& other : calls) {
    if (IsPieceOf(other, call) || other.row.replied <= call.row.replied ||
        other.row.replied > call.row.answered)
      continue;
    if (other.row.called < call.row.replied) return Obstacle::kParallelCall;
    obstacle = Obstacle::kLaterCalls;
  }
  return obstacle;
}

}  // namespace

void JudgeRequest(std::span<LinkedCall> calls) {
  for (LinkedCall& call : calls) {
    call.kind = KindOf(call, calls);
    call.hold_needed = HoldNeeded(call, calls);
    Bet(call, calls);
    call.obstacle = ObstacleOf(call, calls);
  }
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
