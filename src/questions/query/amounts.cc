#include "questions/query/amounts.h"

#include <algorithm>

namespace ripplemap::query {
namespace {

// Around a ring of calls, amounts only approach their values, and a gain need have none.
constexpr int kMostPasses = 30;
constexpr double kSettled = 1e-3;
constexpr double kHighestGain = 1000;

constexpr Interval kNone = Interval::Exactly(0);
constexpr Interval kAll = Interval::Exactly(1);

Interval Either(Interval a, Interval b) {
  return {a.low + (1 - a.low) * b.low, a.high + (1 - a.high) * b.high};
}

// `first` of a service's requests reach another, which gets `ratio` times as many, and `second` of those go
// on. Returns the share that take both steps, however the requests are matched.
Interval Both(Interval first, Interval second, double ratio) {
  const auto scaled = [ratio](double share) { return share > 0 ? share * ratio : 0; };
  return {std::max(first.low - scaled(1 - second.low), 0.0),
          second.high == 1 ? first.high
                           : std::min(first.high, std::max(scaled(second.high), first.high * second.high))};
}

bool Grew(Interval before, Interval now) {
  return now.low > before.low * (1 + kSettled) || now.high > before.high * (1 + kSettled);
}

bool Grew(const Estimate& before, const Estimate& now) {
  return Grew(before.share, now.share) || Grew(before.gain, now.gain);
}

// A worker has only its calls to go by. Any other service's request may make several.
Interval PerSecond(const Graph& graph, ServiceId subject, Interval share, Interval calls_per_s) {
  if (graph.RequestsTo(subject).bounded()) return share * graph.RequestsTo(subject);
  return graph.TakesRequests(subject) ? Interval{0, calls_per_s.high} : calls_per_s;
}

// One step back towards the origins. These are packed, since each pass reads them all.
struct Term {
  ServiceId other;
  bool leap;
  bool waits;
  bool onward;        // the other's own amount counts
  bool onward_waits;  // and the other is measured or inferred
  bool share_measured;
  double lost;   // the other's share as an origin
  double ratio;  // as Both takes it
  Estimate step;
};

// Adds up one service's paths.
class Paths {
 public:
  explicit Paths(const Estimate& direct) : total_(direct) {}

  // A leap passes over calls that may be terms too, so it only sets a floor.
  void Add(const Term& term, const Estimate& onward) {
    const Interval lost = Interval::Exactly(term.lost);
    const Interval hit = Either(onward.share, lost);
    const Interval gain = term.step.gain * (onward.gain + lost);
    if (term.leap) {
      floor_.share = Max(floor_.share, term.step.share * hit);
      floor_.gain = Max(floor_.gain, gain);
      return;
    }
    total_.share = Either(total_.share, term.step.share * hit);
    total_.gain += gain;
    total_.calls_per_s += term.step.calls_per_s * hit;
  }

  // `measured` is the gain of its `depends` edges with the origins. If `whole`, that covers every path.
  Estimate Total(Interval measured, bool whole) const {
    Interval gain = whole ? measured : Max(Max(total_.gain, floor_.gain), measured);
    if (!whole && gain.high > kHighestGain) gain = {.low = std::min(gain.low, kHighestGain)};
    return {Max(total_.share, floor_.share), gain, total_.calls_per_s};
  }

 private:
  Estimate total_;
  Estimate floor_;
};

struct Sum {
  ServiceId id;
  bool sure;          // measured or inferred
  size_t end;         // of its terms
  Estimate unlisted;  // its calls to origins that are no service
  Estimate unproved;  // those, and its calls in doubt
  Interval measured_gain = kNone;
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
      const Interval requests = spread.graph().RequestsTo(spread.towards_callers() ? id : asked);
      Sum sum = {.id = id, .sure = spread.BasisOf(id) <= Basis::kInferred};
      if (unlisted.contains(id))
        sum.unproved = sum.unlisted = Estimate::OfCalls(unlisted[id].per_s(), requests);
      if (const auto calls = doubtful.find(id); calls != doubtful.end())
        sum.unproved = Estimate::OfCalls(sum.unlisted.calls_per_s + calls->second, requests);
      AddTerms(requests, sum);
      sums_.push_back(sum);
    }
  }

  // Returns whether an amount grew.
  bool Improve(std::vector<Amount>& amounts) const {
    bool grew = false;
    size_t begin = 0;
    for (const Sum& sum : sums_) {
      const Amount now = Evaluate(sum, std::span(terms_).subspan(begin, sum.end - begin), amounts);
      const Amount before = std::exchange(amounts[sum.id], now);
      grew = grew || Grew(before.counted, now.counted) || Grew(before.possible, now.possible) ||
             Grew(before.proved, now.proved);
      begin = sum.end;
    }
    return grew;
  }

