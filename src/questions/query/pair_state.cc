#include "questions/query/pair_state.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <queue>

#include "engine/catalog/transport.h"
#include "questions/query/pair_words.h"
#include "questions/query/spread.h"

namespace ripplemap::query {
namespace {

// A rarer call can go unseen by the kernels for many minutes.
constexpr double kRareCallsPerSecond = 0.1;
// A new call's first rows have come by then.
constexpr int64_t kSecondsToFollow = 180;

size_t StepFromTop(const pb::OpenTest& test) {
  return test.through_size() - std::min<size_t>(test.step(), test.through_size());
}

const google::protobuf::Timestamp& LastProofOf(const Call& step) {
  const pb::Edge& none = pb::Edge::default_instance();
  const auto& depends = (step.depends != nullptr ? *step.depends : none).last_confirmed();
  const auto& waits = (step.edge != nullptr ? *step.edge : none).waits().last_confirmed();
  return depends < waits ? waits : depends;
}

void NameStep(size_t step, pb::PairState& state) {
  state.set_caller(state.path(static_cast<int>(step)));
  state.set_callee(state.path(static_cast<int>(step + 1)));
}

// Of each path from one to the other, the first call that passes no delay.
std::vector<PairStates::Pair> FirstCuts(const Graph& graph, ServiceId from, ServiceId to) {
  const ServiceSet above =
      Reach(graph, {&from, 1}, Towards::kCallees, [](const Call& step) { return !step.no_delay; });
  const ServiceSet below = Reach(graph, {&to, 1}, Towards::kCallers, [](const Call&) { return true; });
  std::vector<PairStates::Pair> cuts;
  for (const ServiceId caller : MembersOf(graph, above)) {
    for (const Call& step : graph.StepsFrom(caller)) {
      if (step.no_delay && !step.passes_over() && below[step.other]) cuts.emplace_back(caller, step.other);
    }
  }
  return cuts;
}

}  // namespace

PairStates::PairStates(const Graph& graph) : graph_(graph) {
  for (const pb::OpenTest& test : graph.map().open_tests()) {
    if (const Path path = PathOf(test); std::ranges::count(path, kNoService) == 0)
      tests_[{path.front(), path.back()}] = &test;
  }
  for (const pb::Trace& trace : graph.map().traces()) {
    if (trace.ignored()) ignored_.emplace(graph.Find(trace.from()), graph.Find(trace.to()));
  }
  for (const pb::Untested& entry : graph.map().untested()) untested_[graph.Find(entry.service())] = &entry;
  for (const Channel& channel : graph.unexplained()) {
    if (channel.from != kNoService && channel.to != kNoService)
      only_unix_.try_emplace({channel.from, channel.to}, true).first->second &=
          channel.traffic->transport() == kUnix;
  }
}

const pb::OpenTest* PairStates::TestOf(ServiceId from, ServiceId to) const {
  const auto found = tests_.find({from, to});
  return found == tests_.end() ? nullptr : found->second;
}

const Call* PairStates::StepOf(ServiceId caller, ServiceId callee) const {
  const std::span<const Call> steps = graph_.StepsFrom(caller);
  const auto found = std::ranges::find(steps, callee, &Call::other);
  return found == steps.end() ? nullptr : &*found;
}

PairStates::Path PairStates::PathOf(const pb::OpenTest& test) const {
  Path path = {graph_.Find(test.to())};
  for (const std::string& name : test.through()) path.push_back(graph_.Find(name));
  path.push_back(graph_.Find(test.from()));
  std::ranges::reverse(path);
  return path;
}

PairStates::Path PairStates::Search(ServiceId from, ServiceId to) const {
  // The steps that pass no delay, those that are blocked, the leaps, and all steps.
  using Cost = std::array<int, 4>;
  using Entry = std::tuple<Cost, ServiceId, ServiceId>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  absl::flat_hash_map<ServiceId, ServiceId> previous;
  for (queue.emplace(Cost(), from, kNoService); !queue.empty() && !previous.contains(to);) {
    const auto [cost, id, before] = queue.top();
    queue.pop();
    if (!previous.try_emplace(id, before).second) continue;
    for (const Call& call : graph_.StepsFrom(id)) {
      if (previous.contains(call.other)) continue;
      const bool is_blocked = Barrier(id, call.other).obstacle != Obstacle::kNone ||
                              Hindrance(id, call, id == from).obstacle != Obstacle::kNone;
      queue.emplace(Cost{cost[0] + (call.no_delay ? 1 : 0), cost[1] + (is_blocked ? 1 : 0),
                         cost[2] + (call.leap ? 1 : 0), cost[3] + 1},
                    call.other, id);
    }
  }
  Path path;
  for (ServiceId id = to; previous.contains(id); id = previous.at(id)) path.push_back(id);
  std::ranges::reverse(path);
  return path;
}

PairStates::Finding PairStates::Barrier(ServiceId caller, ServiceId callee) const {
  for (const ServiceId id : {caller, callee}) {
    const auto entry = untested_.find(id);
    if (entry == untested_.end()) continue;
    const Obstacle obstacle = ObstacleNamed(entry->second->obstacle());
    if (obstacle == Obstacle::kExempt || obstacle == Obstacle::kIdentity ||
        obstacle == (id == caller ? Obstacle::kNoRecords : Obstacle::kOnlyWatched))
      return {.obstacle = obstacle, .entry = entry->second};
  }
  // A server behind a Unix socket is tested by holds on its own calls, however few it gets.
  if (const auto seen = only_unix_.find({caller, callee}); seen != only_unix_.end() && seen->second)
    return {.obstacle = graph_.Callees(callee).empty() ? Obstacle::kUnixLeaf : Obstacle::kNone};
  if (graph_.RangeOfRequestsTo(callee).high < kFewestRequestsPerSecond)
    return {.obstacle = Obstacle::kQuietCallee};
  return {};
}

PairStates::Finding PairStates::WhyNoHolds(ServiceId caller, ServiceId callee) const {
  if (const auto entry = untested_.find(callee); entry != untested_.end()) {
    const Obstacle obstacle = ObstacleNamed(entry->second->obstacle());
    const bool is_agentless = std::ranges::all_of(
        graph_.HostsOf(callee), [&](HostId host) { return graph_.catalog().host(host).agentless(); });
    if (obstacle == Obstacle::kOwnClients || obstacle == Obstacle::kQuietCallee ||
        (obstacle == Obstacle::kNoRecords && !is_agentless))
      return {.obstacle = obstacle, .entry = obstacle == Obstacle::kQuietCallee ? nullptr : entry->second};
  }
  // No reply is held for any client on a host with an exempt service.
  for (const HostId host : graph_.HostsOf(caller)) {
    for (const ServiceId neighbour : graph_.catalog().ServicesOn(host)) {
      const auto entry = untested_.find(neighbour);
      if (entry != untested_.end() && ObstacleNamed(entry->second->obstacle()) == Obstacle::kExempt)
        return {.obstacle = Obstacle::kExemptNeighbour};
    }
  }
  return {.obstacle = Obstacle::kNoHolds};
}

PairStates::Finding PairStates::Hindrance(ServiceId caller, const Call& call, bool is_top) const {
  if (call.depends != nullptr) return {};
  if (!call.no_delay && !call.measured() && ignored_.contains({caller, call.other}))
    return {.obstacle = Obstacle::kAnotherWay};
  if (const pb::OpenTest* test = TestOf(caller, call.other)) {
    const Obstacle obstacle = ObstacleNamed(test->obstacle());
    if (obstacle == Obstacle::kNoHolds) return WhyNoHolds(caller, call.other);
    if (obstacle == Obstacle::kFewHolds) return {};
    const bool is_led = call.edge != nullptr && call.edge->lead() == pb::SERVER_LEADS;
    if (obstacle == Obstacle::kUnlinked && is_led) return {.obstacle = Obstacle::kConsumer};
    // Only the last message of a chain must be an answer.
    return {.obstacle = obstacle == Obstacle::kPush && !is_top ? Obstacle::kNone : obstacle};
  }
  if (call.measured()) return {};
  if (call.standing == Standing::kDeclared) return {.obstacle = Obstacle::kUnseen};
  if (call.calls_per_s.high < kRareCallsPerSecond) return {.obstacle = Obstacle::kRare};
  const bool is_old = call.edge != nullptr && graph_.map().published().seconds() >
                                                  call.edge->first_confirmed().seconds() + kSecondsToFollow;
  return {.obstacle = is_old ? Obstacle::kUnfollowed : Obstacle::kNone};
}

PairStates::Finding PairStates::Judge(const Path& path, const pb::OpenTest* test) const {
  const auto at = [](size_t step, Finding finding) {
    finding.step = step;
    return finding;
  };
  const Obstacle met = test != nullptr ? ObstacleNamed(test->obstacle()) : Obstacle::kNone;
  const size_t weakest = test != nullptr ? StepFromTop(*test) : 0;
  for (size_t i = 0; i + 1 < path.size(); ++i) {
    const Finding barrier = Barrier(path[i], path[i + 1]);
    // Holds that were made outweigh a rate.
    const bool was_held = barrier.entry == nullptr && test != nullptr && test->holds() > 0;
    if (barrier.obstacle != Obstacle::kNone && !was_held)
      return {.obstacle = barrier.obstacle, .step = i, .entry = barrier.entry, .stops = true};
  }
  const bool is_going = test != nullptr && test->has_seconds_left();
  if (met == Obstacle::kNoHolds || met == Obstacle::kTimer || met == Obstacle::kFewHolds) {
    // The step's own test may know why its holds don't count.
    const pb::OpenTest* own = TestOf(path[weakest], path[weakest + 1]);
    const Obstacle cause = own != nullptr && own->through().empty() ? ObstacleNamed(own->obstacle()) : met;
    if (cause == Obstacle::kShortHolds) return {.obstacle = cause, .step = weakest};
    return at(weakest,
              met == Obstacle::kNoHolds ? WhyNoHolds(path[weakest], path[weakest + 1]) : Finding{met});
  }
  if ((is_going && met == Obstacle::kNone) || met == Obstacle::kPaused || met == Obstacle::kOwnClients ||
      (met == Obstacle::kWentOn && path.size() > 2))
    return {.obstacle = met, .step = weakest};
  // Few requests or none can be tested along the whole path, so one of its steps may be why.
  bool are_all_proved = true;
  for (size_t i = 0; i + 1 < path.size(); ++i) {
    const Call* call = StepOf(path[i], path[i + 1]);
    if (call == nullptr) continue;
    const Finding hindrance = Hindrance(path[i], *call, i == 0);
    if (hindrance.obstacle != Obstacle::kNone) return at(i, hindrance);
    are_all_proved &= call->measured();
  }
  return {.obstacle = test == nullptr && are_all_proved ? Obstacle::kOtherRequests : met, .step = weakest};
}

bool PairStates::PassesNoDelay(ServiceId from, ServiceId to) const {
  const absl::MutexLock lock(&mutex_);
  if (!undelayed_.contains(to)) {
    std::vector<double> shares(graph_.size());
    shares[to] = 1;
    const Spread spread(graph_, {.shares = shares});
    absl::flat_hash_set<ServiceId>& undelayed = undelayed_[to];
    for (const ServiceId id : spread.reached()) {
      if (!spread.MayWait(id)) undelayed.insert(id);
    }
  }
  return undelayed_.at(to).contains(from);
}

bool PairStates::JudgeIgnored(const Path& path, pb::PairState& state) const {
  const auto ignored = std::ranges::adjacent_find(
      path, [this](ServiceId caller, ServiceId callee) { return StepOf(caller, callee)->no_delay; });
  if (ignored == path.end()) return false;
  NameStep(ignored - path.begin(), state);
  if (!PassesNoDelay(path.front(), path.back())) {
    state.set_obstacle(std::string(NameOf(Obstacle::kAnotherWay)));
  } else if (const pb::OpenTest* own = TestOf(ignored[0], ignored[1]); own && own->has_most_waiting()) {
    state.set_most_waiting(own->most_waiting());
    *state.mutable_as_of() = own->since();
    // The verdict is as old as the oldest samples that it rests on.
    for (const auto& [caller, callee] : FirstCuts(graph_, path.front(), path.back())) {
      const pb::OpenTest* test = TestOf(caller, callee);
      if (test == nullptr || !test->has_most_waiting()) {
        state.clear_as_of();
        break;
      }
      if (test->since() < state.as_of()) *state.mutable_as_of() = test->since();
    }
  }
  return true;
}

pb::PairState PairStates::Of(ServiceId from, ServiceId to, bool paused) const {
  pb::PairState state;
  state.set_from(graph_.name(from));
  state.set_to(graph_.name(to));
  const auto worded = [&](std::string_view name, const pb::Untested* entry = nullptr) {
    state.set_state(std::string(name));
    AddWords(entry, state);
    return state;
  };
  if (from == to) return worded(kUnrelated);
  const Call* direct = StepOf(from, to);
  const pb::OpenTest* test = TestOf(from, to);
  if (direct != nullptr && direct->measured()) {
    *state.mutable_as_of() = LastProofOf(*direct);
    state.set_stale(direct->stale);
    if (test == nullptr || !(direct->stale || (test->asked() && state.as_of() < test->since())))
      return worded(kProved);
  }

  if (test != nullptr) state.set_asked(test->asked());
  // Another chain may pass the delay that this one doesn't.
  if (test != nullptr && test->through().empty() && direct != nullptr && direct->no_delay) test = nullptr;
  const bool is_call = direct != nullptr && !direct->leap && !direct->no_delay;
  const Path path = test != nullptr ? PathOf(*test) : is_call ? Path{from, to} : Search(from, to);
  if (path.empty()) return worded(kUnrelated);
  for (const ServiceId id : path) state.add_path(graph_.name(id));
  if (test == nullptr && JudgeIgnored(path, state))
    return worded(state.obstacle().empty() ? kNoWait : kBlocked);

  const Finding finding = Judge(path, test);
  NameStep(finding.step, state);
  const bool is_going = test != nullptr && test->has_seconds_left() && !finding.stops;
  if (paused && (is_going || finding.obstacle == Obstacle::kNone)) {
    state.set_obstacle(std::string(NameOf(Obstacle::kPaused)));
    return worded(kBlocked);
  }
  state.set_obstacle(std::string(NameOf(finding.obstacle)));
  if (is_going || (test != nullptr && finding.step == StepFromTop(*test))) {
    state.set_holds(test->holds());
    state.set_statistic(test->statistic());
    state.set_threshold(test->threshold());
  }
  if (is_going) state.set_seconds_left(test->seconds_left());
  return worded(is_going || finding.obstacle == Obstacle::kNone ? kTesting : kBlocked, finding.entry);
}

std::vector<PairStates::Pair> PairStates::Joined() const {
  std::vector<Pair> pairs;
  for (const auto& [pair, test] : tests_) pairs.push_back(pair);
  for (const ServiceId id : graph_.services()) {
    for (const Call& step : graph_.StepsFrom(id)) {
      if (step.other != id) pairs.emplace_back(id, step.other);
    }
  }
  std::ranges::sort(pairs);
  pairs.erase(std::unique(pairs.begin(), pairs.end()), pairs.end());
  return pairs;
}

}  // namespace ripplemap::query
