#include "questions/query/amounts.h"

#include <algorithm>

#include "questions/query/step_rates.h"

namespace ripplemap::query {
namespace {

// Around a ring of calls, amounts only approach their values, and a gain need have none. Upper bounds come
// down from above, so they hold after any pass.
constexpr int kMostPasses = 30;
constexpr double kSettled = 1e-3;

constexpr Interval kNone = Interval::Exactly(0);
constexpr Interval kAll = Interval::Exactly(1);

Interval Either(Interval a, Interval b) {
  return {a.low + (1 - a.low) * b.low, a.high + (1 - a.high) * b.high};
}

// `first` of a service's requests reach another, which gets at most `ratio` times as many, and `second` of
// those go on. Returns the share that take both steps, however the requests are matched.
Interval Both(Interval first, Interval second, double ratio) {
  const auto scaled = [ratio](double share) { return share > 0 ? share * ratio : 0; };
  return {std::max(first.low - scaled(1 - second.low), 0.0),
          second.high == 1 ? first.high : std::min(first.high, scaled(second.high))};
}

bool Moved(double before, double now) {
  return std::max(before, now) > std::min(before, now) * (1 + kSettled);
}
bool Moved(Interval before, Interval now) {
  return Moved(before.low, now.low) || Moved(before.high, now.high);
}

bool Moved(const Amount& before, const Amount& now) {
  return Moved(before.estimate.share, now.estimate.share) || Moved(before.estimate.gain, now.estimate.gain) ||
         Moved(before.bounds.share, now.bounds.share) ||
         Moved(before.bounds.most_as_measured, now.bounds.most_as_measured) ||
         Moved(before.bounds.most_hit_per_s, now.bounds.most_hit_per_s) ||
         Moved(before.bounds.most_waits_per_s, now.bounds.most_waits_per_s);
}

// A worker has only its calls to go by. Any other service's request may make several.
Interval PerSecond(const Graph& graph, ServiceId subject, Interval share, Interval calls_per_s) {
  if (graph.RequestsTo(subject).bounded()) return share * graph.RequestsTo(subject);
  return graph.TakesRequests(subject) ? Interval{0, calls_per_s.high} : calls_per_s;
}

double Within(Interval range, double value) { return std::max(range.low, std::min(value, range.high)); }

// One step back towards the origins. These are packed, since each pass reads them all.
struct Term {
  ServiceId other;
  bool leap;
  bool waits;         // by proofs, or else by traces if the sum is of a traced service
  bool has_gain;      // or else its calls may run beside each other, and beside the others
  bool onward;        // the other's own amount counts
  bool onward_waits;  // and the other waits in the same sense
  double lost;        // the other's share as an origin
  double ratio;       // as Both takes it
  Estimate step;
  Interval share;  // that surely waits, and that may
  double most_calls_per_s;
};

// Adds up one service's paths.
class Paths {
 public:
  explicit Paths(const Estimate& direct) : total_(direct), heaviest_(direct.abreast()) {}

  // A leap passes over calls that may be terms too, so it only sets a floor.
  void Add(const Term& term, const Estimate& onward) {
    const Interval lost = Interval::Exactly(term.lost);
    const Interval hit = Either(onward.share, lost);
    const Interval gain = term.step.gain * (onward.gain + lost);
    const double calls =
        term.has_gain ? term.step.gain.low : std::min(term.step.gain.low, term.step.share.low);
    const double abreast = calls * (onward.abreast() + term.lost);
    heaviest_ = std::max(heaviest_, abreast);
    if (term.leap) {
      floor_.share = Max(floor_.share, term.step.share * hit);
      floor_.gain = Max(floor_.gain, gain);
      return;
    }
    total_.share = Either(total_.share, term.step.share * hit);
    total_.gain += gain;
    in_line_ += term.has_gain ? abreast : 0;
    total_.calls_per_s += term.step.calls_per_s * hit;
  }

