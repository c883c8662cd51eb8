#include "questions/query/seen_calls.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "questions/query/unknowns.h"
#include "questions/source/map_summary.h"

namespace ripplemap::query {
namespace {

bool IsProved(const Graph& graph, ServiceId from, ServiceId to) {
  return from != kNoService && std::ranges::any_of(graph.Callees(from), [to](const Call& call) {
           return call.other == to && call.edge != nullptr;
         });
}

// All entries of a pair have the same. It reads nothing but the index.
uint64_t EndsOf(const Channel& channel) {
  return uint64_t{channel.from != kNoService ? channel.from : channel.host} << 32 | channel.to;
}

// Whether the address or the path means another server on each host, as a loopback or a bridge's does.
bool IsLocalName(const Graph& graph, const Channel& channel) {
  return channel.server_host != kNoHost && channel.server_host == channel.host &&
         (channel.server.IsLoopback() || graph.catalog().FindHost(channel.server) != channel.host);
}

using Filter = std::function<bool(const Channel&)>;

// A cluster's versions share their catalog and their unchanged entries. A pair can then be new only if one of
// its entries is.
Filter MayBeNew(const Graph& graph, const Graph& other) {
  if (&graph.catalog().listed() != &other.catalog().listed()) return [](const Channel&) { return true; };
  absl::flat_hash_set<const pb::Unexplained*> shared;
  shared.reserve(other.unexplained().size());
  for (const Channel& channel : other.unexplained()) shared.insert(channel.traffic);
  absl::flat_hash_set<uint64_t> ends;
  for (const Channel& channel : graph.unexplained()) {
    if (!shared.contains(channel.traffic)) ends.insert(EndsOf(channel));
  }
  // Only the catalog's services have the same IDs in both.
  return [ends = std::move(ends), listed = graph.catalog().service_count()](const Channel& channel) {
    const auto is_unlisted = [&](ServiceId id) { return id != kNoService && id >= listed; };
    return is_unlisted(channel.from) || is_unlisted(channel.to) || ends.contains(EndsOf(channel));
  };
}

std::vector<SeenCall> Gather(const Graph& graph, const Filter& wanted,
                             const absl::flat_hash_set<CallPair>& left_out) {
  std::vector<SeenCall> calls;
  absl::flat_hash_map<std::pair<CallPair, HostId>, size_t> places;
  for (const Channel& channel : graph.unexplained()) {
    if (!wanted(channel) || IsProved(graph, channel.from, channel.to)) continue;
    const CallPair pair = PairOf(graph, channel);
    if (left_out.contains(pair)) continue;
    const auto [place, added] =
        places.try_emplace({pair, IsLocalName(graph, channel) ? channel.host : kNoHost}, calls.size());
    SeenCall& call = added ? calls.emplace_back(SeenCall{&channel}) : calls[place->second];
    if (channel.doubt < call.channel->doubt) call = {&channel};
    if (channel.doubt == call.channel->doubt) call.calls_per_s += RateOf(*channel.traffic);
  }
  return calls;
}

}  // namespace

CallPair PairOf(const Graph& graph, const Channel& channel) {
  const pb::Unexplained& traffic = *channel.traffic;
  CallPair pair;
  auto& [from, owner, client, to, address, port] = pair;
  if (channel.from != kNoService) {
    from = graph.name(channel.from);
  } else {
    owner = traffic.owner();
    client = traffic.host().empty() ? traffic.client_address() : traffic.host();
  }
  if (channel.to != kNoService) {
    to = graph.name(channel.to);
  } else {
    address = traffic.server_address();
    port = traffic.port();
  }
  return pair;
}

std::string SeenCall::Caller(const Graph& graph) const {
  if (channel->from != kNoService) return graph.name(channel->from);
  const pb::Unexplained& traffic = *channel->traffic;
  if (!traffic.owner().empty()) return CallerOf(traffic);
  return (traffic.host().empty() ? "address " : "host ") + ClientOf(traffic);
}

std::string SeenCall::Server(const Graph& graph) const {
  if (channel->to != kNoService) return graph.name(channel->to);
  const std::string socket = ServerOf(*channel->traffic);
  return IsLocalName(graph, *channel) ? fmt::format("{} on {}", socket, channel->traffic->host()) : socket;
}

std::vector<SeenCall> SeenCallsOf(const Graph& graph) {
  return Gather(graph, [](const Channel&) { return true; }, {});
}

std::vector<SeenCall> SeenCallsOnlyIn(const Graph& graph, const Graph& other) {
  const Filter may_be_new = MayBeNew(graph, other);
  std::vector<ServiceId> renamed(graph.size(), kNoService);
  for (const ServiceId id : graph.services()) renamed[id] = other.Find(graph.name(id));
  const auto there = [&](ServiceId id) { return id == kNoService ? id : renamed[id]; };
  // Most pairs are of two services, whose IDs are far quicker to compare than their texts.
  const auto joins_services = [](const Channel& channel) {
    return channel.from != kNoService && channel.to != kNoService;
  };
  absl::flat_hash_set<std::pair<ServiceId, ServiceId>> known_services;
  absl::flat_hash_set<CallPair> known;
  for (const Channel& channel : other.unexplained()) {
    if (!may_be_new(channel)) continue;
    if (joins_services(channel)) known_services.emplace(channel.from, channel.to);
    if (!joins_services(channel)) known.insert(PairOf(other, channel));
  }
  const auto wanted = [&](const Channel& channel) {
    return may_be_new(channel) && !(joins_services(channel) && known_services.contains(std::pair(
                                                                   there(channel.from), there(channel.to))));
  };
  std::vector<SeenCall> calls = Gather(graph, wanted, known);
  std::erase_if(calls, [&](const SeenCall& call) {
    return IsProved(other, there(call.channel->from), there(call.channel->to));
  });
  return calls;
}

}  // namespace ripplemap::query
