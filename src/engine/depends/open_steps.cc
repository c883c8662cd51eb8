// The part of Steps that steers marks to the open tests, and tells how far they have come. It proves nothing.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/depends/steps.h"

namespace ripplemap {
namespace {

constexpr double kMostChance = 0.02;  // of a mark on one reply, by the budget
// The rest are fitted. A mark that wins gives about this much evidence.
constexpr double kNatsOfMark = 2;
constexpr double kMarksToProve = 8;
// A step asks for the marks that would end it in this time. Those that are made while its proof is on the way
// to the agents are wasted, so a shorter time would cost more holds.
constexpr double kSecondsToProve = 40;
constexpr double kSecondsIfAsked = 8;
constexpr double kSecondsToPublish = 15;
constexpr double kMostSeconds = double{kDay} / kSecond;  // a test that would take longer gets no marks
// One chain is enough for a proof, so one that is this much rarer than another can wait.
constexpr double kRarerThanBusiest = 3;
// A step that has had more marks than this is slowed in proportion, since it may never end.
constexpr double kMarksAtFullPace = 16;
// A step is stalled if it has had no trial for this long, and for this many ways.
constexpr Micros kLongestUntried = 90 * kSecond;
constexpr double kMostWaysUntried = 100;
// One that never had any is tried again only in the first part of each such period, alike on all hosts.
constexpr Micros kFirstTry = 10 * kMinute;
constexpr Micros kRetryPeriod = 16 * kMinute;
constexpr Micros kRetry = 2 * kMinute;
// A slower test tells what slows it. That is its marks if the budget's chance would give this many times
// more.
constexpr double kSlowSeconds = 120;
constexpr double kFewHoldsFactor = 3;
constexpr float kFewestToJudge = 10;  // calls

double SecondsIn(Micros time) { return static_cast<double>(time) / kSecond; }

// To two binary digits, so that what is published changes seldom.
double Coarse(double value) { return value > 0 ? std::exp2(std::round(4 * std::log2(value)) / 4) : 0; }

}  // namespace

uint32_t Steps::Step::Marks() const {
  uint64_t marks = 0;
  for (const Tally::Entry& entry : tally.entries()) marks += entry.marked() ? entry.count : 0;
  return static_cast<uint32_t>(marks);
}

double Steps::Step::MarksLeft(double threshold) const {
  const double marks = Marks();
  const double nats = (std::max(statistic, 0.0) + 3 * kNatsOfMark) / (marks + 3);
  return statistic >= threshold ? 0 : std::max((threshold - statistic) / nats, 1.0);
}

double Steps::Chain::WaysPerSecond(Micros now) const {
  return static_cast<double>(prompt) / SecondsIn(std::max(now - began, kSpanLength));
}

bool Steps::Chain::IsLost(double threshold, Micros now) const {
  const Micros age = now - began;
  const bool is_young = age < kYouthOfTest || prompt < kAmpleWays;
  return Weakest().statistic < (is_young ? kLostAt : threshold * SecondsIn(age) / kMostSeconds);
}

bool Steps::Chain::IsRare(Micros now) const {
  return prompt < kPromptToOpen || WaysPerSecond(now) * kMostChance * kMostSeconds < kMarksToProve;
}

bool Steps::Chain::IsStalled(const Step& step, double threshold, Micros now) const {
  const Micros untried = now - std::max(step.tried, began);
  return step.statistic < threshold && untried > kLongestUntried &&
         WaysPerSecond(now) * SecondsIn(untried) > kMostWaysUntried;
}

// The time that a step takes at the pace that it has had, or at the one that it asks for while that says
// more.
double Steps::Chain::SecondsLeft(const Step& step, double threshold, Micros now, bool asked) const {
  const double seconds_for_mark = std::max(1 / (kMostChance * WaysPerSecond(now)),
                                           (asked ? kSecondsIfAsked : kSecondsToProve) / kMarksToProve);
  const double so_far = (SecondsIn(now - began) + 2 * seconds_for_mark) / (step.Marks() + 2);
  return step.MarksLeft(threshold) * (asked ? seconds_for_mark : so_far);
}

void Steps::Recount(ServiceId origin, Micros asked, Micros now) {
  const auto found = origins_.find(origin);
  if (found == origins_.end() || found->second.found >= asked) return;
  found->second.found = std::max(now, asked);
  found->second.new_waits = {};
}

void Steps::Retry(ServiceId origin, Micros asked, double threshold, Micros now) {
  const auto found = origins_.find(origin);
  if (found == origins_.end()) return;
  if (found->second.settled) found->second = {};
  Recount(origin, asked, now);
  for (auto& [through, chain] : found->second.chains) {
    const bool is_idle = !chain.HasBets() && now - chain.began > kLongestUntried;
    if (chain.IsLost(threshold, now) || is_idle) chain.BeginAgain(now);
  }
}

void Steps::AddNeeds(const Market& market, Needs& needs) const {
  const Micros now = market.now;
  for (const auto& [id, origin] : origins_) {
    const bool asked = market.asked.contains(id);
    const auto is_open = [&, bottom = id](const Through& through, const Chain& chain) {
      return !chain.IsRare(now) && !chain.IsLost(market.threshold, now) && !market.is_exempt(bottom) &&
             std::ranges::none_of(through, market.is_exempt);
    };
    double busiest = 0;
    for (const auto& [through, chain] : origin.chains) {
      const auto is_stalled = [&, &its = chain](const Step& step) {
        return its.IsStalled(step, market.threshold, now);
      };
      if (is_open(through, chain) && std::ranges::none_of(chain.steps, is_stalled))
        busiest = std::max(busiest, chain.WaysPerSecond(now));
    }
    for (const auto& [through, chain] : origin.chains) {
      if (is_open(through, chain) && (asked || chain.WaysPerSecond(now) >= busiest / kRarerThanBusiest))
        AddNeedsOf(id, through, chain, market, needs);
    }
  }
}

void Steps::AddNeedsOf(ServiceId origin, const Through& through, const Chain& chain, const Market& market,
                       Needs& needs) {
  const bool asked = market.asked.contains(origin);
  // While some step can't be held at all, marks on the others are wasted.
  const bool is_blocked = std::ranges::any_of(chain.steps, [&](const Step& step) {
    return !step.HasBets() && chain.IsStalled(step, market.threshold, market.now);
  });
  if (is_blocked && !asked && market.now - chain.began > kFirstTry && market.now % kRetryPeriod >= kRetry)
    return;
  const double ways_per_s = chain.WaysPerSecond(market.now);
  const double chance = kMarksToProve / (asked ? kSecondsIfAsked : kSecondsToProve) / ways_per_s;
  for (size_t i = 0; i < chain.steps.size(); ++i) {
    const Step& step = chain.steps[i];
    auto& callees = needs[i < through.size() ? through[i] : market.top];
    if (step.statistic >= market.threshold || (is_blocked && step.HasBets() && !asked)) continue;
    Need& need = callees[i == 0 ? origin : through[i - 1]];
    const double effort = asked ? 1 : std::max(1.0, step.Marks() / kMarksAtFullPace);
    need.chance = std::max(need.chance, std::min(chance / effort, kMostChance));
    need.worth += ways_per_s / effort;
    need.asked |= asked;
  }
}

// Given what the test of the direct calls has met, returns what their rows show to be behind that.
Obstacle Steps::Origin::Explain(Obstacle met) const {
  if (met == Obstacle::kNone || calls < kFewestToJudge) return met;
  if (waits.ShowsAnotherWay()) return Obstacle::kAnotherWay;
  if (met == Obstacle::kNoHolds || met == Obstacle::kFewHolds)
    return hindered[static_cast<size_t>(Obstacle::kShortHolds)] >= kFewestToJudge ? Obstacle::kShortHolds
                                                                                  : met;
  const bool are_most = std::accumulate(hindered.begin(), hindered.end(), 0.F) > calls / 2;
  return are_most ? static_cast<Obstacle>(std::ranges::max_element(hindered) - hindered.begin()) : met;
}

Steps::Progress Steps::ProgressOf(ServiceId origin, const Through& through, const Chain& chain,
                                  const Market& market) {
  const Micros now = market.now;
  const bool asked = market.asked.contains(origin);
  const auto stalled = std::ranges::find_if(
      chain.steps, [&](const Step& step) { return chain.IsStalled(step, market.threshold, now); });
  const bool is_lost = chain.IsLost(market.threshold, now);
  const Step& step = stalled == chain.steps.end() || is_lost ? chain.Weakest() : *stalled;
  Progress progress{.origin = origin,
                    .through = through,
                    .step = static_cast<uint32_t>(&step - chain.steps.data()),
                    .holds = step.Marks(),
                    .statistic = std::round(step.statistic),
                    .ways_per_s = Coarse(chain.WaysPerSecond(now)),
                    .asked = asked};
  if (chain.IsRare(now)) {
    progress.obstacle = Obstacle::kRare;
  } else if (is_lost) {
    progress.obstacle = Obstacle::kWentOn;
  } else if (stalled != chain.steps.end()) {
    progress.obstacle = Obstacle::kNoHolds;
  } else {
    for (const Step& each : chain.steps) {
      progress.seconds_left =
          std::max(progress.seconds_left, chain.SecondsLeft(each, market.threshold, now, asked));
    }
    const double ways = chain.WaysPerSecond(now) * SecondsIn(now - chain.began);
    if (progress.seconds_left > kSlowSeconds)
      progress.obstacle =
          kMostChance * ways < kFewHoldsFactor * (step.Marks() + 1) ? Obstacle::kRare : Obstacle::kFewHolds;
    progress.seconds_left = Coarse(progress.seconds_left + kSecondsToPublish);
  }
  return progress;
}

std::vector<Steps::Progress> Steps::OpenTests(const Market& market) const {
  std::vector<Progress> tests;
  const auto is_nearer = [](const Progress& a, const Progress& b) {
    const auto rank = [](const Progress& test) {
      const bool has_stopped = test.seconds_left == 0;
      return std::tuple(has_stopped, has_stopped && test.obstacle == Obstacle::kRare, test.seconds_left,
                        -test.ways_per_s);
    };
    return rank(a) < rank(b);
  };
  for (const auto& [id, origin] : origins_) {
    if (origin.settled) continue;
    std::optional<Progress> best;
    if (origin.calls >= 1 || (origin.chains.empty() && market.asked.contains(id)))
      best = {.origin = id, .obstacle = Obstacle::kRare};
    for (const auto& [through, chain] : origin.chains) {
      if (!through.empty() && chain.prompt < kPromptToOpen && chain.linked < kFewestToJudge) continue;
      const Progress progress = ProgressOf(id, through, chain, market);
      if (!best || is_nearer(progress, *best)) best = progress;
    }
    if (!best) continue;
    if (best->through.empty()) best->obstacle = origin.Explain(best->obstacle);
    if (best->obstacle == Obstacle::kRare && market.now - origin.found < kLongestUntried)
      best->obstacle = Obstacle::kNone;  // it is too early to tell
    best->asked = market.asked.contains(id);
    best->since = origin.found;
    if (origin.new_waits.MostWaiting()) best->most_waiting = origin.waits.MostWaiting();
    tests.push_back(*std::move(best));
  }
  return tests;
}

}  // namespace ripplemap