  // `measured` is the gain of its `depends` edges with the origins. If `whole`, that covers every path.
  Estimate Total(Interval measured, bool whole) const {
    Interval gain = whole ? measured : Max(Max(total_.gain, floor_.gain), measured);
    if (!whole && gain.high > kHighestGain) gain = {.low = std::min(gain.low, kHighestGain)};
    return {Max(total_.share, floor_.share), gain, total_.calls_per_s,
            std::max({in_line_, heaviest_, measured.low})};
  }

 private:
  Estimate total_;
  Estimate floor_;
  double heaviest_;     // of the paths, each with its calls side by side
  double in_line_ = 0;  // the sum of those whose first step has a gain
};

struct Sum {
  ServiceId id;
  bool sure;          // measured, inferred or traced
  size_t end;         // of its terms
  Interval requests;  // the range of those that the amounts are of
  Estimate unlisted;  // its calls to origins that are no service
  double most_unlisted_per_s = 0;
  double most_doubtful_per_s = 0;
  bool has_calls = false;  // or else only leaps lead on, through steps that the map lacks
  // These come from its `depends` edges with the origins.
  Interval measured_gain = kNone;
  Interval measured_range = kNone;
  double least_gain = 0;  // an edge with a service that keeps some instances gives none
  bool queues = false;    // its requests wait for each other's round trips too
};

class Equations {
 public:
  Equations(const Spread& spread, const DoubtfulCalls& doubtful) : spread_(spread) {
    const std::span<const double> shares = spread.origins().shares;
    const auto asked = static_cast<ServiceId>(std::ranges::find(shares, 1) - shares.begin());
    absl::flat_hash_map<ServiceId, CallRate> unlisted;
    for (const Channel* call : spread.origins().calls) {
      if (call->doubt != pb::DIRECTION) unlisted[call->from] += call->rate;
    }
    for (const ServiceId id : spread.reached()) {
      const ServiceId subject = spread.towards_callers() ? id : asked;
      Sum sum = {.id = id,
                 .sure = spread.BasisOf(id) <= Basis::kTraced,
                 .requests = spread.graph().RangeOfRequestsTo(subject)};
      if (const auto calls = unlisted.find(id); calls != unlisted.end()) {
        sum.unlisted = Estimate::OfCalls(calls->second.per_s(), spread.graph().RequestsTo(subject));
        all_waits_per_s_ += sum.most_unlisted_per_s = calls->second.range().high;
        sum.has_calls = true;
      }
      if (const auto calls = doubtful.find(id); calls != doubtful.end())
        sum.most_doubtful_per_s = calls->second;
      AddTerms(sum);
      sums_.push_back(sum);
    }
  }

  std::vector<Amount> Start() const {
    std::vector<Amount> amounts(spread_.graph().size());
    for (const Sum& sum : sums_) amounts[sum.id].bounds = {{0, 1}, Interval::kEndless, all_waits_per_s_};
    return amounts;
  }

  // Returns whether an amount moved.
  bool Improve(std::vector<Amount>& amounts) const {
    bool moved = false;
    size_t begin = 0;
    for (const Sum& sum : sums_) {
      const auto terms = std::span(terms_).subspan(begin, sum.end - begin);
      const Amount now = {EstimateOf(sum, terms, amounts), BoundsOf(sum, terms, amounts)};
      moved |= Moved(std::exchange(amounts[sum.id], now), now);
      begin = sum.end;
    }
    return moved;
  }

