#include "questions/query/gaps.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/pods.h"
#include "engine/catalog/prefix.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

// A wider range of clients stands for a crowd, and says nothing of one address in it.
constexpr int kWidestRangeOfRelays = 8;

// Whether nothing on the map comes from it or goes to it, so that its process may never have been found.
ServiceSet FindUnseen(const Graph& graph) {
  ServiceSet unseen(graph.size());
  for (const ServiceId id : graph.services())
    unseen[id] = !graph.TakesRequests(id) && graph.Incoming(id).empty() && graph.Outgoing(id).empty();
  for (const Channel& channel : graph.unexplained()) {
    if (channel.from != kNoService) unseen[channel.from] = false;
  }
  return unseen;
}

std::vector<std::pair<ServiceId, std::string>> FindUnnamed(const Graph& graph) {
  std::vector<std::pair<ServiceId, std::string>> unnamed;
  for (const pb::Untested& entry : graph.map().untested()) {
    if (entry.unwatched() && !entry.service().empty())
      unnamed.emplace_back(graph.Find(entry.service()), entry.reason());
  }
  if (graph.map().silent_hosts().empty() && graph.map().unheard_hosts().empty()) return unnamed;
  for (const ServiceId id : graph.services()) {
    if (graph.entry(id).leased() && graph.HostsOf(id).empty() && !RunsInPods(graph.catalog(), id))
      unnamed.emplace_back(id, "no agent reports an instance of it, but a silent host may have one");
  }
  return unnamed;
}

void Add(ServiceId id, Interval calls_per_s, DoubtfulCalls& calls) {
  calls.try_emplace(id, Interval::Exactly(0)).first->second += calls_per_s;
}

}  // namespace

class Gaps::SuspectFinder {
 public:
  SuspectFinder(const Gaps& gaps, const Spread& spread, bool for_rule)
      : gaps_(gaps),
        graph_(gaps.graph_),
        spread_(spread),
        for_rule_(for_rule),
        named_(graph_.size()),
        passed_(gaps.calls_into_.size()) {}

  Suspects Find() && {
    const std::span<const double> lost = spread_.origins().shares;
    std::vector<ServiceId> failed;
    std::vector<ServiceId> hit;
    for (const ServiceId id : graph_.services()) {
      if (lost[id] > 0) failed.push_back(id);
      named_[id] = lost[id] == 1;
    }
    for (const ServiceId id : spread_.reached()) {
      named_[id] = spread_.MayWait(id);
      if (named_[id] && lost[id] == 0) hit.push_back(id);
    }
    unnamed_ = std::ranges::count_if(graph_.services(), [this](ServiceId id) { return !named_[id]; });
    for (const Channel* call : spread_.origins().calls) {
      if (call->from == kNoService) Trace(*call);
    }
    for (const ServiceId id : failed) TraceDoubtsInto(id);
    for (const Channel* call : graph_.MaybeInto(failed)) {
      if (!std::ranges::binary_search(spread_.origins().calls, call)) Trace(*call);
    }
    for (const ServiceId id : hit) TraceDoubtsInto(id);
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
    for (size_t i = 0; i < found_.services.size(); ++i) {
      const ServiceId id = found_.services[i];
      TraceDoubtsInto(id);
      for (const Call& step : graph_.StepsInto(id)) {
        if (!step.no_delay) Suspect(step.other, step.calls_per_s);
      }
    }
    return std::move(found_);
  }

 private:
  void Suspect(ServiceId id, Interval calls_per_s) {
    if (!for_rule_ && spread_.Reached(id)) Add(id, calls_per_s, found_.calls);
    if (named_[id]) return;
    found_.services.push_back(id);
    --unnamed_;
    named_[id] = true;
  }

  void TraceDoubtsInto(ServiceId id) {
    if (for_rule_ && unnamed_ == 0) return;
    for (const Channel* channel : graph_.UnexplainedInto(id)) {
      if (!channel->IsKnownCall()) Trace(*channel);
    }
    if (const auto found = gaps_.unresolved_into_.find(id); found != gaps_.unresolved_into_.end()) {
      for (const ServiceId caller : found->second) Suspect(caller, {});
    }
  }

