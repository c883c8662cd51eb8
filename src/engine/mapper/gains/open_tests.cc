#include "engine/mapper/gains/open_tests.h"

#include <algorithm>
#include <cmath>

#include "engine/catalog/asked_tests.h"
#include "engine/catalog/budgets.h"
#include "engine/mapper/common/rounding.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/span/claim_key.h"

namespace ripplemap {
namespace {

// A service's section of the map is drawn again for its tests' figures at most this often.
constexpr Micros kPauseBetweenFigures = kMinute;

// Each change is a new briefing, and soon a new plan.
double ToPowerOfTwo(double value) { return std::exp2(std::round(std::log2(value))); }

// The services on any chain of calls from one to the other, but for the last.
std::set<ServiceId> CallersBetween(ServiceId from, ServiceId to, const CallGraph& calls) {
  std::map<ServiceId, std::vector<ServiceId>> callers = {{from, {}}};
  std::vector<ServiceId> reached = {from};
  for (size_t i = 0; i < reached.size() && i < CallGraph::kMostReached; ++i) {
    for (const auto& [callee, link] : calls.node(reached[i]).callees) {
      if (callee == kNoService) continue;
      if (!callers.contains(callee) && callee != to) reached.push_back(callee);
      callers[callee].push_back(reached[i]);
    }
  }
  std::set<ServiceId> between = {from};
  for (std::vector<ServiceId> pending = callers[to]; !pending.empty();) {
    const ServiceId id = pending.back();
    pending.pop_back();
    if (between.insert(id).second) pending.insert(pending.end(), callers[id].begin(), callers[id].end());
  }
  return between;
}

// Whether trials have just been made on the replies at the test's upper step.
bool IsTried(ServiceId top, const Steps::Progress& test, const OpenTests::Sources& sources) {
  constexpr Micros kLately = 90 * kSecond;
  const auto& links =
      sources.calls.node(test.step < test.through.size() ? test.through[test.step] : top).callees;
  const auto link = links.find(test.through[test.step - 1]);
  return link != links.end() && link->second.tried > sources.now - kLately;
}

}  // namespace

bool OpenTests::FollowPolicy(const pb::Policy& policy, const Catalog& catalog, Micros now) {
  std::map<std::pair<ServiceId, ServiceId>, Micros> asked;
  for (const pb::AskedTest& test : policy.asked()) {
    const std::pair pair(catalog.FindService(test.from()), catalog.FindService(test.to()));
    if (pair.first == kNoService || pair.second == kNoService || test.until_us() <= now) continue;
    asked[pair] = test.until_us();
    if (asked_[pair] != test.until_us()) newly_asked_.push_back(pair);
  }
  const bool was_asked = !std::exchange(asked_, std::move(asked)).empty();
  return std::exchange(paused_, policy.paused()) != policy.paused() || was_asked;
}

bool OpenTests::IsAwaited(ServiceId from) const {
  const auto first = asked_.lower_bound({from, 0});
  return first != asked_.end() && first->first.first == from;
}

// The verdict that there is no wait may rest on any call between the two, in any shard.
void OpenTests::BeginAsked(ServiceId from, ServiceId to, const Sources& sources,
                           const std::map<ServiceId, Dependent*>& tests) const {
  const Micros asked = asked_.at({from, to}) - kLifeOfAskedTest;
  if (tests.contains(from)) tests.at(from)->Retry(to, asked, sources.threshold, sources.now);
  const std::set<ServiceId> between = CallersBetween(from, to, sources.calls);
  for (const ServiceId caller : between) {
    if (!tests.contains(caller)) continue;
    for (const auto& [callee, link] : sources.calls.node(caller).callees) {
      if (callee == to || between.contains(callee))
        tests.at(caller)->steps().Recount(callee, asked, sources.now);
    }
  }
}

void OpenTests::Review(const Sources& sources, const std::map<ServiceId, Dependent*>& tests) {
  const auto is_exempt = [&](ServiceId id) {
    return id >= sources.catalog.service_count() || LimitOf(sources.policy, sources.catalog, id) == 0;
  };
  std::set<ServiceId> unfollowed;
  for (ServiceId id = 0; id < sources.catalog.service_count(); ++id) {
    if (shard_.Has(id) && (paused_ || is_exempt(id))) unfollowed.insert(id);
  }
  std::ranges::set_symmetric_difference(unfollowed_, unfollowed,
                                        std::inserter(newly_briefed_, newly_briefed_.end()));
  unfollowed_ = std::move(unfollowed);
  threshold_ = sources.threshold;

  for (const auto& [from, to] : std::exchange(newly_asked_, {})) BeginAsked(from, to, sources, tests);
  Steps::Needs needs;
  std::map<ServiceId, std::set<ServiceId>> asked;
  for (const auto& [pair, until] : asked_) {
    if (!shard_.Has(pair.first) || unfollowed_.contains(pair.first)) continue;
    if (tests.contains(pair.first) && tests.at(pair.first)->steps().IsSettled(pair.second)) continue;
    asked[pair.first].insert(pair.second);
    // Its chain may have yet to be found.
    for (const ServiceId id : CallersBetween(pair.first, pair.second, sources.calls)) needs[id];
  }
  std::erase_if(listed_, [&](const auto& entry) { return !tests.contains(entry.first); });
  for (const auto& [id, dependent] : tests) {
    const Steps::Market market{.top = id,
                               .threshold = sources.threshold,
                               .now = sources.now,
                               .asked = asked[id],
                               .is_exempt = is_exempt};
    if (!unfollowed_.contains(id)) dependent->steps().AddNeeds(market, needs);
    NoteProgress(id, dependent->steps().OpenTests(market), sources);
  }
  for (auto& [caller, callees] : needs) {
    for (auto& [callee, need] : callees)
      need = {.chance = ToPowerOfTwo(need.chance), .worth = ToPowerOfTwo(need.worth), .asked = need.asked};
    if (!needs_.contains(caller) || needs_.at(caller) != callees) newly_briefed_.insert(caller);
    needs_.erase(caller);
  }
  for (const auto& [caller, callees] : std::exchange(needs_, std::move(needs))) newly_briefed_.insert(caller);
}

void OpenTests::NoteProgress(ServiceId id, std::vector<Steps::Progress> tests, const Sources& sources) {
  const Micros now = sources.now;
  Listed& listed = listed_[id];
  for (Steps::Progress& test : tests) {
    if (paused_ &&
        (test.obstacle == Obstacle::kNone || test.obstacle >= Obstacle::kRare || test.seconds_left > 0))
      test = {.origin = test.origin,
              .through = test.through,
              .obstacle = Obstacle::kPaused,
              .asked = test.asked,
              .since = test.since,
              .most_waiting = test.most_waiting};
    if (test.obstacle != Obstacle::kNoHolds || test.step == 0) continue;
    // An upper step's trials make no bets if a timer below it is due too soon. Then they soon stop.
    const auto before = std::ranges::find(listed.tests, test.origin, &Steps::Progress::origin);
    if (IsTried(id, test, sources) || (before != listed.tests.end() && before->obstacle == Obstacle::kTimer))
      test.obstacle = Obstacle::kTimer;
  }
  const auto is_alike = [](const Steps::Progress& a, const Steps::Progress& b) {
    return a.asked || b.asked
               ? a == b
               : std::tie(a.origin, a.obstacle, a.since) == std::tie(b.origin, b.obstacle, b.since) &&
                     a.most_waiting.has_value() == b.most_waiting.has_value();
  };
  if (listed.tests == tests || (std::abs(now - listed.told) < kPauseBetweenFigures &&
                                std::ranges::equal(listed.tests, tests, is_alike)))
    return;
  listed = {.tests = std::move(tests), .told = now};
  advanced_.insert(id);
}

void OpenTests::Brief(ServiceId id, pb::Briefing& briefing) const {
  if (unfollowed_.contains(id)) briefing.add_unfollowed(id);
  const auto callees = needs_.find(id);
  if (callees == needs_.end()) return;
  briefing.add_traced(id);
  for (const auto& [callee, need] : callees->second) {
    pb::Briefing::OpenStep& step = *briefing.add_steps();
    step.set_step(ClaimOf(id, ClaimKind::kDepends, callee));
    step.set_chance(static_cast<float>(need.chance));
    step.set_worth(static_cast<float>(need.worth));
    step.set_asked(need.asked);
  }
}

void OpenTests::List(const Catalog& catalog, ServiceId from, Spares spares, pb::Map& map) const {
  const auto listed = listed_.find(from);
  if (listed == listed_.end() || catalog.service(from).retired()) return;
  for (const Steps::Progress& progress : listed->second.tests) {
    if (catalog.service(progress.origin).retired()) continue;
    pb::OpenTest& test = *map.add_open_tests();
    test.set_from(catalog.service(from).name());
    test.set_to(catalog.service(progress.origin).name());
    for (const ServiceId id : progress.through) test.add_through(catalog.service(id).name());
    test.set_step(progress.step);
    test.set_holds(progress.holds);
    test.set_statistic(progress.statistic);
    test.set_threshold(std::ceil(threshold_));
    if (progress.seconds_left > 0) test.set_seconds_left(std::round(progress.seconds_left));
    const Steps::Through& through = progress.through;
    const bool is_spared = progress.obstacle == Obstacle::kNoHolds &&
                           spares(progress.step == 0 ? progress.origin : through[progress.step - 1],
                                  progress.step < through.size() ? through[progress.step] : from);
    test.set_obstacle(std::string(NameOf(is_spared ? Obstacle::kOwnClients : progress.obstacle)));
    test.set_requests_per_s(Rounded(progress.ways_per_s));
    test.set_asked(progress.asked);
    *test.mutable_since() = StampOf(progress.since);
    if (progress.most_waiting) test.set_most_waiting(*progress.most_waiting);
  }
}

}  // namespace ripplemap
