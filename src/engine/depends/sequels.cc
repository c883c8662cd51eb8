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
constexpr float kAtOnceUs = kUsualHoldUs - kHastenedUs;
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
bool IsReleased(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const auto outlasts = [&](const LinkedCall& other) {
    return !IsPieceOf(other, call) && other.row.called < call.row.replied &&
           other.row.replied > call.row.replied && other.row.replied <= call.row.answered;
  };
  return call.row.witness == Witness::kReleased && call.habit->IsWitnessed() &&
         std::ranges::none_of(calls, outlasts);
}

// The shortest hold in which the answer would have left, were it that much sooner.
float HoldToSeeAnswer(const CallTrace& row, float sooner = 0) {
  if (row.answered < row.replied) return kNoHold;
  return static_cast<float>(row.answered - row.replied) - sooner + kHastenedUs;
}

float HoldToSeeWaking(const CallTrace& row) {
  return static_cast<float>(row.resumed) - static_cast<float>(row.replied) + kErrorUs;
}

bool WentOn(const LinkedCall& call, std::span<const LinkedCall> calls) {
  const CallTrace& row = call.row;
  const auto left_in_hold = [&](const LinkedCall& other) {
    return &other != &call && other.row.called >= DueOf(call) - kErrorUs && other.row.called < row.replied;
  };
  const bool tied =
      call.linked() || (!call.handed && HoldToSeeAnswer(row) <= static_cast<float>(call.coin.hold_us));
  return !tied || call.coin.held_us + kErrorUs < call.coin.hold_us || row.answered < row.replied ||
         row.resumed < row.replied - kErrorUs || std::ranges::any_of(calls, left_in_hold);
}

// A handed coin may not have delayed the reply, so it can't show that the answer is later.
LinkedCall::Look ByLateness(const LinkedCall& call, bool released) {
  const CallTrace& row = call.row;
  const Lateness& lateness = call.lateness();
  const float floor = call.handed || lateness.median() <= kAtOnceUs ? 0 : std::max(lateness.floor(), 0.F);
  const float after_work = released ? std::max(HoldToSeeAnswer(row, floor), HoldToSeeWaking(row)) : kNoHold;
  return {.hold_needed = std::min(HoldToSeeAnswer(row), after_work),
          .loses = call.went_on || static_cast<float>(row.answered - row.replied) < floor};
}

LinkedCall::Look ByPatience(const LinkedCall& call, bool released) {
  const CallTrace& row = call.row;
  const bool is_patient = released && row.patience >= row.answered - row.replied + kLeastReachUs;
  return {.hold_needed = std::min(HoldToSeeAnswer(row), is_patient ? HoldToSeeWaking(row) : kNoHold),
          .loses = call.went_on};
}

StepBet BetOn(const Coin& coin, LinkedCall::Look look, const Stakes& stakes) {
  if (!coin.flipped() || !stakes.HasMargin(coin.hold_us)) return {};
  const bool looks_unheld = coin.marked ? look.loses : look.hold_needed <= static_cast<float>(coin.hold_us);
  return {.odds = coin.odds,
          .level = static_cast<int8_t>(LevelOf(stakes.Score(coin.hold_us, looks_unheld))),
          .marked = coin.marked};
}

StepBets BetsOn(const LinkedCall& call, const CallKind& kind) {
  const bool is_patience_better = kind.by_patience.Yield(kUsualHoldUs) > kind.by_lateness.Yield(kUsualHoldUs);
  const auto usual_rest = static_cast<Offset>(std::max(kind.lateness.median(), 0.F));
  return {
      .by_lateness = BetOn(call.coin, call.by_lateness, kind.by_lateness),
      .by_patience = BetOn(call.coin, call.by_patience, kind.by_patience),
      .out_of_reach = BetOn(call.coin, ByPatience(call, false), kind.by_patience),
      .least_reach = is_patience_better ? usual_rest + usual_rest / 4 + kLeastReachUs : StepBets::kEndless,
      .patience = call.row.patience,
      .rest = std::max(call.row.answered - call.row.replied, 0)};
}