 private:
  void AddTerms(Sum& sum) {
    const Basis weakest = std::max(spread_.BasisOf(sum.id), Basis::kInferred);
    const bool ruled_out = !spread_.MayWait(sum.id);
    for (const Call& step : spread_.StepsBack(sum.id)) {
      const double lost = spread_.origins().shares[step.other];
      const bool onward = ruled_out ? spread_.Reached(step.other) : spread_.MayWait(step.other);
      if ((step.no_delay && !ruled_out) || (lost == 0 && !onward) || spread_.StopsAt(step)) continue;
      // No other term has the calls behind a `drives`, and their rate is unknown.
      const bool passes_over = step.leap && step.standing != Standing::kDriven;
      terms_.push_back(
          {.other = step.other,
           .leap = passes_over,
           .waits = step.waits() || (step.traced && weakest == Basis::kTraced),
           .has_gain =
               step.depends != nullptr && (step.depends->gain() > 0 || step.depends->has_why_no_gain()),
           .onward = onward,
           .onward_waits = onward && spread_.BasisOf(step.other) <= weakest,
           .lost = lost,
           .ratio = (spread_.graph().RangeOfRequestsTo(step.other) / sum.requests).high,
           .step = {step.rates.share, step.rates.gain, step.calls_per_s},
           .share = {step.rates.share_measured ? step.rates.share.low : 0, step.rates.most_share},
           .most_calls_per_s = step.calls_range.high});
      sum.has_calls |= !passes_over;
      if (lost > 0 && !passes_over) all_waits_per_s_ += step.calls_range.high;
      if (lost == 0 || step.depends == nullptr) continue;
      if (step.depends->gain() > 0 || step.depends->has_why_no_gain())
        sum.measured_gain += step.rates.gain * Interval::Exactly(lost);
      sum.measured_range += MeasuredGain(*step.depends);
      if (lost == 1) sum.least_gain = std::max(sum.least_gain, step.depends->gain_low());
      sum.queues |= step.depends->has_why_no_gain();
    }
    sum.end = terms_.size();
  }

  Estimate EstimateOf(const Sum& sum, std::span<const Term> terms, const std::vector<Amount>& amounts) const {
    Paths paths(sum.sure ? Estimate() : sum.unlisted);
    for (const Term& term : terms) {
      if (sum.sure && !term.waits) continue;
      paths.Add(term,
                (sum.sure ? term.onward_waits : term.onward) ? amounts[term.other].estimate : Estimate());
    }
    return paths.Total(sum.measured_gain, spread_.has_one_origin() && sum.measured_gain.high > 0);
  }

  // The map doesn't tell which of a service's instances a caller uses.
  Interval ShareBy(const Term& term, Interval step, Interval onward) const {
    if (term.lost == 1) return step;
    if (term.lost > 0) onward.high = 1;
    return spread_.towards_callers() ? Both(step, onward, std::max(term.ratio, step.low))
                                     : Both(onward, step, std::max(term.ratio, onward.low));
  }

  // Paths may be taken by different requests, so their upper bounds add up. And one caller's requests may be
  // behind all of its callee's waits.
  Bounds BoundsOf(const Sum& sum, std::span<const Term> terms, const std::vector<Amount>& amounts) const {
    static constexpr Bounds kNothing = {.most_as_measured = 0};
    const double direct = sum.most_unlisted_per_s + sum.most_doubtful_per_s;
    Bounds bounds = {
        {0, direct > 0 ? direct / sum.requests.low : 0}, direct, sum.most_unlisted_per_s, sum.least_gain};
    bounds.most_as_measured = bounds.share.high;
    double most_onward = 0;
    for (const Term& term : terms) {
      if (term.leap && sum.has_calls) continue;
      const Bounds& onward = term.onward ? amounts[term.other].bounds : kNothing;
      const Interval share = ShareBy(term, term.share, onward.share);
      const Interval as_measured = term.share.low > 0 ? Interval::Exactly(term.share.low) : term.share;
      bounds.most_as_measured += ShareBy(term, as_measured, {onward.share.low, onward.most_as_measured}).high;
      bounds.share = {std::max(bounds.share.low, share.low), bounds.share.high + share.high};
      bounds.most_hit_per_s +=
          std::min(term.most_calls_per_s, term.lost > 0 ? Interval::kEndless : onward.most_hit_per_s);
      if (term.lost > 0 || !spread_.towards_callers()) bounds.most_waits_per_s += term.most_calls_per_s;
      if (spread_.towards_callers()) bounds.most_waits_per_s += onward.most_waits_per_s;
      most_onward = std::max(most_onward, onward.most_waits_per_s);
    }
    // Paths that part and meet again would count the same round trips twice.
    if (spread_.towards_callers() && sum.has_calls)
      bounds.most_waits_per_s = std::min(bounds.most_waits_per_s, std::max(all_waits_per_s_, most_onward));
    if (sum.most_doubtful_per_s > 0) bounds.most_waits_per_s = Interval::kEndless;
    const double measured = (sum.measured_range * sum.requests).high;
    if (!sum.has_calls && spread_.has_one_origin() && measured > 0 && terms.size() == 1) {
      bounds.most_waits_per_s = measured;
    } else if (sum.queues || sum.least_gain * sum.requests.low > bounds.most_waits_per_s) {
      bounds.most_waits_per_s = std::max(bounds.most_waits_per_s, measured);
    }
    if (sum.requests.low > 0)
      bounds.share.high = std::min(bounds.share.high, bounds.most_hit_per_s / sum.requests.low);
    bounds.share.high = Within({bounds.share.low, 1}, bounds.share.high);
    bounds.most_as_measured = Within(bounds.share, bounds.most_as_measured);
    bounds.most_hit_per_s = std::min(bounds.most_hit_per_s, sum.requests.high);
    return bounds;
  }