  // Where Unix sockets aren't watched, a program's calls may be those of any service beside it that is hit.
  void DoubtNeighbours(const Channel& channel) {
    if (channel.host == kNoHost || !channel.clients.empty() || graph_.SeesUnixSockets(channel.host)) return;
    for (const ServiceId id : graph_.catalog().ServicesOn(channel.host)) {
      if (id != channel.to && spread_.MayWait(id)) Suspect(id, channel.rate.per_s());
    }
  }

  // Goes back from it through any number of relays.
  void Trace(const Channel& last) {
    for (absl::InlinedVector<const Channel*, 8> left = {&last}; !left.empty();) {
      const Channel& channel = *left.back();
      left.pop_back();
      if ((channel.doubt == pb::DIRECTION && !for_rule_) || gaps_.IsLeftOver(channel)) continue;
      for (const ServiceId id : gaps_.SendersOf(channel)) Suspect(id, channel.rate.per_s());
      DoubtNeighbours(channel);
      for (const Machine relay : gaps_.RelaysOf(channel)) {
        if (!passed_[relay]) std::ranges::copy(gaps_.calls_into_[relay], std::back_inserter(left));
        passed_[relay] = true;
      }
    }
  }

  const Gaps& gaps_;
  const Graph& graph_;
  const Spread& spread_;
  bool for_rule_;
  size_t unnamed_ = 0;
  ServiceSet named_;
  std::vector<bool> passed_;  // by machine
  Suspects found_;
};

Gaps::Gaps(const Graph& graph) : graph_(graph), unseen_(FindUnseen(graph)), unnamed_(FindUnnamed(graph)) {
  for (const Channel* call : graph.outside_calls()) {
    if (call->server_host == kNoHost) servers_.push_back(call->server);
  }
  std::sort(servers_.begin(), servers_.end());
  servers_.erase(std::unique(servers_.begin(), servers_.end()), servers_.end());
  calls_into_.resize(graph.catalog().host_count() + servers_.size());
  for (const Channel* call : graph.outside_calls()) calls_into_[ServerOf(*call)].push_back(call);
  for (const pb::Unresolved& ripple : graph.map().unresolved()) {
    if (const ServiceId from = graph.Find(ripple.from()); from != kNoService)
      unresolved_into_[graph.Find(ripple.to())].push_back(from);
  }
}

Gaps::Machine Gaps::ServerOf(const Channel& call) const {
  if (call.server_host != kNoHost) return call.server_host;
  return graph_.catalog().host_count() +
         (std::lower_bound(servers_.begin(), servers_.end(), call.server) - servers_.begin());
}

absl::InlinedVector<Gaps::Machine, 1> Gaps::RelaysOf(const Channel& channel) const {
  if (channel.from != kNoService) return {};
  if (channel.host != kNoHost) return {channel.host};
  const std::optional<Prefix> clients = Prefix::Parse(channel.traffic->client_address());
  if (!clients || clients->free_bits > kWidestRangeOfRelays) return {};
  absl::InlinedVector<Machine, 1> relays;
  for (auto server = std::lower_bound(servers_.begin(), servers_.end(), clients->first);
       server != servers_.end() && clients->Contains(*server); ++server)
    relays.push_back(graph_.catalog().host_count() + (server - servers_.begin()));
  return relays;
}

absl::InlinedVector<ServiceId, 4> Gaps::SendersOf(const Channel& channel) const {
  absl::InlinedVector<ServiceId, 4> senders = channel.clients;
  if (senders.empty() && channel.host != kNoHost) {
    std::ranges::copy_if(graph_.catalog().ServicesOn(channel.host), std::back_inserter(senders),
                         [this](ServiceId id) { return unseen_[id]; });
  }
  return senders;
}

bool Gaps::IsLeftOver(const Channel& channel) const {
  const pb::Unexplained& traffic = *channel.traffic;
  if (channel.from != kNoService || !channel.rate.stopped() || !traffic.owner().empty() ||
      traffic.transport() == "pooled")
    return false;
  return std::ranges::any_of(channel.clients, [&](ServiceId id) {
    return std::ranges::count(graph_.Callees(id), channel.to, &Call::other) > 0;
  });
}

