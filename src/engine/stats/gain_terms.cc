#include "engine/stats/gain_terms.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "engine/stats/effect.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

double Sum(const GainTerms& terms, double (EffectSums::*bound)(double) const) {
  constexpr double kRounding = 1e-9;
  double sum = 0;
  double error = 0;
  for (const GainTerm& term : terms) {
    if (!std::isfinite(term.factor()) || term.factor() < 0 || !(term.error() >= 0))
      throw Error("the term \"{}\" of its gain is malformed", term.name());
    error += term.error();
    if (term.factor() == 0) continue;
    sum += term.factor() *
           (term.has_effect() ? std::max(0.0, (EffectSums(term.effect()).*bound)(term.error())) : 1);
  }
  if (error > kErrorOfEachEnd + kRounding) throw Error("an end of its gain errs with a chance of {}", error);
  return sum;
}

}  // namespace

double LowEnd(const GainTerms& terms) { return Sum(terms, &EffectSums::Low); }

double HighEnd(const GainTerms& terms) {
  return terms.empty() ? std::numeric_limits<double>::infinity() : Sum(terms, &EffectSums::High);
}

}  // namespace ripplemap
