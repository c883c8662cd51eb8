#include "engine/pulse/route_tester.h"

#include <algorithm>
#include <cmath>

#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

// A lead was chosen for being high, and its effect on the late requests alone is smaller still.
constexpr double kTrustInLead = 0.7;
constexpr double kLateShareOfLead = 0.4;
constexpr double kFirstGuess = 0.5;  // of the effect on one remainder

// Few pairs fool the proof, so the other tests need less. The check needs more as the proof grows, or a
// fooled pair would have all the time in the world for a fluke.
constexpr double kCheckThreshold = 5;
constexpr double kCheckGrowth = 0.1;
constexpr double kMarginThreshold = 2;  // standard errors, on each side of the margin
constexpr double kControlThreshold = 2;
constexpr double kPlainInRanks = 2.5;
// D's holds may move the same requests further than A's own do.
constexpr double kFurtherThanOwn = 1.5;
// Where the margin is passed even with this share, the control is not asked.
constexpr double kWorstShare = 4;
// Other work that a pulse moves can get in a request's way. The gap at its start and the rush at its end each
// last for a hold, so that comes to a small share of a slot.
constexpr double kContention = 0.03;

pb::TestRecord::Part& AddPart(const char* name, double threshold, pb::TestRecord& record) {
  pb::TestRecord::Part& part = *record.add_parts();
  part.set_name(name);
  part.set_threshold(threshold);
  return part;
}

void StoreBet(const Bettor& bettor, pb::TestRecord::Part& part) {
  bettor.tally().Store(*part.mutable_tally());
  part.set_statistic(StatisticOf(part));
}

void StoreExcess(const EffectSums& sums, double margin, pb::TestRecord::Part& part) {
  part.set_bet(pb::TestRecord::EXCEEDS);
  sums.Store(*part.mutable_effect());
  part.set_margin(margin);
  part.set_statistic(StatisticOf(part));
}

}  // namespace

RouteTester::RouteTester(const Lead& lead)
    : proof_(kTrustInLead * lead.score + kFirstGuess, lead.marked_weight + 1),
      check_(kLateShareOfLead * lead.score + kFirstGuess, lead.marks + 1) {}

void RouteTester::Add(const StreamView& at_a, const PulseTrials& at_d) {
  const auto sham = static_cast<float>(-at_d.chance() / (1 - at_d.chance()));
  double effect = 0;
  double marked_weight = 0;
  // Where D is quiet, its trials pick out the requests that have to do with it. So the control reads only
  // those too.
  SlotSum in_trials;
  for (const PulseTrials::Slot& trial : at_d.slots) {
    const SlotSum& sum = at_a[trial.slot];
    check_.Bet(at_a[trial.slot - 1].late + sum.late, {.guide = at_a.UsualLate(trial.slot)}, trial.marked);
    if (sum.weight == 0) continue;
    in_trials += sum;
    const Bettor::Context context{.guide = sum.weight, .size = sum.weight};
    proof_.Bet(sum.score, context, trial.marked);
    effect += (trial.marked ? 1 : sham) * proof_.Residual(sum.score, context);
    marked_weight += trial.marked ? sum.weight : 0;
  }
  proof_.EndSpan(at_d.odds);
  check_.EndSpan(at_d.odds);
  const StreamTotals& totals = at_a.totals();
  if (totals.weight == 0) return;
  totals_ += totals;
  weight_in_trials_ += in_trials.weight;
  // A request can lie in several slots, but in only one span.
  shifted_.Add(effect, marked_weight * totals.full_shift / totals.weight);
  not_late_.Add(-in_trials.moved_late, in_trials.moved_shift);
  not_early_.Add(-in_trials.moved_early, in_trials.moved_shift);
  if (totals.rank_shift > 0)
    moved_rank_.Add(in_trials.moved_rank * totals.full_shift / totals.rank_shift, in_trials.moved_shift);
}

double RouteTester::Statistic() const { return RippleStatistic(proof_.tally()); }

double RouteTester::CheckThreshold(double threshold) const {
  return std::clamp(kCheckThreshold + kCheckGrowth * (Statistic() - threshold), kCheckThreshold, threshold);
}

double RouteTester::Margin(double by_moves) const {
  // All that is explicable may lie in the trials.
  const double explicable = totals_.explicable / totals_.full_shift * totals_.weight / weight_in_trials_;
  const double moves = kFurtherThanOwn * by_moves * totals_.controlled_shift / totals_.full_shift;
  return (moves + explicable + kContention) * totals_.focused / totals_.weight;
}

// A share that the control stays clearly under, while the pulses are clearly over its margin.
std::optional<double> RouteTester::BoundOnMoves() const {
  constexpr double kStep = 0.9;
  constexpr double kLeast = 1e-3;
  if (shifted_.Exceeds(Margin(kWorstShare)) >= kMarginThreshold) return kWorstShare;
  // A move can take a request to where others usually are, which no score shows.
  const double by_rank = std::abs(moved_rank_.ratio());
  if (std::abs(moved_rank_.Exceeds(0)) >= kPlainInRanks && kFurtherThanOwn * by_rank >= ShiftedShare())
    return std::nullopt;
  for (double share = 2; share > kLeast; share *= kStep) {
    if (shifted_.Exceeds(Margin(share)) < kMarginThreshold) continue;
    if (std::min(not_late_.Exceeds(-share), not_early_.Exceeds(-share)) < kControlThreshold) break;
    // A control that has met none of a few sensitive requests looks surer than it is. If they are what the
    // pulses show, then it is as noisy as those.
    const double error = std::sqrt(shifted_.Variance() * shifted_.exposure() / not_late_.exposure());
    if (share + std::min(not_late_.ratio(), not_early_.ratio()) < kControlThreshold * error) break;
    return share;
  }
  return std::nullopt;
}

bool RouteTester::RulesOutMovedArrivals(double threshold) const {
  return totals_.full_shift > 0 && RippleStatistic(check_.tally()) >= CheckThreshold(threshold) &&
         BoundOnMoves();
}

bool RouteTester::RulesOutQueues() const { return shifted_.Exceeds(kContention) >= kMarginThreshold; }

void RouteTester::StoreProof(double threshold, pb::TestRecord& record) const {
  StoreBet(proof_, AddPart("answers follow the pulses", threshold, record));
  if (!RulesOutMovedArrivals(threshold))
    return StoreExcess(shifted_, kContention,
                       AddPart("more are late than queues explain", kMarginThreshold, record));
  const double share = BoundOnMoves().value();
  StoreBet(check_, AddPart("late answers are added, and not just moved", CheckThreshold(threshold), record));
  StoreExcess(
      shifted_, Margin(share),
      AddPart("more are late than moved arrivals, overlaps and queues explain", kMarginThreshold, record));
  if (share == kWorstShare) return;
  StoreExcess(not_late_, -share,
              AddPart("moving an arrival makes few answers late", kControlThreshold, record));
  StoreExcess(not_early_, -share,
              AddPart("moving an arrival makes few answers early or unusual", kControlThreshold, record));
}

}  // namespace ripplemap