Suspects Gaps::FindSuspects(const Spread& spread) const {
  return SuspectFinder(*this, spread, /*for_rule=*/false).Find();
}

std::vector<ServiceId> Gaps::FindWhoElseMayDepend(const Spread& spread) const {
  return SuspectFinder(*this, spread, /*for_rule=*/true).Find().services;
}

DoubtfulCalls Gaps::FindDoubtfulCalls(const Spread& spread) const {
  const auto is_sent = [&](const Channel& channel) {
    return std::ranges::any_of(SendersOf(channel), [&](ServiceId id) {
      return id != channel.to && (spread.origins().shares[id] > 0 || spread.MayWait(id));
    });
  };
  std::vector<Machine> left;
  absl::flat_hash_map<Machine, std::vector<Machine>> onward;
  for (const Channel* call : graph_.outside_calls()) {
    if (is_sent(*call)) left.push_back(ServerOf(*call));
    for (const Machine relay : RelaysOf(*call)) onward[relay].push_back(ServerOf(*call));
  }
  std::vector<bool> passed(calls_into_.size());
  while (!left.empty()) {
    const Machine relay = left.back();
    left.pop_back();
    if (!passed[relay]) std::ranges::copy(onward[relay], std::back_inserter(left));
    passed[relay] = true;
  }
  DoubtfulCalls calls;
  for (const ServiceId id : spread.reached()) {
    for (const Channel* channel : graph_.UnexplainedInto(id)) {
      if (channel->IsKnownCall() || channel->doubt == pb::DIRECTION || IsLeftOver(*channel)) continue;
      if (is_sent(*channel) ||
          std::ranges::any_of(RelaysOf(*channel), [&](Machine relay) -> bool { return passed[relay]; }))
        Add(id, channel->rate.per_s(), calls);
    }
  }
  return calls;
}

size_t Gaps::FindUnwatched(const Watch& watch, size_t limit,
                           google::protobuf::RepeatedPtrField<std::string>& reasons) const {
  size_t count = 0;
  const auto has_room = [&] { return count++ < limit; };
  if (graph_.map().has_unread_since() && has_room()) reasons.Add(kUnreadRecords);
  const Catalog& catalog = graph_.catalog();
  // A callee's own host records each client, and it doesn't matter whose it is.
  const bool callees_suffice = watch.from_anywhere && !watch.to_anywhere;
  for (const auto& [id, reason] : unnamed_) {
    if (((watch.callers[id] && !callees_suffice) || watch.callees[id]) && has_room())
      reasons.Add(fmt::format("Calls of {} may be missing: {}.", graph_.name(id), reason));
  }
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    const bool watched = !graph_.IsSilent(host) && !graph_.IsPartlyWatched(host);
    if (watched && graph_.SeesUnixSockets(host)) continue;
    const char* const state = graph_.IsSilent(host) ? "is silent" : "has ignored interfaces";
    const std::span<const ServiceId> here = catalog.ServicesOn(host);
    const auto caller = std::ranges::find_if(here, [&](ServiceId id) { return watch.callers[id]; });
    const auto callee = std::ranges::find_if(
        here, [&](ServiceId id) { return watch.callees[id] && (caller == here.end() || id != *caller); });
    const std::string& name = catalog.host(host).name();
    if (watched) {
      if (caller != here.end() && callee != here.end() && has_room()) {
        reasons.Add(fmt::format("Unix sockets are not watched on {}, where {} and {} both run.", name,
                                graph_.name(*caller), graph_.name(*callee)));
      } else if (caller == here.end() && watch.from_anywhere && callee != here.end() && has_room()) {
        reasons.Add(
            fmt::format("Not all calls within {} are watched, so a local caller of {} may be missing.", name,
                        graph_.name(*callee)));
      }
    } else if (caller != here.end() && (!callees_suffice || watch.callees[*caller])) {
      if (has_room())
        reasons.Add(
            fmt::format("{} {}, so calls from {} may be missing.", name, state, graph_.name(*caller)));
    } else if (watch.from_anywhere && (watch.to_anywhere || callee != here.end()) && has_room()) {
      reasons.Add(fmt::format("{} {}, so its traffic may be missing.", name, state));
    }
  }
  return count;
}

}  // namespace ripplemap::query
