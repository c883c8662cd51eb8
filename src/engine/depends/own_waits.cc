#include "engine/depends/own_waits.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr float kFewestIgnored = 50;
constexpr float kLeastShareIgnored = 0.95;  // the calls at the start of each following have no rows
constexpr float kFewestRequests = 500;
// These are shares of the requests. The first two allow for links that err, and for machines that stall.
constexpr double kMostAwaited = 0.0005;
constexpr double kMostUnknown = 0.01;
constexpr std::array kBounds = {0.005, 0.01, 0.02};
// A wait that ends within such a lag of its input is bounded, and a later one counts once it shows. Real
// clients' requests keep a pace, which passes for a wait at any longer lag.
constexpr std::array<std::pair<OwnWaits::Input, size_t>, 2> kBoundedLags = {
    {{OwnWaits::kReply, 1}, {OwnWaits::kOther, 0}}};
// If this share of the exposed gaps wait, more would with a slower callee, however few they are now.
constexpr double kMostOfExposed = 0.25;
// Traffic comes in waves, which chance doesn't allow for.
constexpr double kSlackOfChance = 0.25;
constexpr double kDeviationsToShow = 4;
constexpr double kDeviationsOfBound = 2;
// With none seen, a count is below this in 19 samples of 20.
constexpr double kUnseen = 3;
// Only the last third of a gap counts for OwnWaits::kOther, so chance explains at least that many.
constexpr double kMostShownOfOther = 2.0 / 3;

float Sane(float count) { return std::isfinite(count) ? std::max(count, 0.F) : 0; }

}  // namespace

void OwnWaits::Add(const pb::Evidence::Links& links) {
  const pb::OwnWaits& more = links.waits();
  calls_ += static_cast<float>(links.calls());
  ignored_ += static_cast<float>(links.ignored());
  requests_ += static_cast<float>(more.requests());
  awaited_ += static_cast<float>(more.awaited());
  unknown_ += static_cast<float>(more.unknown());
  exposed_ += static_cast<float>(more.exposed());
  gaps_ += static_cast<float>(more.gaps());
  for (int i = 0; i < std::min<int>(more.coincidences_size(), std::ssize(coincidences_)); ++i) {
    coincidences_[i].seen += Sane(more.coincidences(i).seen());
    coincidences_[i].by_chance += Sane(more.coincidences(i).by_chance());
    coincidences_[i].with_timers += Sane(more.coincidences(i).with_timers());
  }
}

void OwnWaits::Fade(float kept) {
  for (float* count : {&calls_, &ignored_, &requests_, &awaited_, &unknown_, &exposed_, &gaps_})
    *count *= kept;
  for (Coincidences& one : coincidences_)
    one = {one.seen * kept, one.by_chance * kept, one.with_timers * kept};
}

bool OwnWaits::AreCallsIgnored() const {
  return ignored_ >= std::max(kFewestIgnored, kLeastShareIgnored * calls_);
}

// Early timers follow every kind of input alike, and a wait only one. So the kind that shows the least of
// them sets the allowance.
double OwnWaits::Expected(Input input, size_t lag) const {
  double early = 1;
  for (const Input kind : {kReply, kOther}) {
    const Coincidences& its = coincidences_[PlaceOf(kind, lag)];
    const double room = its.with_timers - its.by_chance;
    early = std::min(early, room > 0 ? std::max(its.seen - its.by_chance, 0.F) / room : 0);
  }
  const Coincidences& own = coincidences_[PlaceOf(input, lag)];
  return own.by_chance + early * (own.with_timers - own.by_chance);
}

double OwnWaits::Excess(Input input, size_t lag) const {
  return std::max(coincidences_[PlaceOf(input, lag)].seen - Expected(input, lag), 0.0);
}

bool OwnWaits::HasWaiters() const {
  const double most_unknown = kMostUnknown * requests_;
  if (awaited_ > kMostAwaited * requests_ || unknown_ > most_unknown) return true;
  for (const Input input : {kReply, kStrayReply, kOther}) {
    const double allowed = input == kOther ? most_unknown : std::min(most_unknown, kMostOfExposed * exposed_);
    for (size_t lag = 0; lag < kLags.size(); ++lag) {
      const double expected = Expected(input, lag);
      if (Excess(input, lag) >
          allowed + kSlackOfChance * expected + kDeviationsToShow * std::sqrt(expected + 1))
        return true;
    }
  }
  return false;
}

std::optional<double> OwnWaits::MostWaiting() const {
  if (!AreCallsIgnored() || requests_ < kFewestRequests || HasWaiters()) return std::nullopt;
  double in_gaps = 0;
  for (const auto& [input, lag] : kBoundedLags) {
    const double expected = Expected(input, lag);
    // The share of the waits that chance would not explain as well. Inputs may be too dense to show any.
    const double shown = std::min(1 - expected / (gaps_ + 1), input == kOther ? kMostShownOfOther : 1);
    if (shown <= 0) return std::nullopt;
    in_gaps =
        std::max(in_gaps, (Excess(input, lag) + kDeviationsOfBound * std::sqrt(expected * shown)) / shown);
  }
  const auto* bound =
      std::ranges::lower_bound(kBounds, (awaited_ + unknown_ + in_gaps + kUnseen) / requests_);
  return bound == kBounds.end() ? std::nullopt : std::optional(*bound);
}

}  // namespace ripplemap