 private:
  void AddTerms(Interval requests, Sum& sum) {
    const bool ruled_out = !spread_.MayWait(sum.id);
    for (const Call& step : spread_.StepsBack(sum.id)) {
      const double lost = spread_.origins().shares[step.other];
      const bool onward = ruled_out ? spread_.Reached(step.other) : spread_.MayWait(step.other);
      if ((step.no_delay && !ruled_out) || (lost == 0 && !onward)) continue;
      terms_.push_back({.other = step.other,
                        .leap = step.leap,
                        .waits = step.waits(),
                        .onward = onward,
                        .onward_waits = onward && spread_.BasisOf(step.other) <= Basis::kInferred,
                        .share_measured = step.rates.share_measured,
                        .lost = lost,
                        .ratio = (spread_.graph().RequestsTo(step.other) / requests).high,
                        .step = {step.rates.share, step.rates.gain, step.calls_per_s}});
      if (step.depends != nullptr && step.depends->gain() > 0)
        sum.measured_gain += step.rates.gain * Interval::Exactly(lost);
    }
    sum.end = terms_.size();
  }

  // The map doesn't tell which of a service's instances a caller uses.
  Interval Proved(const Term& term, Interval onward) const {
    const Interval step = {term.share_measured ? term.step.share.low : 0, term.step.share.high};
    if (term.lost == 1) return step;
    if (term.lost > 0) onward.high = 1;
    return spread_.towards_callers() ? Both(step, onward, std::max(term.ratio, step.low))
                                     : Both(onward, step, std::max(term.ratio, onward.low));
  }

  Amount Evaluate(const Sum& sum, std::span<const Term> terms, const std::vector<Amount>& amounts) const {
    static constexpr Amount kNothing;
    Paths counted(sum.sure ? Estimate() : sum.unlisted);
    Paths possible(sum.unproved);
    Interval proved = {0, sum.unproved.share.high};
    double leapt = 0;
    for (const Term& term : terms) {
      const Amount& onward = term.onward ? amounts[term.other] : kNothing;
      possible.Add(term, onward.possible);
      if (!sum.sure || term.waits)
        counted.Add(term, !sum.sure || term.onward_waits ? onward.counted : Estimate());
      const Interval share = Proved(term, onward.proved);
      proved = {std::max(proved.low, share.low), proved.high + (term.leap ? 0 : share.high)};
      leapt = std::max(leapt, share.high);
    }
    const bool whole = spread_.has_one_origin() && sum.measured_gain.high > 0;
    return {counted.Total(sum.measured_gain, whole), possible.Total(sum.measured_gain, whole),
            Min({proved.low, std::max(proved.high, leapt)}, kAll)};
  }

  const Spread& spread_;
  std::vector<Term> terms_;
  std::vector<Sum> sums_;
};

}  // namespace

Estimate Estimate::OfCalls(Interval calls_per_s, Interval requests_per_s) {
  const Interval gain = calls_per_s / requests_per_s;
  return {Min(gain, kAll), gain, calls_per_s};
}

Interval Amount::HitPerSecond(const Graph& graph, ServiceId subject) const {
  return PerSecond(graph, subject, counted.share, counted.calls_per_s);
}

void Amount::Describe(const Graph& graph, ServiceId subject, pb::BlastRadius::Hit& hit) const {
  const bool measured = hit.basis() != "possible" && proved.low > 0 && proved.narrow();
  const Interval estimated =
      measured ? Interval::Exactly(proved.NearestTo(counted.share.low)) : counted.share;
  Interval share = measured ? proved : Interval{counted.share.low, possible.share.high};
  // Paths that are in question may well be taken by different requests.
  if (!share.narrow()) share.high = std::max(share.high, proved.high);
  *hit.mutable_share_range() = Stored(share);
  *hit.mutable_gain_range() = Stored({counted.gain.low, possible.gain.high});
  *hit.mutable_per_s_range() =
      Stored(PerSecond(graph, subject, share, {counted.calls_per_s.low, possible.calls_per_s.high}));
  if (const auto gain = counted.gain.point()) hit.set_estimated_gain(*gain);
  if (const auto point = estimated.point()) hit.set_estimated_share(*point);
  if (const auto per_s = PerSecond(graph, subject, estimated, counted.calls_per_s).point())
    hit.set_estimated_per_s(*per_s);
  if (!measured) return;
  hit.set_share(hit.estimated_share());
  if (hit.has_estimated_per_s()) hit.set_requests_per_s(hit.estimated_per_s());
}

std::vector<Amount> FindAmounts(const Spread& spread, const DoubtfulCalls& doubtful) {
  const Equations equations(spread, doubtful);
  std::vector<Amount> amounts(spread.graph().size());
  for (int pass = 0; pass < kMostPasses && equations.Improve(amounts); ++pass) {
  }
  return amounts;
}

}  // namespace ripplemap::query
