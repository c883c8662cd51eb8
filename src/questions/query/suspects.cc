#include "questions/query/suspects.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/prefix.h"
#include "engine/catalog/transport.h"
#include "questions/query/unknowns.h"
#include "questions/source/in_pieces.h"

namespace ripplemap::query {
namespace {

// A wider range of clients stands for a crowd, and says nothing of one address in it.
constexpr int kWidestRangeOfRelays = 8;
constexpr size_t kChannelsAtOnce = 8192;
constexpr uint32_t kNoLink = UINT32_MAX;
// The table of seen calls gives a host's programs this name once it has too many.
constexpr std::string_view kOtherPrograms = "other programs";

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

// A server that waits for its only client delays nobody else's requests.
bool HasSeveralClients(const Graph& graph, ServiceId id) {
  size_t clients = graph.Callers(id).size();
  for (const Channel* channel : graph.UnexplainedInto(id)) {
    if ((clients += !channel->IsKnownCall()) > 1) break;
  }
  return clients > 1;
}

}  // namespace

void WarnOfUnshown(const Graph& graph, const Suspects& suspects, pb::Unknowns& unknowns) {
  if (suspects.unshown.empty()) return;
  const auto [client, server] = suspects.unshown[0];
  Warn(fmt::format("A server may wait for its client, as for a standby. On {}, such as {} -> {}, the records "
                   "neither show that nor rule it out.",
                   Count(suspects.unshown.size(), "call"), graph.name(client), graph.name(server)),
       unknowns);
}

template <typename Visit>
void SuspectPaths::ForEachAtEnd(const Link& link, bool waiting, const Visit& visit) const {
  if (waiting == link.back) {
    std::ranges::for_each(link.servers, visit);
    return;
  }
  if (link.channel != nullptr) std::ranges::for_each(SendersOf(*link.channel), visit);
  std::ranges::for_each(link.clients, visit);
}

// A breadth-first search from all that a spread has reached.
class SuspectPaths::Search {
 public:
  Search(const SuspectPaths& paths, const Spread& spread, bool for_rule)
      : paths_(paths),
        graph_(paths.graph_),
        spread_(spread),
        for_rule_(for_rule),
        named_(paths.next_.size()),
        followed_(paths.links_.size()) {}

  Suspects Run() && {
    const Origins& origins = spread_.origins();
    std::vector<ServiceId> failed;
    for (const ServiceId id : graph_.services()) {
      if (origins.shares[id] > 0) failed.push_back(id);
      named_[id] = origins.shares[id] == 1 || spread_.MayWait(id);
    }
    for (const Channel* call : origins.calls) {
      if (call->from == kNoService) FollowFromOrigin(*call);
    }
    for (const HostId host : origins.hosts) Reach(paths_.UnknownClientOn(host), 0);
    for (const ServiceId id : failed) FollowLinksFrom(id);
    if (spread_.towards_callers()) {
      for (const Channel* call : graph_.MaybeInto(failed)) {
        if (!std::ranges::binary_search(origins.calls, call)) FollowFromOrigin(*call);
      }
    }
    for (const ServiceId id : spread_.reached()) {
      if (spread_.MayWait(id)) FollowLinksFrom(id);
    }
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
    for (size_t i = 0; i < queue_.size(); ++i) {
      const Party party = queue_[i];
      FollowLinksFrom(party);
      if (party >= graph_.size()) continue;
      found_.services.push_back(party);
      for (const Call& step : spread_.StepsOn(party)) {
        if (!spread_.StopsAt(step)) Reach(step.other, step.calls_range.high);
      }
    }
    return std::move(found_);
  }

 private:
  void Reach(Party party, double calls_per_s) {
    if (!for_rule_ && party < graph_.size() && spread_.Reached(party)) found_.calls[party] += calls_per_s;
    if (!named_[party]) queue_.push_back(party);
    named_[party] = true;
  }

  void FollowFromOrigin(const Channel& call) {
    if (const uint32_t place = paths_.link_of_[paths_.PlaceOf(call)]; place != kNoLink) Follow(place);
  }

  void FollowLinksFrom(Party party) {
    RequestScope::Check();
    for (const uint32_t place : paths_.next_[party]) Follow(place);
  }

