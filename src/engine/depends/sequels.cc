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
// A delay must outlast the answer by this much, so that the steps above get as long a one as any hold.
constexpr Offset kLeastReachUs = kLongestHoldUs;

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

// A slower call of the same request may end the wait for this one, as a timeout would.
bool HasRival(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const auto outlasts = [&](const LinkedCall& other) {
    return !IsPieceOf(other, call) && other.row.called < call.row.replied &&
           other.row.replied > call.row.replied && other.row.replied <= call.row.answered;
  };
  return std::ranges::any_of(calls, outlasts);
}

// Unbroken work passes a delay on. If holds show that it doesn't, the witness is wrong.
bool IsRefuted(const LinkedCall& call, std::span<const LinkedCall> calls) {
  return HasRival(call, calls) || (call.row.worked_through && call.lateness().Absorbs());
}

bool IsReleased(const LinkedCall& call, std::span<const LinkedCall> calls) {
  return call.row.witness == Witness::kReleased && call.habit->IsWitnessed() && !IsRefuted(call, calls);
}

// A prompt next call would not do: it may only join an earlier job, and end no later for a late start.
HoldsNeeded HoldsNeededBy(const LinkedCall& call, std::span<const LinkedCall> calls) {
  if (call.row.bypassed) return {kNoHold, kNoHold};
  const auto after_reply = [&](Offset at) {
    return static_cast<float>(at) - static_cast<float>(call.row.replied);
  };
  const float rest = after_reply(call.row.answered);
  const float at_once = rest < 0 ? kNoHold : rest + kHastenedUs;
  return {at_once,
          std::min(at_once, IsReleased(call, calls) ? after_reply(call.row.resumed) + kErrorUs : kNoHold)};
}

bool WentOn(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const CallTrace& row = call.row;
  const auto left_in_hold = [&](const LinkedCall& other) {
    return &other != &call && other.row.called >= DueOf(call) - kErrorUs && other.row.called < row.replied;
  };
  const bool tied =
      call.linked() || (!call.handed && call.needed.at_once <= static_cast<float>(call.coin.hold_us));
  return !tied || call.coin.held_us + kErrorUs < call.coin.hold_us || row.answered < row.replied ||
         row.resumed < row.replied - kErrorUs || std::ranges::any_of(calls, left_in_hold);
}

StepBets BetsOn(const LinkedCall& call) {
  const CallKind& kind = call.habit->kind(call.kind);
  const Coin& coin = call.coin;
  const auto bet = [&](Sequel sequel, float hold_needed, bool went_on) -> StepBet {
    if (!coin.flipped() || !kind.HasMargin(coin.hold_us, sequel)) return {};
    const bool looks_unheld = coin.marked ? went_on : hold_needed <= static_cast<float>(coin.hold_us);
    return {.odds = coin.odds,
            .level = static_cast<int8_t>(LevelOf(kind.Score(coin.hold_us, sequel, looks_unheld))),
            .marked = coin.marked};
  };
  const auto usual_rest = static_cast<Offset>(std::max(call.lateness().median(), 0.F));
  return {.at_once = bet(Sequel::kAtOnce, call.needed.at_once, call.went_on),
          .released = bet(Sequel::kReleased, call.needed.released, call.went_on),
          .out_of_reach = bet(Sequel::kReleased, call.needed.at_once, call.went_on),
          .doubted = bet(Sequel::kReleased, kNoHold, true),
          .least_reach = usual_rest + usual_rest / 4 + kLeastReachUs,
          .patience = call.row.patience,
          .rest = std::max(call.row.answered - call.row.replied, 0)};
}