  const Spread& spread_;
  std::vector<Term> terms_;
  std::vector<Sum> sums_;
  double all_waits_per_s_ = 0;  // the round trips of all reached services to the origins, at most
};

}  // namespace

Estimate Estimate::OfCalls(Interval calls_per_s, Interval requests_per_s) {
  const Interval gain = calls_per_s / requests_per_s;
  return {Min(gain, kAll), gain, calls_per_s, 1};
}

Interval Amount::EstimatedPerSecond(const Graph& graph, ServiceId subject) const {
  return PerSecond(graph, subject, estimate.share, estimate.calls_per_s);
}

Interval Amount::RangePerSecond(const Graph& graph, ServiceId subject, bool waits) const {
  const Interval range = bounds.share * graph.RangeOfRequestsTo(subject);
  const double low = waits ? range.low : 0;
  return {low, std::max(low, std::min(range.high, bounds.most_hit_per_s))};
}

void Amount::Describe(const Graph& graph, ServiceId subject, pb::BlastRadius::Hit& hit) const {
  const bool waits = hit.basis() != "possible" && !hit.traced();
  const Interval share = {waits ? bounds.share.low : 0, bounds.share.high};
  const Interval per_s = RangePerSecond(graph, subject, waits);
  const double most_gain = (Interval{0, bounds.most_waits_per_s} / graph.RangeOfRequestsTo(subject)).high;
  const Interval gain = {bounds.least_gain, std::max(bounds.least_gain, most_gain)};
  *hit.mutable_share_range() = Stored(share);
  *hit.mutable_per_s_range() = Stored(per_s);
  *hit.mutable_gain_range() = Stored(gain);
  const Interval as_measured = {share.low, bounds.most_as_measured};
  const bool measured = share.low > 0 && as_measured.narrow();
  const Interval estimated =
      measured ? Interval::Exactly(as_measured.NearestTo(estimate.share.low)) : estimate.share;
  if (const auto point = estimate.gain.point(); point && !OrderMatters(estimate.gain.low, estimate.abreast()))
    hit.set_estimated_gain(Within(gain, *point));
  if (const auto point = estimated.point()) hit.set_estimated_share(Within(share, *point));
  if (const auto point = PerSecond(graph, subject, estimated, estimate.calls_per_s).point())
    hit.set_estimated_per_s(Within(per_s, *point));
  if (!measured) return;
  hit.set_share(hit.estimated_share());
  if (hit.has_estimated_per_s()) hit.set_requests_per_s(hit.estimated_per_s());
}

std::vector<Amount> FindAmounts(const Spread& spread, const DoubtfulCalls& doubtful) {
  const Equations equations(spread, doubtful);
  std::vector<Amount> amounts = equations.Start();
  for (int pass = 0; pass < kMostPasses && equations.Improve(amounts); ++pass) {
  }
  return amounts;
}

}  // namespace ripplemap::query
