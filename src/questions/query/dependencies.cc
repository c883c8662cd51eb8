#include "questions/query/dependencies.h"

#include <algorithm>
#include <map>

#include "engine/health/call_counts.h"
#include "questions/query/amounts.h"
#include "questions/query/declared.h"
#include "questions/query/headlines.h"

namespace ripplemap::query {
namespace {

// A mean time needs this share of the requests.
constexpr double kLeastTimed = 0.8;
// Those that got no reply may have taken far longer than the rest.
constexpr double kMostUntimed = 0.01;

// The calls to one group of outside servers, for each request of the service that is asked about.
struct OutsideUse {
  Interval gain = Interval::Exactly(0);
  Interval calls_per_s = Interval::Exactly(0);
  double most_hit_per_s = 0;
  double most_waits_per_s = 0;
  // Of the caller that adds the most.
  double heaviest = -1;
  const NamedCall* call = nullptr;
  Interval its_calls_per_s;
};

std::vector<OutsideUse> SumByGroup(const Graph& graph, ServiceId asked, std::span<const NamedCall> calls,
                                   std::span<const Amount> amounts) {
  std::map<std::pair<std::string_view, ServiceId>, std::pair<const NamedCall*, CallRate>> by_caller;
  for (const NamedCall& call : calls) {
    by_caller.try_emplace({call.group, call.channel->from}, &call, CallRate()).first->second.second +=
        call.channel->rate;
  }
  std::vector<OutsideUse> uses;
  for (const auto& [key, sum] : by_caller) {
    const auto& [group, caller] = key;
    const Interval per_s = sum.second.per_s();
    const Interval gain = amounts[caller].estimate.gain * (per_s / graph.RequestsTo(caller));
    OutsideUse& use = uses.empty() || uses.back().call->group != group ? uses.emplace_back() : uses.back();
    use.gain += gain;
    use.calls_per_s += {caller == asked ? per_s.low : 0, per_s.high};
    use.most_hit_per_s += std::min(sum.second.range().high, amounts[caller].bounds.most_hit_per_s);
    use.most_waits_per_s += sum.second.range().high;
    if (use.call == nullptr || gain.low > use.heaviest)
      std::tie(use.heaviest, use.call, use.its_calls_per_s) = std::tuple(gain.low, sum.first, per_s);
  }
  std::ranges::stable_sort(uses, std::greater<>(), [](const OutsideUse& use) { return use.gain.low; });
  return uses;
}

void DescribeOutside(const Spread& spread, ServiceId asked, const OutsideUse& use,
                     pb::BlastRadius::Hit& hit) {
  const Channel& channel = *use.call->channel;
  pb::BlastRadius::Hit caller;
  if (channel.from == asked) {
    caller.add_path(spread.graph().name(asked));
  } else {
    spread.Describe(channel.from, caller);
  }
  hit.set_service(use.call->group);
  hit.set_basis("possible");
  hit.set_dependence("seen");
  hit.set_no_delay_passed(caller.no_delay_passed());
  hit.set_calls_per_s(use.its_calls_per_s.point().value_or(0));
  *hit.mutable_path() = caller.path();
  hit.add_path(ServerOf(*channel.traffic));
  const Estimate estimate = {Min(use.gain, Interval::Exactly(1)), use.gain, use.calls_per_s};
  const Interval share = Interval{0, use.most_hit_per_s} / spread.graph().RangeOfRequestsTo(asked);
  Amount{estimate, {Min(share, Interval::Exactly(1)), use.most_hit_per_s, use.most_waits_per_s}}.Describe(
      spread.graph(), asked, hit);
  AddWords(0, hit);
}

struct MeanTime {
  void Add(const pb::CallCounts& counts) {
    seconds += counts.latency_s();
    calls += static_cast<double>(TimedRequests(counts));
    untimed += UntimedRequests(counts);
  }
  // Whether it is the mean of nearly all of so many calls. Those that aren't timed may be of another kind.
  bool Covers(Interval calls_per_s) const {
    return untimed <= kMostUntimed * calls && calls * kSecond / kDay >= kLeastTimed * calls_per_s.high;
  }
  double ms() const { return seconds * kSecond / kMillisecond / calls; }