void Judge(LinkedCall& call, std::span<const LinkedCall> calls) {
  const CallKind& kind = call.habit->kind(call.kind);
  // A mark that lost below must not stop its way here, or that loss would go uncounted.
  const bool stops = call.coin.marked && !call.went_on && WentOn(call, calls);
  call.went_on |= stops;
  const bool prompt = call.needed.released <= kUsualHoldUs;
  const bool is_habit = call.habit->IsLinked() && kind.IsLinked();
  const bool linked = call.linked() && is_habit;
  call.traced = (linked || (call.follows_hint() && is_habit)) && call.habit->IsAwaited() &&
                (kind.IsEverReleased() || kind.HasMargin(kUsualHoldUs));
  call.passes = !stops && (prompt || linked) && kind.HasMargin(kUsualHoldUs);
  call.wants_marks =
      (!call.went_on && prompt && !call.passes && kind.IsUndecided()) ||
      (call.traced && linked && PassingOf(call) == Passing::kUnknown && call.lateness().IsUndecided());
  call.bets = BetsOn(call);
  call.is_refuted = call.row.witness == Witness::kReleased && IsRefuted(call, calls);
}

Obstacle ObstacleOf(const LinkedCall& call, std::span<const LinkedCall> calls) {
  if (call.passes) {
    const bool is_short = call.coin.flipped() && !call.habit->kind(call.kind).HasMargin(call.coin.hold_us);
    return is_short ? Obstacle::kShortHolds : Obstacle::kNone;
  }
  if (call.row.answered < call.row.replied || call.row.witness == Witness::kIgnored)
    return Obstacle::kAnsweredFirst;
  if (call.row.bypassed) return Obstacle::kPush;
  if (call.needed.released <= kUsualHoldUs && call.habit->kind(call.kind).HasLostMarks())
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

StepBet StepBets::For(Offset reach) const {
  if (reach < least_reach) return at_once;
  return reach >= rest + kLeastReachUs ? released : out_of_reach;
}

Offset StepBets::ReachAfter(Offset reach) const { return std::max(std::min(reach, patience), rest) - rest; }

void JudgeRequest(std::span<LinkedCall> calls) {
  for (LinkedCall& call : calls) {
    call.kind = KindOf(call, calls);
    call.needed = HoldsNeededBy(call, calls);
    Judge(call, calls);
    call.obstacle = ObstacleOf(call, calls);
  }
}

// A later call could swallow the hold of an earlier one, as at a commit. So could a sleep until a tick.
HandedCoin CoinOfAnswer(std::span<const LinkedCall> calls) {
  for (size_t i = calls.size(); i-- > 0;) {
    const LinkedCall& call = calls[i];
    const CallKind& kind = call.habit->kind(call.kind);
    const Passing passing = PassingOf(call);
    const bool passes = passing == Passing::kAll || (passing == Passing::kUnknown && call.row.worked_through);
    if (call.kind.second == Stage::kAlone && kind.HasMargin(kUsualHoldUs) && passes)
      return {.coin = call.coin, .went_on = call.went_on};
    if (call.linked()) break;
  }
  return {};
}

Passing PassingOf(const LinkedCall& call) {
  if (call.lateness().Absorbs()) return Passing::kNone;
  const bool at_once = call.needed.at_once <= kUsualHoldUs;
  return at_once || call.lateness().Passes() ? Passing::kAll : Passing::kUnknown;
}

void Learn(const LinkedCall& call) {
  CallKind& kind = call.habit->kind(call.kind);
  const CallTrace& row = call.row;
  const auto rest = static_cast<float>(row.answered - row.replied);
  const auto held = static_cast<float>(call.coin.held_us);
  const Lateness::Times times = {rest,
                                 call.handed ? rest : static_cast<float>(row.answered - row.called) - held};
  if (call.follows_hint() && (row.bypassed || call.kind.second == Stage::kAnswered)) {
    // No hold can test it, so a mark says nothing against its trace.
    kind.AddUnheld(call.needed, row.after_hint);
  } else if (call.coin.marked) {
    kind.AddMark(call.went_on);
    kind.lateness().AddMark(times, held);
  } else {
    const Witness witness = call.is_refuted ? Witness::kLinked : row.witness;
    kind.AddUnheld(call.needed, row.bypassed ? row.after_hint : witness);
    kind.lateness().AddUnheld(times);
  }
}

}  // namespace ripplemap