  void Follow(uint32_t place) {
    if (followed_[place]) return;
    followed_[place] = true;
    const Link& link = paths_.links_[place];
    const Channel* channel = link.channel;
    if (!for_rule_ && channel != nullptr && channel->doubt == pb::DIRECTION) return;
    if (!for_rule_ && link.unshown) return NoteUnshown(link);
    // The spread has it as a step.
    if (!link.back && channel != nullptr && channel->from != kNoService &&
        std::ranges::binary_search(spread_.origins().calls, channel))
      return;
    const double per_s = channel == nullptr || link.back ? Interval::kEndless : channel->rate.range().high;
    paths_.ForEachAtEnd(link, spread_.towards_callers(), [&](Party party) { Reach(party, per_s); });
    if (channel != nullptr && !link.back && spread_.towards_callers()) DoubtNeighbours(*channel);
  }

  void NoteUnshown(const Link& link) {
    if (link.servers.empty() || link.servers[0] >= graph_.size()) return;
    const ServiceId server = link.servers[0];
    paths_.ForEachAtEnd(link, /*waiting=*/false, [&](Party client) {
      if (client < graph_.size() && named_[client] != named_[server])
        found_.unshown.emplace_back(client, server);
    });
  }

  // Where Unix sockets aren't watched, a program's calls may be those of any service beside it that is hit.
  void DoubtNeighbours(const Channel& channel) {
    if (channel.host == kNoHost || !channel.clients.empty() || graph_.SeesUnixSockets(channel.host)) return;
    for (const ServiceId id : graph_.catalog().ServicesOn(channel.host)) {
      if (id != channel.to && spread_.MayWait(id)) Reach(id, channel.rate.range().high);
    }
  }

