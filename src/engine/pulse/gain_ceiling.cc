#include "engine/pulse/gain_ceiling.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// A time of seconds is often in no sum, and the few that are so long may have all of the gain.
constexpr double kMostOverdue = 0.001;
constexpr double kFewestSeen = 0.7;     // of A's requests
constexpr double kSignOfEffect = 2.5;   // standard errors
constexpr double kTellingShare = 0.25;  // of D's requests, from last hops
constexpr double kSpreadsOfCount = 3.5;
constexpr double kFewestMissed = 100;  // calls, for them to have ended
constexpr double kDriftOfMix = 1.02;   // the kinds of requests come in waves that outlast a span

// The standard error of some calls for each request. Few requests may all have happened to make the same
// number.
double SpreadOf(const EffectSums& calls) {
  return std::sqrt(calls.Variance() + kGainSlack * calls.ratio() / calls.exposure()) + 1 / calls.exposure();
}

void AddAround(const StreamView::BySlot& around, const PulseTrials& at_d, CoinSums& sums) {
  const double chance = at_d.chance();
  for (const PulseTrials::Slot& trial : at_d.slots) {
    const float ms = around[trial.slot];
    if (trial.marked) {
      sums.AddMark(ms, 1);
    } else if (ms != 0) {
      sums.AddSham(chance, ms);
    }
  }
}

void AddPassed(const StreamView& view, const PulseTrials& at_d, CoinSums& sums) {
  sums.Limit(view.most_by_holds(), 0);
  for (const auto& [slot, sum] : view.stream().slots) {
    if (!at_d.tried[slot] || sum.weight == 0) continue;
    const float slower = view.Damping(slot) * sum.slower;
    if (at_d.marked[slot]) {
      sums.AddMark(view.Narrow(slot), slower);
    } else {
      sums.AddSham(at_d.chance(), view.Narrow(slot), slower);
    }
  }
}

GainTerm Count(const char* name, double for_each_request) {
  GainTerm term;
  term.set_name(name);
  term.set_factor(for_each_request);
  return term;
}

GainTerms ListOf(std::initializer_list<GainTerm> terms) { return {terms.begin(), terms.end()}; }

GainTerms Lower(const GainTerms& one, const GainTerms& other) {
  return HighEnd(other) < HighEnd(one) ? other : one;
}

}  // namespace

GainTerm TermOf(const char* name, double factor, const EffectSums& sums, double error) {
  GainTerm term = Count(name, factor);
  sums.Store(*term.mutable_effect());
  term.set_error(error);
  return term;
}

void GainCeiling::Add(const PairSpan& span) {
  const PulseTrials& at_d = span.at_d;
  const double requests_at_d = at_d.requests / span.ways.recorded;
  Counts counts{.requests = std::max(span.logged_at_a, span.at_a.requests),
                .timed = span.at_a.timed,
                .untimed = span.ways.untimed ? span.at_a.requests : 0,
                .at_d = requests_at_d,
                .from_last_hops = span.ways.share * requests_at_d,
                .absent = at_d.absent,
                .turnout = at_d.turnout * at_d.requests,
                .least_turnout = at_d.least_turnout * at_d.requests,
                .trials = static_cast<double>(at_d.slots.size())};
  StreamView::BySlot through{};
  float by_holds = 0;
  double all_calls = 0;
  double most_waits = 0;
  double followed = 0;
  for (const auto& [callee, view] : span.views) {
    const StreamTotals& totals = view.totals();
    if (callee == kNoService) {
      counts.seen = totals.turns - totals.extra_turns;
      counts.shown = totals.shown_requests;
      counts.whole_timed = totals.timed_turns;
      counts.whole_overdue = totals.overdue_turns;
      unmetered_.Add(totals.unmetered, totals.turns);
      queued_.Add(totals.most_waits, totals.turns);
      whole_.Limit(view.around_by_holds(), 1);
      AddAround(view.around(), at_d, whole_);
      continue;
    }
    all_calls += totals.turns - totals.extra_turns;
    if (callee != span.dependency && !span.ways.unlisted && !span.is_route(callee)) continue;
    const double awaitable = std::max(totals.turns - totals.unawaited_turns, 0.F);
    followed += std::max(totals.turns - totals.bypassed_turns, 0.F) *
                std::max(totals.most_waits / std::max(totals.turns, 1.F), 1.F);
    if (callee == span.dependency) {
      counts.direct_awaitable = awaitable;
      counts.direct = totals.turns - totals.extra_turns;
      most_waits = totals.most_waits;
      AddPassed(view, at_d, passed_);
      if (!span.ways.reenters) continue;
    }
    counts.through += totals.turns;
    counts.through_waits += totals.most_waits;
    counts.through_awaitable += awaitable;
    counts.through_timed += totals.timed_turns;
    counts.through_overdue += totals.overdue_turns;
    std::ranges::transform(through, view.around(), through.begin(), std::plus());
    by_holds = std::hypot(by_holds, view.around_by_holds());
  }
  counts.from_last_hops = std::max(counts.from_last_hops, span.ways.for_each_call * all_calls);
  through_.Limit(by_holds, 1);
  AddAround(through, at_d, through_);
  counts_ = Added<double>(counts_, counts, at_d.chance());
  direct_calls_.Add(counts.direct, counts.seen);
  direct_waits_.Add(most_waits, counts.seen);
  through_calls_.Add(counts.through, counts.seen);
  if (counts.through > 0 && requests_at_d > 0 && span.ways.share >= kTellingShare)
    last_calls_.Add(requests_at_d, counts.seen);
  followed_calls_.Limit(std::max(followed, counts.direct + counts.through));
  followed_calls_.Add(followed, counts.seen);
  for (const PulseTrials::Slot& trial : at_d.slots) {
    counts_.marked += trial.requests;
    counts_.held += trial.held;
    counts_.held_ms += trial.held_ms;
  }
}