  double seconds = 0;
  double calls = 0;  // in a day
  double untimed = 0;
};

}  // namespace

pb::Dependencies FindDependencies(const Graph& graph, const std::string& service, size_t limit,
                                  const ReverseLookup& lookup) {
  const ServiceId asked = graph.Require(service);
  std::vector<double> shares(graph.size());
  shares[asked] = 1;
  const Spread spread(graph, {.shares = shares, .towards = Towards::kCallees});
  const Suspects suspects = SuspectPaths::Of(graph, Towards::kCallees).Find(spread);
  std::vector<Amount> amounts = FindAmounts(spread, suspects.calls);
  amounts[asked] = {{.gain = Interval::Exactly(1)}, {.most_hit_per_s = Interval::kEndless}};

  pb::Dependencies answer;
  answer.set_version(graph.map().version());
  answer.set_service(service);
  answer.set_requests_per_s(graph.requests_per_s(asked));
  ServiceSet callers(graph.size());
  callers[asked] = true;
  for (const ServiceId id : Ranked(spread, [&](ServiceId id) { return amounts[id].estimate.gain.low; })) {
    callers[id] = true;
    CountBasis(spread.BasisOf(id), answer);
    if (std::cmp_equal(answer.dependencies_size(), limit)) continue;
    pb::BlastRadius::Hit& hit = *answer.add_dependencies();
    spread.Describe(id, hit);
    // Only its own calls are known to be on its behalf.
    const auto own = std::ranges::find(graph.Callees(asked), id, &Call::other);
    amounts[id].estimate.calls_per_s =
        own != graph.Callees(asked).end() && !graph.TakesRequests(asked) ? own->calls_per_s : Interval();
    amounts[id].Describe(graph, asked, hit);
    AddWords(0, hit);
  }

  std::vector<const Channel*> leaving;
  std::ranges::copy_if(graph.outside_calls(), std::back_inserter(leaving),
                       [&](const Channel* call) { return call->from != kNoService && callers[call->from]; });
  const std::vector<NamedCall> named = NameServers(graph, leaving, lookup);
  for (const OutsideUse& use : SumByGroup(graph, asked, named, amounts)) {
    answer.set_outside_count(answer.outside_count() + 1);
    if (answer.outside_count() <= limit) DescribeOutside(spread, asked, use, *answer.add_outside());
  }

  const auto in = [&](const std::string& name) { return graph.Contains(callers, name); };
  *answer.mutable_unknowns() = FindUnknowns(
      graph, {.untested = [&](const auto& entry) { return in(entry.service()); },
              .unresolved = [&](const auto& entry) { return in(entry.from()); },
              .unexplained =
                  [&](const Channel& channel) {
                    return std::ranges::any_of(channel.clients, [&](ServiceId id) { return callers[id]; });
                  },
              .silent_host =
                  [&](HostId host) {
                    return std::ranges::any_of(graph.catalog().ServicesOn(host),
                                               [&](ServiceId id) -> bool { return callers[id]; });
                  }});
  ListOptionalCalls(spread, limit, answer);
  ListSuspects(graph, suspects, limit, answer);
  WarnOfLookups(CountUnfinished(named), *answer.mutable_unknowns());
  spread.WarnOfDrives(*answer.mutable_unknowns());
  NoteFallbacks(*answer.mutable_unknowns());
  AddHeadlines(answer);
  return answer;
}

void AddTimes(const Graph& graph, const pb::HealthCounts& health, size_t limit, pb::Dependencies& answer) {
  const ServiceId asked = graph.Find(answer.service());
  absl::flat_hash_map<ServiceId, MeanTime> means;
  for (const pb::HealthCounts::Edge& edge : health.edges()) {
    if (edge.caller() == asked || edge.callee() == asked) means[edge.callee()].Add(edge.now());
  }
  if (means[asked].Covers(graph.RequestsTo(asked))) answer.set_latency_ms(means[asked].ms());
  auto& times = *answer.mutable_times();
  std::vector<std::string> untimed;
  for (const Call& call : graph.Callees(asked)) {
    const std::optional<double> calls = (call.calls_per_s / graph.RequestsTo(asked)).point();
    if (!calls || !means[call.other].Covers(call.calls_per_s)) {
      if (!call.stopped) untimed.push_back(graph.name(call.other));
      continue;
    }
    pb::Dependencies::Time& time = *times.Add();
    time.set_service(graph.name(call.other));
    time.set_calls_per_request(*calls);
    time.set_call_ms(means[call.other].ms());
    time.set_ms_per_request(time.calls_per_request() * time.call_ms());
  }
  std::stable_sort(times.begin(), times.end(),
                   [](const auto& a, const auto& b) { return a.ms_per_request() > b.ms_per_request(); });
  while (std::cmp_greater(times.size(), limit)) times.RemoveLast();
  if (!untimed.empty() && !times.empty()) {
    Warn(fmt::format("The time of its calls to {} is unknown.", FirstOf(untimed, untimed.size(), 5)),
         *answer.mutable_unknowns());
  }
  answer.clear_summary();
  AddHeadlines(answer);
}

void AddTimes(const Graph& graph, Control& control, size_t limit, pb::Dependencies& answer) {
  pb::HealthRequest request;
  request.set_service(graph.Find(answer.service()));
  request.set_limit(kMaxHealthEdges);
  try {
    AddTimes(graph, control.GetHealth(request), limit, answer);
  } catch (const Error& error) {
    answer.mutable_unknowns()->add_notes(
        fmt::format("How long its calls take is unknown: {}.", error.what()));
  }
}

}  // namespace ripplemap::query