void Judge(LinkedCall& call, std::span<const LinkedCall> calls) {
  const CallKind& kind = call.habit->kind(call.kind);
  // A mark that lost below must not stop its way here, or that loss would go uncounted.
  const bool stops = call.coin.marked && !call.went_on && WentOn(call, calls);
  call.went_on |= stops;
  const bool released = IsReleased(call, calls);
  call.by_lateness = ByLateness(call, released);
  call.by_patience = ByPatience(call, released);
  const bool prompt = std::min(call.by_lateness.hold_needed, call.by_patience.hold_needed) <= kUsualHoldUs;
  const bool linked = call.linked() && call.habit->IsLinked() && kind.IsLinked();
  call.traced = linked && call.habit->IsAwaited();
  call.passes = !stops && (prompt || linked) && kind.HasMargin(kUsualHoldUs);
  const bool may_get_margin = kind.by_lateness.IsUndecided() || kind.by_patience.IsUndecided();
  call.wants_marks = (!call.went_on && prompt && !call.passes && may_get_margin) ||
                     (call.traced && PassingOf(call) == Passing::kUnknown && kind.lateness.IsUndecided());
  call.bets = BetsOn(call, kind);
}

Obstacle ObstacleOf(const LinkedCall& call, std::span<const LinkedCall> calls) {
  if (call.passes) return Obstacle::kNone;
  if (call.row.answered < call.row.replied || call.row.witness == Witness::kIgnored)
    return Obstacle::kAnsweredFirst;
  if (call.by_patience.hold_needed <= kUsualHoldUs && call.habit->kind(call.kind).by_patience.HasLostMarks())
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
  if (least_reach == kEndless || reach < least_reach) return by_lateness;
  return reach >= rest + kLeastReachUs ? by_patience : out_of_reach;
}

Offset StepBets::ReachAfter(Offset reach) const { return std::max(std::min(reach, patience), rest) - rest; }

void JudgeRequest(std::span<LinkedCall> calls) {
  for (LinkedCall& call : calls) {
    call.kind = KindOf(call, calls);
    Judge(call, calls);
    call.obstacle = ObstacleOf(call, calls);
  }
}

// A later call could swallow the hold of an earlier one, as at a commit.
HandedCoin CoinOfAnswer(std::span<const LinkedCall> calls) {
  for (size_t i = calls.size(); i-- > 0;) {
    const LinkedCall& call = calls[i];
    const CallKind& kind = call.habit->kind(call.kind);
    if (call.kind.second == Stage::kAlone && kind.HasMargin(kUsualHoldUs) && !kind.lateness.Absorbs())
      return {.coin = call.coin, .went_on = call.went_on};
    if (call.linked()) break;
  }
  return {};
}

Passing PassingOf(const LinkedCall& call) {
  if (call.lateness().Absorbs()) return Passing::kNone;
  const bool at_once = HoldToSeeAnswer(call.row) <= kUsualHoldUs;
  return at_once || call.lateness().Passes() ? Passing::kAll : Passing::kUnknown;
}

void Learn(const LinkedCall& call) {
  CallKind& kind = call.habit->kind(call.kind);
  const CallTrace& row = call.row;
  const auto rest = static_cast<float>(row.answered - row.replied);
  const auto held = static_cast<float>(call.coin.held_us);
  const Lateness::Times times = {rest,
                                 call.handed ? rest : static_cast<float>(row.answered - row.called) - held};
  if (call.coin.marked) {
    kind.by_lateness.AddMark(call.by_lateness.loses);
    kind.by_patience.AddMark(call.by_patience.loses);
    kind.lateness.AddMark(times, held);
  } else {
    kind.by_lateness.AddUnheld(call.by_lateness.hold_needed);
    kind.by_patience.AddUnheld(call.by_patience.hold_needed);
    kind.lateness.AddUnheld(times);
    kind.AddUnheld(call.linked());
  }
}

}  // namespace ripplemap
