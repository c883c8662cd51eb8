#include "questions/query/amounts.h"

#include <algorithm>

namespace ripplemap::query {
namespace {

constexpr double kShareTolerance = 0.05;
// Around a ring of calls, amounts only approach their values, and a gain need have none.
constexpr int kMostPasses = 30;
constexpr double kSettled = 1e-3;
constexpr double kHighestGain = 1000;

double Either(double a, double b) { return a + (1 - a) * b; }

// One step back towards the origins. These are packed, since each pass reads them all.
struct Term {
  ServiceId other;
  bool leap;
  bool onward;  // the other's own amount counts
  double lost;  // the other's share as an origin
  double least;
  double most;
  double gain;
  double calls_per_s;
};

struct Sum {
  ServiceId id;
  size_t end;  // of its terms
  Amount unlisted;
  double measured_gain = 0;  // of its `depends` edges with the origins
};

absl::flat_hash_map<ServiceId, Amount> AmountsOfUnlisted(const Spread& spread) {
  absl::flat_hash_map<ServiceId, Amount> amounts;
  for (const Channel* call : spread.origins().calls) {
    if (call->from == kNoService || call->doubt == pb::DIRECTION) continue;
    Amount& amount = amounts[call->from];
    const double requests_per_s = spread.graph().requests_per_s(call->from);
    amount.calls_per_s += call->calls_per_s;
    amount.gain = requests_per_s > 0 ? amount.calls_per_s / requests_per_s : 1;
    amount.most = std::min(amount.gain, 1.0);
  }
  return amounts;
}

class Equations {
 public:
  explicit Equations(const Spread& spread) : one_origin_(spread.has_one_origin()) {
    std::vector<Basis> bases(spread.graph().size(), Basis::kNoDelay);
    for (const ServiceId id : spread.reached()) bases[id] = std::max(spread.BasisOf(id), Basis::kInferred);
    const absl::flat_hash_map<ServiceId, Amount> unlisted = AmountsOfUnlisted(spread);
    for (const ServiceId id : spread.reached()) {
      Sum sum = {.id = id};
      const bool sure = bases[id] == Basis::kInferred;
      if (!sure && unlisted.contains(id)) sum.unlisted = unlisted.at(id);
      for (const Call& step : spread.StepsBack(id)) {
        const double lost = spread.origins().shares[step.other];
        const bool onward = bases[step.other] <= bases[id] && spread.Reached(step.other);
        const bool counts = sure ? step.waits() : !step.no_delay || bases[id] == Basis::kNoDelay;
        if (!counts || (lost == 0 && !onward)) continue;
        const StepRates& rates = step.rates;
        terms_.push_back(
            {step.other, step.leap, onward, lost, rates.least, rates.most, rates.gain, step.calls_per_s});
        if (step.depends != nullptr) sum.measured_gain += rates.gain * lost;
      }
      sum.end = terms_.size();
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
      for (const auto part : {&Amount::least, &Amount::most, &Amount::gain})
        grew |= now.*part > before.*part * (1 + kSettled);
      begin = sum.end;
    }
    return grew;
  }

 private:
  // A leap passes over calls that may be terms too, so it only sets a floor.
  Amount Evaluate(const Sum& sum, std::span<const Term> terms, const std::vector<Amount>& amounts) const {
    Amount total = sum.unlisted;
    Amount floor = {.gain = sum.measured_gain};
    for (const Term& term : terms) {
      const Amount onward = term.onward ? amounts[term.other] : Amount();
      const double most = Either(onward.most, term.lost);
      const double gain = term.gain * (onward.gain + term.lost);
      if (term.leap) {
        floor.most = std::max(floor.most, term.most * most);
        floor.gain = std::max(floor.gain, gain);
        continue;
      }
      total.least = Either(total.least, term.least * Either(onward.least, term.lost));
      total.most = Either(total.most, term.most * most);
      total.gain += gain;
      total.calls_per_s += term.calls_per_s * most;
    }
    total.most = std::max(total.most, floor.most);
    total.gain = one_origin_ && sum.measured_gain > 0
                     ? sum.measured_gain
                     : std::min(std::max(total.gain, floor.gain), kHighestGain);
    return total;
  }

  bool one_origin_;
  std::vector<Term> terms_;
  std::vector<Sum> sums_;
};

}  // namespace

void Amount::Describe(double requests_per_s, pb::BlastRadius::Hit& hit) const {
  hit.set_estimated_gain(gain);
  if (requests_per_s > 0) hit.set_estimated_share(most);
  if (requests_per_s > 0 || calls_per_s > 0) hit.set_estimated_per_s(HitPerSecond(requests_per_s));
  if (hit.basis() == "possible" || most == 0 || most - least > kShareTolerance * most) return;
  hit.set_share(most);
  hit.set_estimated_share(most);
  if (requests_per_s > 0) hit.set_requests_per_s(most * requests_per_s);
}

std::vector<Amount> FindAmounts(const Spread& spread) {
  const Equations equations(spread);
  std::vector<Amount> amounts(spread.graph().size());
  for (int pass = 0; pass < kMostPasses && equations.Improve(amounts); ++pass) {
  }
  return amounts;
}

}  // namespace ripplemap::query