  const SuspectPaths& paths_;
  const Graph& graph_;
  const Spread& spread_;
  bool for_rule_;
  std::vector<bool> named_;     // by party
  std::vector<bool> followed_;  // by link
  std::vector<Party> queue_;
  Suspects found_;
};

SuspectPaths::SuspectPaths(const Graph& graph, Towards towards)
    : graph_(graph),
      first_channel_(graph.unexplained().data()),
      towards_(towards),
      unseen_(FindUnseen(graph)),
      link_of_(graph.unexplained().size(), kNoLink) {
  for (const Channel* call : graph.outside_calls()) {
    if (call->server_host == kNoHost) outside_.push_back(call->server);
  }
  std::sort(outside_.begin(), outside_.end());
  outside_.erase(std::unique(outside_.begin(), outside_.end()), outside_.end());
  const Machine machines = graph.catalog().host_count() + outside_.size();
  next_.resize(UnknownServerOn(machines));
  for (Machine machine = 0; machine < machines; ++machine)
    AddLink({.clients = {UnknownServerOn(machine)}, .servers = {UnknownClientOn(machine)}});
  for (const pb::UnlistedServer& server : graph.map().unlisted_servers())
    servers_[{graph.catalog().FindHost(server.host()), server.port(), server.udp(), server.path()}].push_back(
        &server);
  const std::span<const Channel> channels = graph.unexplained();
  std::vector<Facts> facts(channels.size());
  ForEachInPieces(facts.size(), kChannelsAtOnce, [&](size_t i) {
    const Channel& channel = channels[i];
    facts[i] = {channel.traffic->lead(), channel.traffic->transport() == kUnix,
                !(channel.to != kNoService && channel.IsKnownCall()) && !IsLeftOver(channel)};
  });
  links_.reserve(links_.size() + 2 * std::ranges::count(facts, true, &Facts::is_link));
  for (size_t i = 0; i < facts.size(); ++i) {
    if (facts[i].is_link)
      link_of_[i] = AddLink({&channels[i], ClientsOf(channels[i]), ServersOf(channels[i])});
  }
  for (const pb::Unresolved& ripple : graph.map().unresolved()) {
    if (!ripple.from().empty() && !ripple.to().empty())
      AddLink({.clients = {graph.Find(ripple.from())}, .servers = {graph.Find(ripple.to())}});
  }
  AddWaysBack(facts);
}

const SuspectPaths& SuspectPaths::Of(const Graph& graph, Towards towards) {
  struct ToCallers : SuspectPaths {
    explicit ToCallers(const Graph& graph) : SuspectPaths(graph, Towards::kCallers) {}
  };
  struct ToCallees : SuspectPaths {
    explicit ToCallees(const Graph& graph) : SuspectPaths(graph, Towards::kCallees) {}
  };
  if (towards == Towards::kCallers) return graph.Derived<ToCallers>();
  return graph.Derived<ToCallees>();
}

uint32_t SuspectPaths::AddLink(Link link) {
  const auto place = static_cast<uint32_t>(links_.size());
  ForEachAtEnd(links_.emplace_back(std::move(link)), towards_ == Towards::kCallees,
               [&](Party party) { next_[party].push_back(place); });
  return place;
}

// A server's agent times nothing on a Unix socket, so a client there may wait unseen.
std::vector<pb::Serving> SuspectPaths::FindServing(std::span<const Facts> facts) const {
  std::vector<pb::Serving> serving(graph_.size());
  for (const auto& [name, shown] : graph_.map().serving()) {
    if (const ServiceId id = graph_.Find(name); id != kNoService) serving[id] = shown;
  }
  for (const Channel& channel : graph_.unexplained()) {
    if (facts[PlaceOf(channel)].over_unix && channel.to != kNoService && serving[channel.to] == pb::ALONE)
      serving[channel.to] = pb::SERVING_UNKNOWN;
  }
  return serving;
}

// A way back is open unless its client is shown to lead at a server that isn't seen to relay, or its server
// is shown to answer alone. It makes suspects if its client is led, and the server isn't seen to keep nobody
// waiting. A wait that is passed on counts as the one that it serves, as when a worker polls through a proxy.
void SuspectPaths::AddWaysBack(std::span<const Facts> facts) {
  const std::vector<pb::Serving> serving = FindServing(facts);
  // The waits of these may be for requests of their own, whose times are unknown.
  absl::flat_hash_set<Party> serve_untimed;
  for (const Channel& channel : graph_.unexplained()) {
    if (const Facts& its = facts[PlaceOf(channel)]; its.lead == pb::UNTIMED && its.over_unix)
      serve_untimed.insert(channel.to);
  }
  std::vector<Link> led;
  absl::flat_hash_map<Party, std::vector<Link>> passed_on;  // by client
  const auto add = [&](pb::Lead lead, Link link) {
    const bool is_service = link.servers.size() == 1 && link.servers[0] < graph_.size();
    const pb::Serving shown = is_service ? serving[link.servers[0]] : pb::SERVING_UNKNOWN;
    link.back = true;
    link.unshown = shown == pb::ALONE || shown == pb::RELAYS;
    ForEachAtEnd(link, /*waiting=*/false,
                 [&](Party client) { link.unshown |= serve_untimed.contains(client); });
    if (lead == pb::SERVER_LEADS) return led.push_back(std::move(link));
    if (lead == pb::PASSED_ON || lead == pb::UNSHOWN)
      ForEachAtEnd(link, /*waiting=*/false, [&](Party client) { passed_on[client].push_back(link); });
    const bool client_leads = lead == pb::CLIENT_LEADS || lead == pb::PASSED_ON;
    if (shown == pb::ALONE || (shown == pb::SERVING_UNKNOWN && client_leads)) return;
    if (is_service ? !HasSeveralClients(graph_, link.servers[0]) : lead == pb::UNTIMED) return;
    link.unshown = true;
    AddLink(std::move(link));
  };
  for (const pb::Edge& edge : graph_.map().edges()) {
    if (edge.kind() != "calls") continue;
    if (const ServiceId to = graph_.Find(edge.to());
        edge.lead() != pb::CLIENT_LEADS || serving[to] > pb::ALONE)
      add(edge.lead(), {.clients = {graph_.Find(edge.from())}, .servers = {to}});
  }
  for (const Channel& channel : graph_.unexplained()) {
    const pb::Lead lead = facts[PlaceOf(channel)].lead;
    if (lead != pb::CLIENT_LEADS || (channel.to != kNoService && serving[channel.to] > pb::ALONE))
      add(lead, {&channel, ClientsOf(channel), ServersOf(channel)});
  }
  // Those that make suspects come first, so that a wait that is passed on takes the surest.
  for (const bool unshown : {false, true}) {
    for (size_t i = 0; i < led.size(); ++i) {
      if (led[i].unshown != unshown) continue;
      for (const Party server : Parties(led[i].servers)) {
        auto more = passed_on.extract(server);
        for (Link& way : more ? std::span(more.mapped()) : std::span<Link>()) {
          way.unshown |= unshown;
          led.push_back(std::move(way));
        }
      }
      AddLink(led[i]);
    }
  }
}

SuspectPaths::Party SuspectPaths::ProgramOn(HostId host, std::string_view name) {
  const auto [entry, added] = programs_.try_emplace({host, name}, next_.size());
  const Party program = entry->second;
  if (!added) return program;
  next_.emplace_back();
  AddLink({.clients = {UnknownServerOn(host)}, .servers = {program}});
  AddLink({.clients = {program}, .servers = {UnknownClientOn(host)}});
  return program;
}

// Programs may pass calls to each other unseen where Unix sockets aren't watched.
SuspectPaths::Parties SuspectPaths::ClientsOf(const Channel& channel) {
  if (channel.from != kNoService) return {};
  if (const std::string& name = channel.traffic->owner(); channel.host != kNoHost) {
    const bool known = !name.empty() && name != kOtherPrograms && graph_.SeesUnixSockets(channel.host);
    return {known ? ProgramOn(channel.host, name) : UnknownClientOn(channel.host)};
  }
  const std::optional<Prefix> clients = Prefix::Parse(channel.traffic->client_address());
  if (!clients || clients->free_bits > kWidestRangeOfRelays) return {};
  Parties relays;
  for (auto server = std::lower_bound(outside_.begin(), outside_.end(), clients->first);
       server != outside_.end() && clients->Contains(*server); ++server)
    relays.push_back(UnknownClientOn(graph_.catalog().host_count() + (server - outside_.begin())));
  return relays;
}

SuspectPaths::Parties SuspectPaths::ServersOf(const Channel& channel) {
  const pb::Unexplained& traffic = *channel.traffic;
  if (channel.to != kNoService) return {channel.to};
  if (!traffic.client_address().empty() || channel.doubt == pb::DIRECTION || traffic.expected()) return {};
  const HostId host = channel.server_host;
  if (host == kNoHost) {
    const auto server = std::lower_bound(outside_.begin(), outside_.end(), channel.server);
    if (server == outside_.end() || *server != channel.server) return {};
    return {UnknownServerOn(graph_.catalog().host_count() + (server - outside_.begin()))};
  }
  const std::string_view path = traffic.transport() == kUnix ? traffic.server_address() : std::string_view();
  const auto found = servers_.find({host, traffic.port(), IsUdp(traffic.transport()), path});
  if (found == servers_.end()) return {UnknownServerOn(host)};
  Parties parties;
  for (const pb::UnlistedServer* server : found->second) {
    for (const std::string& name : server->services()) {
      if (const ServiceId id = graph_.Find(name); id != kNoService && id != channel.from)
        parties.push_back(id);
    }
    if (!server->services().empty()) continue;
    const bool known = !server->owner().empty() && server->owner() != kOtherPrograms;
    parties.push_back(known ? ProgramOn(host, server->owner()) : UnknownServerOn(host));
  }
  return parties;
}

absl::InlinedVector<ServiceId, 4> SuspectPaths::SendersOf(const Channel& channel) const {
  absl::InlinedVector<ServiceId, 4> senders = channel.clients;
  if (senders.empty() && channel.host != kNoHost) {
    std::ranges::copy_if(graph_.catalog().ServicesOn(channel.host), std::back_inserter(senders),
                         [this](ServiceId id) { return unseen_[id]; });
  }
  return senders;
}

// An agent can miss the owner of a few connections, as while it starts, and their entry stays for a day. Once
// they have ended, a known caller on that host accounts for them.
bool SuspectPaths::IsLeftOver(const Channel& channel) const {
  const pb::Unexplained& traffic = *channel.traffic;
  if (channel.from != kNoService || !channel.rate.stopped() || !traffic.owner().empty() ||
      traffic.transport() == "pooled")
    return false;
  return std::ranges::any_of(channel.clients, [&](ServiceId id) {
    return std::ranges::count(graph_.Callees(id), channel.to, &Call::other) > 0;
  });
}

Suspects SuspectPaths::Find(const Spread& spread) const {
  return Search(*this, spread, /*for_rule=*/false).Run();
}

std::vector<ServiceId> SuspectPaths::FindForRule(const Spread& spread) const {
  return Search(*this, spread, /*for_rule=*/true).Run().services;
}

std::vector<const Channel*> SuspectPaths::CallsBehind(const Channel& last,
                                                      absl::flat_hash_set<uint32_t>& passed) const {
  std::vector<const Channel*> calls;
  const uint32_t first = link_of_[PlaceOf(last)];
  if (first == kNoLink) return calls;
  for (absl::InlinedVector<uint32_t, 8> left = {first}; !left.empty();) {
    const Link& link = links_[left.back()];
    left.pop_back();
    if (link.channel != nullptr && link.channel != &last && !link.back) calls.push_back(link.channel);
    for (const Party relay : link.back ? link.servers : link.clients) {
      if (relay >= graph_.size() && passed.insert(relay).second)
        left.insert(left.end(), next_[relay].begin(), next_[relay].end());
    }
  }
  return calls;
}

}  // namespace ripplemap::query
