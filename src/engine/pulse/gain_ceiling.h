#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "engine/pulse/coin_sums.h"
#include "engine/pulse/stream_view.h"
#include "engine/pulse/ways.h"
#include "engine/stats/gain_terms.h"

namespace ripplemap {

// One span of a pair.
struct PairSpan {
  ServiceId dependency;
  const PulseTrials& at_d;
  const SlotSums& at_a;
  double logged_at_a;  // requests, as A's injectors counted them; 0 if they didn't
  const std::map<ServiceId, StreamView>& views;
  absl::FunctionRef<bool(ServiceId)> is_route;
  const Ways& ways;
};

// Times that cross the end of a span are lost, and holds differ a little in length.
inline constexpr double kGainSlack = 0.1;

GainTerm TermOf(const char* name, double factor, const EffectSums& sums, double error);

// Bounds a pair's gain from above. It is small enough to keep for pairs that have no test.
// docs/internals/gains.md gives the argument.
class GainCeiling {
 public:
  // What is bounded. The two differ where a slower call beside them hides one hold, but not several.
  enum class Of { kAllHolds, kSingleHolds };

  // If D had no odds, it only counts the calls.
  void Add(const PairSpan& span);
  GainCeiling& operator+=(const GainCeiling& other);

  // The terms of the lowest bound, each with this error. They are chosen from two sums.
  static constexpr double kError = kErrorOfEachEnd / 2;
  GainTerms Terms(Of what, const Ways& ways, double error = kError) const;
  // A bound for single holds that reads no latency: the calls whose replies an answer may have followed.
  GainTerms TermsByOrder(const Ways& ways, double error) const;
  // Whether a bound this low shows that most of the calls that could pass a hold on don't.
  bool ShowsNoEffect(double bound) const;
  // The most waits for D that the order of A's messages allows, for each request. A commit, a timer or a
  // slower call can swallow every hold, so no bound on time excludes these.
  double MostWaits() const;
  bool HintsAtEffect() const;
  // Whether A's requests clearly make more or fewer calls that may lead to D, or that reach it, than in the
  // other, or their queue is metered in only one.
  bool CallsDiffer(const GainCeiling& other) const;

  // Whether A has had requests, and has made no call that may lead to D.
  bool IsIdle() const;

  // Each span counts by its chance of a mark.
  struct Counts {
    double requests = 0;          // all of A's
    double seen = 0;              // those that its records show
    double shown = 0;             // with an answer that is shown to be one
    double timed = 0;             // or with remainders
    double untimed = 0;           // requests of spans in which calls that may lead to D went untimed
    double direct = 0;            // its calls to D
    double through = 0;           // and to callees that may lead there
    double direct_awaitable = 0;  // those that a request may have waited for
    double through_awaitable = 0;
    double through_waits = 0;  // as StreamTotals::most_waits
    double through_timed = 0;
    double through_overdue = 0;
    double whole_timed = 0;
    double whole_overdue = 0;
    double at_d = 0;  // requests
    double from_last_hops = 0;
    double absent = 0;   // as in PulseTrials
    double turnout = 0;  // likewise, times `at_d`
    double least_turnout = 0;
    double trials = 0;
    double marked = 0;  // requests. These three count once
    double held = 0;
    double held_ms = 0;
  };
  const Counts& counts() const { return counts_; }
  // Each route seems untimed for its first spans.
  bool HasUntimedCalls() const { return counts_.untimed > kGainSlack * counts_.seen; }
  // Whether a queue is measured, and long enough to matter to an estimate.
  bool HasQueue() const { return queued_.ratio() > 1 + 3 * kGainSlack; }
  // Whether it is unknown how much many of A's requests wait for each other. Then no count is a bound.
  bool HasUnmeteredQueue() const { return unmetered_.ratio() > kGainSlack; }
  // The share of D's requests that would be held if every coin were a mark.
  double HeldShare() const;
  // The gain for each unit of whole().ratio(), if all that A waits for were held.
  double Scale() const;
  // Milliseconds that a mark adds to A's answers, and to its calls to callees that may lead to D.
  EffectSums whole() const { return whole_.Sums(); }
  EffectSums through() const { return through_.Sums(); }
  // And those that it adds to a direct call's remainder, for each that it adds to the call.
  EffectSums passed() const { return passed_.Sums(); }

  void serialize(auto& archive) {
    archive(counts_, whole_, through_, passed_, direct_calls_, direct_waits_, through_calls_, followed_calls_,
            last_calls_, unmetered_, queued_);
  }

 private:
  double Paid() const;
  double SeenForEachShown() const;
  double LastCallsForEachThrough() const;
  GainTerms MakeUpForUnheld(GainTerm added, Holdable worst) const;
  GainTerms TermsForEachSeen(Of what, const Ways& ways, double error) const;
  GainTerm DirectTerm(double error) const;
  GainTerms ThroughTerms(const Ways& ways, double error) const;

  Counts counts_;
  CoinSums whole_;
  CoinSums through_;
  CoinSums passed_;
  EffectSums direct_calls_;  // for each request, span by span
  EffectSums direct_waits_;
  EffectSums through_calls_;
  EffectSums followed_calls_;
  EffectSums last_calls_;  // all that D gets, if many come by way of others
  EffectSums unmetered_;   // as in StreamTotals, for each turn
  EffectSums queued_;      // likewise, the `most_waits` of whole latencies
};

}  // namespace ripplemap