GainCeiling& GainCeiling::operator+=(const GainCeiling& other) {
  counts_ = Added<double>(counts_, other.counts_);
  whole_ += other.whole_;
  through_ += other.through_;
  passed_ += other.passed_;
  direct_waits_ += other.direct_waits_;
  direct_calls_ += other.direct_calls_;
  through_calls_ += other.through_calls_;
  last_calls_ += other.last_calls_;
  unmetered_ += other.unmetered_;
  queued_ += other.queued_;
  followed_calls_ += other.followed_calls_;
  return *this;
}

double GainCeiling::Paid() const { return std::min(counts_.held / std::max(counts_.marked, 1.0), 1.0); }

double GainCeiling::HeldShare() const {
  return counts_.at_d > 0 ? Paid() * counts_.turnout / counts_.at_d : 0;
}

double GainCeiling::Scale() const {
  return counts_.held_ms > 0 ? counts_.trials / counts_.seen * counts_.held / counts_.held_ms : 0;
}

// `added` bounds the holds that A waited for. Those of its calls that no mark holds show in no time.
GainTerms GainCeiling::MakeUpForUnheld(GainTerm added, Holdable worst) const {
  if (counts_.least_turnout == 0 || counts_.marked == 0 || added.factor() == 0) return {};
  // An instance sits out the slots that are fullest, and holds push requests out of a slot.
  const double in_marks = std::min(counts_.marked / counts_.turnout, 1.0);
  const double turnout = in_marks * counts_.least_turnout / counts_.at_d;
  const double factor = added.factor() / (1 - kGainSlack);
  const double unpaid = (1 - Paid()) * counts_.at_d;
  added.set_factor(factor / turnout);
  GainTerms counted = ListOf({added, Count("requests that a mark doesn't hold",
                                           (counts_.absent + unpaid) / counts_.seen / (1 - kGainSlack))});
  if (!(worst.share > 0 && worst.favour > 0)) return counted;
  added.set_factor(factor /
                   std::min<double>({worst.share, turnout * Paid(), in_marks * HeldShare() * worst.favour}));
  return ListOf({added, Count("requests to instances that seldom take part",
                              counts_.absent / counts_.seen / (1 - kGainSlack))});
}

GainTerm GainCeiling::DirectTerm(double error) const {
  const double calls = kDriftOfMix * direct_waits_.ratio() + kSpreadsOfCount * SpreadOf(direct_waits_);
  // A hold costs more than its length if it makes the request miss a tick that it was in step with.
  if (counts_.through > 0 || passed().exposure() <= 0 || passed().Exceeds(1 + kGainSlack) < kSpreadsOfCount)
    return Count("direct calls that ended while it was open", calls);
  return TermOf("what a direct call's delay grows to", calls, passed(), error);
}

GainTerms GainCeiling::ThroughTerms(const Ways& ways, double error) const {
  const double waiters = std::max(counts_.through_waits / counts_.through, 1.0);
  GainTerms counted;
  if (!ways.nests) {
    const double calls = std::max(counts_.from_last_hops, ways.share * counts_.at_d);
    // Requests may share a call here, or further down. However few the last calls are, each may wait for one.
    const double waits =
        std::max(calls * waiters, calls > 0 ? std::min(counts_.through_waits, counts_.seen) : 0);
    counted =
        ListOf({Count("calls from the services that it reaches", waits / counts_.seen / (1 - kGainSlack))});
  }
  if (counts_.through_overdue >= kMostOverdue * counts_.through_timed) return counted;
  return Lower(counted,
               MakeUpForUnheld(TermOf("time added to other calls", waiters * Scale(), through(), error),
                               ways.through));
}

