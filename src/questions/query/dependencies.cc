#include "questions/query/dependencies.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "questions/query/amounts.h"
#include "questions/query/headlines.h"

namespace ripplemap::query {
namespace {

// The calls to one group of outside servers, for each request of the service that is asked about.
struct OutsideUse {
  double gain = 0;
  double heaviest = -1;
  const NamedCall* call = nullptr;  // that adds the most
};

std::vector<OutsideUse> SumByGroup(const Graph& graph, std::span<const NamedCall> calls,
                                   std::span<const Amount> amounts) {
  std::map<std::string_view, OutsideUse> groups;
  for (const NamedCall& call : calls) {
    const ServiceId caller = call.channel->from;
    const double requests_per_s = graph.requests_per_s(caller);
    const double gain =
        amounts[caller].gain * (requests_per_s > 0 ? call.channel->calls_per_s / requests_per_s : 1);
    OutsideUse& use = groups[call.group];
    use.gain += gain;
    if (gain > use.heaviest) use = {use.gain, gain, &call};
  }
  std::vector<OutsideUse> uses;
  for (const auto& [name, use] : groups) uses.push_back(use);
  std::ranges::stable_sort(uses, std::greater<>(), &OutsideUse::gain);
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
  hit.set_calls_per_s(channel.calls_per_s);
  *hit.mutable_path() = caller.path();
  hit.add_path(ServerOf(*channel.traffic));
  Amount{.most = std::min(use.gain, 1.0), .gain = use.gain}.Describe(spread.graph().requests_per_s(asked),
                                                                     hit);
}

struct MeanTime {
  void Add(const pb::CallCounts& counts) {
    seconds += counts.latency_s();
    calls += std::reduce(counts.buckets().begin(), counts.buckets().end(), 0.0);
  }
  double ms() const { return seconds * kSecond / kMillisecond / calls; }

  double seconds = 0;
  double calls = 0;
};

}  // namespace

pb::Dependencies FindDependencies(const Graph& graph, const std::string& service, size_t limit,
                                  const ReverseLookup& lookup) {
  const ServiceId asked = graph.Require(service);
  std::vector<double> shares(graph.size());
  shares[asked] = 1;
  const Spread spread(graph, {.shares = shares, .towards = Towards::kCallees});
  std::vector<Amount> amounts = FindAmounts(spread);
  amounts[asked].gain = 1;

  pb::Dependencies answer;
  answer.set_version(graph.map().version());
  answer.set_service(service);
  answer.set_requests_per_s(graph.requests_per_s(asked));
  ServiceSet callers(graph.size());
  callers[asked] = true;
  for (const ServiceId id : Ranked(spread, [&](ServiceId id) { return amounts[id].gain; })) {
    callers[id] = true;
    CountBasis(spread.BasisOf(id), answer);
    if (std::cmp_equal(answer.dependencies_size(), limit)) continue;
    pb::BlastRadius::Hit& hit = *answer.add_dependencies();
    spread.Describe(id, hit);
    amounts[id].calls_per_s = hit.path_size() == 2 ? hit.calls_per_s() : 0;  // the others are not its own
    amounts[id].Describe(answer.requests_per_s(), hit);
  }

  std::vector<const Channel*> leaving;
  std::ranges::copy_if(graph.outside_calls(), std::back_inserter(leaving),
                       [&](const Channel* call) { return call->from != kNoService && callers[call->from]; });
  const std::vector<NamedCall> named = NameServers(graph, leaving, lookup);
  for (const OutsideUse& use : SumByGroup(graph, named, amounts)) {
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
                  }});
  answer.mutable_unknowns()->add_notes(kFallbackCaveat);
  AddHeadlines(answer);
  return answer;
}

void AddTimes(const Graph& graph, const pb::HealthCounts& health, size_t limit, pb::Dependencies& answer) {
  const ServiceId asked = graph.Find(answer.service());
  absl::flat_hash_map<ServiceId, MeanTime> means;
  for (const pb::HealthCounts::Edge& edge : health.edges()) {
    if (edge.caller() == asked || edge.callee() == asked) means[edge.callee()].Add(edge.now());
  }
  if (means[asked].calls > 0) answer.set_latency_ms(means[asked].ms());
  auto& times = *answer.mutable_times();
  for (const Call& call : graph.Callees(asked)) {
    if (answer.requests_per_s() == 0 || means[call.other].calls == 0) continue;
    pb::Dependencies::Time& time = *times.Add();
    time.set_service(graph.name(call.other));
    time.set_calls_per_request(call.calls_per_s / answer.requests_per_s());
    time.set_call_ms(means[call.other].ms());
    time.set_ms_per_request(time.calls_per_request() * time.call_ms());
  }
  std::stable_sort(times.begin(), times.end(),
                   [](const auto& a, const auto& b) { return a.ms_per_request() > b.ms_per_request(); });
  while (std::cmp_greater(times.size(), limit)) times.RemoveLast();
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
