#include "engine/mapper/gains/call_graph.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

namespace ripplemap {
namespace {

// A host's new analyzer knows only of the calls that it has seen itself, so the rare ones are kept here.
constexpr Micros kLongestUntold = 6 * kHour;
// Flow exporters report in bursts, up to a minute or so apart.
constexpr Micros kLongestUnheard = 90 * kSecond;
constexpr Micros kLongestUncounted = 5 * kMinute;
constexpr Micros kPauseBetweenSums = 15 * kSecond;

// What is left after a minute.
constexpr float kFadeOfCounts = 0.9;
constexpr float kFadeOfSamples = 0.97;
constexpr float kFaintest = 0.01;
// A service's past is forgotten once a minute's calls for each request differ from it by both of these.
constexpr float kChangedShare = 0.25;
constexpr float kChangedSpreads = 4;

// A host may tell anything, and a sum keeps what it is given.
float Checked(float count) { return count >= 0 && count < 1e12F ? count : 0; }

void AddSample(const pb::HostCalls::Sample& told, float own_share, CallGraph::Sample& sample) {
  sample.requests += Checked(told.requests());
  sample.own += own_share * Checked(told.requests());
  for (const pb::HostCalls::Sample::Calls& more : told.calls()) {
    CallGraph::Sample::Calls& calls = sample.calls[more.callee()];
    calls = {calls.made + Checked(more.made()), calls.possible + Checked(more.possible()),
             calls.likely + Checked(more.likely()), calls.sure + Checked(more.sure()),
             std::max(calls.most, Checked(more.most()))};
  }
}

void FadeSample(float left, CallGraph::Sample& sample) {
  sample.requests *= left;
  sample.own *= left;
  if (sample.requests < kFaintest) sample = {};
  for (auto& [callee, calls] : sample.calls)
    calls = {left * calls.made, left * calls.possible, left * calls.likely, left * calls.sure,
             left * calls.possible < kFaintest ? 0 : calls.most};
}

bool HasChanged(const CallGraph::Node& node, const CallGraph::Link& link) {
  const float earlier_requests = node.requests - node.fresh;
  if (earlier_requests < 1 || node.fresh < 1) return false;
  const float scale = node.fresh / earlier_requests;
  const float expected = (link.calls - link.fresh) * scale;
  const float more = std::max(expected, link.fresh);
  return std::abs(link.fresh - expected) >
         kChangedShare * more + kChangedSpreads * std::sqrt((more + 1) * (1 + scale));
}

// Background calls change for each request whenever the load does, and that outdates no sample.
bool WasForRequests(const CallGraph::Node& node, ServiceId callee, const CallGraph::Link& link) {
  const auto sampled = node.all.calls.find(callee);
  const float traced = sampled == node.all.calls.end() ? 0 : sampled->second.made / node.all.requests;
  return 2 * traced >= (link.calls - link.fresh) / (node.requests - node.fresh);
}

void FadeNode(CallGraph::Node& node) {
  bool changed = false;
  float left_of_samples = kFadeOfSamples;
  for (const auto& [callee, link] : node.callees) {
    if (!HasChanged(node, link)) continue;
    changed = true;
    if (WasForRequests(node, callee, link)) left_of_samples = 0;
  }
  // After a change, the last minute stands for all.
  const float left = kFadeOfCounts * (changed ? node.fresh / node.requests : 1);
  for (auto& [callee, link] : node.callees) {
    const float left_of_link = changed ? kFadeOfCounts * link.fresh / std::max(link.calls, kFaintest) : left;
    for (float* sum : {&link.calls, &link.messages, &link.waits}) *sum *= left_of_link;
    link.fresh = 0;
  }
  for (float* sum : {&node.spans, &node.requests, &node.sure_requests, &node.unmetered, &node.metered,
                     &node.most_queued, &node.shown_queued})
    *sum *= left;
  node.fresh = 0;
  if (node.spans < kFaintest) node.spans = 0;
  FadeSample(left_of_samples, node.all);
  for (auto& [client, samples] : node.by_client) {
    FadeSample(left_of_samples, samples.alone);
    FadeSample(left_of_samples, samples.mixed);
  }
  absl::erase_if(node.by_client, [](const auto& entry) {
    return entry.second.alone.requests + entry.second.mixed.requests == 0;
  });
}

}  // namespace

const CallGraph::Node& CallGraph::node(ServiceId id) const {
  static const Node none;
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? none : found->second;
}

const CallGraph::Callee& CallGraph::callee(ServiceId id) const {
  static const Callee none;
  const auto found = callees_.find(id);
  return found == callees_.end() ? none : found->second;
}

// Hosts that send no records are taken to be like those that do.
double CallGraph::PerSpan(ServiceId id, double count, const Catalog& catalog) const {
  const float spans = id < catalog.service_count() ? node(id).spans : 0;
  return spans > 0 ? count / spans * static_cast<double>(std::max<size_t>(catalog.HostsOf(id).size(), 1)) : 0;
}

bool CallGraph::IsRecorded(HostId host) const {
  const auto found = hosts_.find(host);
  return found != hosts_.end() && found->second.complete == found->second.heard &&
         now_ - found->second.heard < kLongestUnheard;
}

void CallGraph::Add(const pb::HostReport& report, Micros dated, Micros now) {
  Host& host = hosts_[report.host()];
  host.heard = now;
  if (report.untested()) return;
  host.complete = now;
  const pb::HostCalls& told = report.calls();
  if (told.spans() > 0) host.counted = now;
  for (const pb::HostCalls::Calls& calls : told.calls()) AddCalls(calls, told.spans() > 0, dated, host);
  for (const pb::HostCalls::Instance& instance : told.instances()) AddInstance(instance, told.spans(), dated);
}

void CallGraph::AddCalls(const pb::HostCalls::Calls& calls, bool has_counts, Micros dated, Host& host) {
  const int counted = !has_counts
                          ? 0
                          : std::min({calls.counts_size(), calls.messages_size(), calls.waiters_size(),
                                      calls.tried_size(), calls.summoned_size()});
  for (int i = 0; i < calls.callees_size(); ++i) {
    for (const ServiceId caller : calls.callers()) {
      Link& link = nodes_[caller].callees[calls.callees(i)];
      link.told = dated;
      // An old call's date wavers with its reports' lateness, which must not pass for a new call.
      const Micros quiet = i < calls.quiet_spans_size() ? calls.quiet_spans(i) * kSpanLength : 0;
      if (dated - quiet > link.made + quiet / 4) link.made = dated - quiet;
      if (i >= counted) continue;
      if (calls.tried(i)) link.tried = dated;
      if (calls.summoned(i)) link.summoned = dated;
      if (calls.counts(i) < 0) link.uncounted = dated;
      const float count = Checked(calls.counts(i));
      link.calls += count;
      link.fresh += count;
      link.messages += std::max(Checked(calls.messages(i)), count);
      link.waits += count * std::max(Checked(calls.waiters(i)), 1.F);
      if (count > 0) host.callers[calls.callees(i)][caller] += count;
    }
  }
}

void CallGraph::AddInstance(const pb::HostCalls::Instance& instance, uint32_t spans, Micros dated) {
  Node& node = nodes_[instance.service()];
  node.spans += static_cast<float>(spans);
  node.requests += Checked(instance.requests());
  node.fresh += Checked(instance.requests());
  node.sure_requests += Checked(instance.sure_requests());
  node.unmetered += Checked(instance.unmetered());
  node.metered += Checked(instance.metered());
  node.most_queued += Checked(instance.most_queued());
  node.shown_queued += Checked(instance.shown_queued());
  for (const HostId client : instance.clients()) node.clients[client] = dated;
  for (const pb::HostCalls::Sample& sample : instance.samples()) {
    AddSample(sample, 1, node.all);
    const auto host = hosts_.find(sample.client());
    if (host == hosts_.end()) continue;
    const auto callers = host->second.callers.find(instance.service());
    if (callers == host->second.callers.end()) continue;
    float all = 0;
    for (const auto& [caller, count] : callers->second) all += count;
    for (const auto& [caller, count] : callers->second) {
      ClientSamples& samples = node.by_client[caller];
      AddSample(sample, count / all, callers->second.size() == 1 ? samples.alone : samples.mixed);
    }
  }
}

void CallGraph::Advance(const Catalog& catalog, Micros now) {
  now_ = now;
  if (!since_ || now < *since_) since_ = faded_ = now;
  faded_ = std::clamp(faded_, now - kMemory, now);
  for (; now - faded_ >= kMinute; faded_ += kMinute) Fade();
  if (std::abs(now - summed_) >= kPauseBetweenSums) SumUpCallees(catalog);
}

void CallGraph::Fade() {
  for (auto& [id, node] : nodes_) {
    FadeNode(node);
    absl::erase_if(node.clients, [&](const auto& entry) { return !IsLate(entry.second); });
    for (auto link = node.callees.begin(); link != node.callees.end();)
      link = std::abs(now_ - link->second.told) > kLongestUntold ? node.callees.erase(link) : link + 1;
  }
  for (auto& [id, host] : hosts_) {
    for (auto& [callee, callers] : host.callers) {
      for (auto caller = callers.begin(); caller != callers.end();)
        caller = (caller->second *= kFadeOfCounts) < kFaintest ? callers.erase(caller) : caller + 1;
    }
    absl::erase_if(host.callers, [](const auto& entry) { return entry.second.empty(); });
  }
}

void CallGraph::SumUpCallees(const Catalog& catalog) {
  summed_ = now_;
  callees_.clear();
  const auto is_stranger = [&](const auto& client) {
    const auto host = hosts_.find(client.first);
    return host == hosts_.end() || host->second.counted < client.second - kLongestUncounted;
  };
  // In the order of their IDs, so that the sums don't depend on that of the table.
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    const Node& caller = node(id);
    if (std::ranges::any_of(caller.clients, is_stranger)) callees_[id].has_strangers = true;
    for (const auto& [to, link] : caller.callees) {
      if (!IsLate(link.made)) continue;
      Callee& sums = callees_[to];
      sums.calls_per_span += PerSpan(id, link.calls, catalog);
      sums.messages_per_span += PerSpan(id, link.messages, catalog);
      if (IsLate(link.summoned) || (caller.requests < 1 && link.calls >= 1)) sums.workers.push_back(id);
    }
  }
  for (const auto& [to, link] : node(kNoService).callees) {
    if (IsLate(link.made)) callees_[to].has_strangers = true;
    if (IsLate(link.summoned)) callees_[to].workers.push_back(kNoService);
  }
  called_by_strangers_.clear();
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (callee(id).has_strangers) called_by_strangers_.push_back(id);
  }
}

CallGraph::Chain CallGraph::ChainOf(ServiceId from, ServiceId to, absl::FunctionRef<bool(const Link&)> counts,
                                    absl::FunctionRef<bool(ServiceId)> is_recorded) const {
  std::vector<ServiceId> reached = {from};
  absl::flat_hash_set<ServiceId> met = {from};
  for (size_t next = 0; next < reached.size(); ++next) {
    if (next == kMostReached) return Chain::kUnknown;
    for (const auto& [callee, link] : node(reached[next]).callees) {
      if (!counts(link)) continue;
      if (callee == to) return Chain::kMade;
      if (met.insert(callee).second) reached.push_back(callee);
    }
  }
  // Only the service's own hosts see all that comes from outside the catalog.
  std::ranges::replace(reached, kNoService, to);
  return std::ranges::all_of(reached, is_recorded) ? Chain::kNone : Chain::kUnknown;
}

}  // namespace ripplemap