// What passes for a request may be an acknowledgement, and all of the waiting may fall on the others.
double GainCeiling::SeenForEachShown() const {
  return std::max((1 - kGainSlack) * counts_.seen / counts_.shown, 1.0);
}

double GainCeiling::LastCallsForEachThrough() const {
  return counts_.through > 0 ? std::max(counts_.from_last_hops / counts_.through, 1.0) : 1;
}

GainTerms GainCeiling::Terms(Of what, const Ways& ways, double error) const {
  if (counts_.shown == 0 || ways.uncounted) return {};
  GainTerms terms = TermsForEachSeen(what, ways, error);
  for (GainTerm& term : terms) term.set_factor(term.factor() * SeenForEachShown());
  return terms;
}

GainTerms GainCeiling::TermsByOrder(const Ways& ways, double error) const {
  if (counts_.shown == 0 || ways.uncounted || HasUntimedCalls() || HasUnmeteredQueue() ||
      counts_.seen < kFewestSeen * counts_.requests)
    return {};
  return ListOf({TermOf("the count of calls whose replies an answer may have followed",
                        SeenForEachShown() * LastCallsForEachThrough(), followed_calls_, error),
                 Count("requests with calls that went untimed", counts_.untimed / counts_.seen)});
}

GainTerms GainCeiling::TermsForEachSeen(Of what, const Ways& ways, double error) const {
  GainTerms terms;
  if (!HasUntimedCalls()) {
    if (counts_.through > 0) terms = ThroughTerms(ways, error);
    if (counts_.through == 0 || !terms.empty()) terms.Add(DirectTerm(error));
  } else if (!ways.nests) {
    terms = ListOf({Count("all requests to the dependency",
                          std::max(counts_.at_d / counts_.seen, 1.0) / (1 - kGainSlack))});
  }
  if (HasUnmeteredQueue()) terms.Clear();
  if ((what == Of::kAllHolds && !HasUntimedCalls()) ||
      counts_.whole_overdue >= kMostOverdue * counts_.whole_timed ||
      counts_.seen < kFewestSeen * counts_.requests)
    return terms;
  return Lower(terms, MakeUpForUnheld(TermOf("time added to answers", Scale(), whole(), error), ways.any));
}

bool GainCeiling::ShowsNoEffect(double bound) const {
  const double calls =
      (HasUntimedCalls() ? std::min(counts_.seen, counts_.at_d)
                         : counts_.direct + std::min(counts_.through, counts_.from_last_hops)) /
      counts_.seen;
  return bound < calls / 2 && !HintsAtEffect();
}

double GainCeiling::MostWaits() const {
  // A request that is in no record, or that began in an earlier span, may have waited for any call.
  if (HasUntimedCalls() || counts_.whole_overdue >= kMostOverdue * counts_.whole_timed) return INFINITY;
  return (counts_.direct_awaitable + counts_.through_awaitable * LastCallsForEachThrough()) / counts_.seen;
}

bool GainCeiling::CallsDiffer(const GainCeiling& other) const {
  const auto differ = [](const EffectSums& one, const EffectSums& two) {
    const auto [fewer, more] = std::minmax({one.ratio(), two.ratio()});
    return more - fewer > kGainSlack * more + kSpreadsOfCount * (SpreadOf(one) + SpreadOf(two));
  };
  // The spans in which the calls ended make the other's count look noisy.
  const Counts& before = other.counts_;
  if (IsIdle() && (before.direct + before.through) * direct_calls_.exposure() > kFewestMissed * before.seen)
    return true;
  if (std::abs(unmetered_.ratio() - other.unmetered_.ratio()) > 0.5) return true;
  return differ(direct_calls_, other.direct_calls_) || differ(direct_waits_, other.direct_waits_) ||
         differ(through_calls_, other.through_calls_) ||
         (last_calls_.exposure() > 0 && other.last_calls_.exposure() > 0 &&
          differ(last_calls_, other.last_calls_));
}

bool GainCeiling::IsIdle() const {
  return direct_calls_.exposure() > 0 && direct_calls_.ratio() == 0 && through_calls_.ratio() == 0;
}

bool GainCeiling::HintsAtEffect() const {
  return std::max(whole().Exceeds(0), passed().Exceeds(0)) >= kSignOfEffect;
}

}  // namespace ripplemap
