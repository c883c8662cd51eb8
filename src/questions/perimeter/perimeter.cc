#include "questions/perimeter/perimeter.h"

#include <algorithm>
#include <regex>
#include <utility>

#include "engine/catalog/instances.h"
#include "engine/catalog/pods.h"
#include "engine/catalog/transport.h"
#include "questions/query/communities.h"
#include "questions/query/names.h"
#include "questions/query/unknowns.h"

namespace ripplemap::perimeter {
namespace {

using query::Call;
using query::Graph;

// From this format on, a map lists the clients that only their server's host recorded.
constexpr uint32_t kServersListClientsFormat = 2;

void CheckLinks(const Request& request) {
  static const std::regex kLink(R"([-\w.]{1,15}|[-\w.]{1,14}\*)");
  for (const std::string& link : request.container_links) {
    if (!std::regex_match(link, kLink))
      throw Error("{:?} is neither the name of an interface, nor the start of one and a *", link);
    if (!request.egress) throw Error("container links matter only if egress is limited");
  }
}

query::ServiceSet Select(const Graph& graph, const Request& request) {
  if (request.empty()) throw Error("name the services inside, or a label");
  query::ServiceSet inside(graph.size());
  for (const std::string& name : request.services) inside[graph.Require(name)] = true;
  const auto leaders = request.around.empty() ? std::vector<ServiceId>() : query::FindCommunities(graph);
  for (const std::string& name : request.around) {
    const ServiceId leader = leaders[graph.Require(name)];
    for (const ServiceId id : graph.services())
      inside[id] = inside[id] || (leaders[id] == leader && !graph.IsRetired(id));
  }
  for (const std::string& label : request.labels) {
    bool found = false;
    for (const ServiceId id : graph.services()) {
      for (const auto& [key, value] : graph.entry(id).labels()) {
        if (key + "=" + value == label) inside[id] = found = true;
      }
    }
    if (!found) throw query::UnknownName("label", label, NamesOf(graph, query::NameType::kLabel));
  }
  return inside;
}

// What a retired service's program still calls is its host's traffic.
Passage PassageOf(const Graph& graph, const query::Channel& channel) {
  const pb::Unexplained& traffic = *channel.traffic;
  Passage passage = {.from = graph.IsRetired(channel.from) ? kNoService : channel.from,
                     .host = channel.host,
                     .to = channel.to};
  // Maps of format 1 give "::" for all the clients beyond their limit, and all maps for such servers.
  if (traffic.client_address() != "::") passage.addresses = AddressRange::Parse(traffic.client_address());
  const std::optional<Address> server = channel.to == kNoService && traffic.server_address() != "::"
                                            ? Address::Parse(traffic.server_address())
                                            : std::nullopt;
  if (server) passage.server = {*server, static_cast<uint16_t>(traffic.port()), IsUdp(traffic.transport())};
  return passage;
}

std::string_view CauseOf(const pb::Unexplained& traffic, const Passage& passage) {
  if (!passage.complete()) return "unlisted";
  if (passage.IsOfPrefix()) return "prefix";
  if (passage.from != kNoService) return "seen";
  if (IsUdp(traffic.transport())) return "udp";
  if (traffic.transport() == "pooled") return traffic.transport();
  return "unexplained";
}

// A record of datagrams to an address that the catalog lacks shows that they arrive only by a reply.
bool IsOnlySent(const query::Channel& channel) {
  const pb::Unexplained& traffic = *channel.traffic;
  if (!traffic.to().empty() || !IsUdp(traffic.transport())) return false;
  return channel.doubt == pb::ONE_WAY || (channel.host != kNoHost && !traffic.answered());
}

// The agent that has found the address lists, as the service's clients, those whose datagrams do.
bool IsLeftToServer(const Graph& graph, const query::Channel& channel) {
  return IsOnlySent(channel) && graph.IsWatched(channel.to) &&
         std::ranges::any_of(graph.map().unlisted_listeners(), [&](const pb::UnlistedListener& found) {
           return found.udp() && found.address() == channel.traffic->server_address() &&
                  found.port() == channel.traffic->port();
         });
}

Unproven UnprovenOf(const query::Channel& channel, const Passage& passage, bool inward) {
  const pb::Doubt doubt =
      channel.doubt == pb::CONFIRMED && inward && IsOnlySent(channel) ? pb::ONE_WAY : channel.doubt;
  const bool in_doubt = doubt != pb::CONFIRMED && passage.complete();
  return {.passage = passage,
          .client = query::CallerOf(*channel.traffic),
          .server = query::ServerOf(*channel.traffic),
          .cause = in_doubt ? ReasonOf(doubt) : CauseOf(*channel.traffic, passage),
          .traffic = channel.traffic,
          .inward = inward,
          .in_doubt = in_doubt};
}

// The passage's addresses, less those that a narrower line denies.
AddressSet Undenied(const Passage& passage, const std::vector<Passage>& denied) {
  AddressSet addresses(*passage.addresses);
  if (!passage.IsOfPrefix()) return addresses;
  for (const Passage& line : denied) {
    if (line.to != passage.to || !line.addresses) continue;
    const AddressSet hole(*line.addresses);
    if (!hole.Covers(*passage.addresses)) addresses = addresses.Without(hole);
  }
  return addresses;
}

// Whether a program that is no service answers at that port of the host. Calls from before a program was
// adopted stay listed for a day, so only those that go on count.
bool IsOfUnlistedProgram(const Graph& graph, HostId host, const ServiceSocket& socket) {
  return std::ranges::any_of(graph.unexplained(), [&](const query::Channel& channel) {
    const pb::Unexplained& call = *channel.traffic;
    return channel.server_host == host && channel.doubt == pb::CONFIRMED && call.port() == socket.port &&
           (call.connections_per_s() > 0 || call.requests_per_s() > 0 || call.open_connections() > 0 ||
            call.few_calls().count() > 0);
  });
}

void Allow(const Passage& passage, Servers& servers) {
  if (passage.to != kNoService) servers.services.insert(passage.to);
  if (passage.server) servers.others.insert(*passage.server);
}

}  // namespace

Perimeter::Perimeter(const Graph& graph, Request request)
    : graph_(graph),
      request_(std::move(request)),
      clusters_(graph.catalog()),
      inside_(Select(graph, request_)),
      list_(ReadReviewedList(graph, request_.reviewed)),
      allowed_(graph, list_.allowed),
      denied_(graph, list_.denied),
      hosts_a_member_(graph.catalog().host_count()) {
  request_.doubts.Check();
  CheckRiskWords(request_.accepted);
  CheckLinks(request_);
  summary_.set_version(graph.map().version());
  LeaveOutUnguardable();
  for (const ServiceId id : graph.services()) {
    if (inside_[id]) AddMember(id);
  }
  AddRenamings();
  AddHosts();
  for (const Passage& passage : list_.allowed) AddReviewed(passage);
  for (const std::string& warning : list_.warnings) summary_.add_warnings(warning);
  // Whether a caller's pod matters depends on which pods are admitted by name.
  for (const bool named : {true, false}) {
    for (const query::Channel& channel : graph.unexplained()) {
      if (named == (!request_.pods || channel.from != kNoService)) AddChannel(channel);
    }
  }
  for (const pb::Unresolved& ripple : graph.map().unresolved()) AddUnresolved(ripple);
  AddDeclared();
  if (!request_.pods) AddUnlistedSockets();
  AddUnlistedSources();
  ApplyDenials();
  AddUnheard();
  AddNeighbours();
  // So that a list that is cut short loses first what the rules don't touch.
  std::ranges::stable_sort(
      unproven_, {}, [](const Unproven& one) { return std::tuple(!one.cut, !one.undecided, !one.inward); });

  query::Relevance relevance = query::Touching(graph, inside_);
  relevance.untested = query::Relevance().untested;
  *summary_.mutable_unknowns() = FindUnknowns(graph, relevance);
  query::Warn(
      "A client that has not called for a day, such as a weekly job, is blocked unless it is declared or "
      "reviewed.",
      *summary_.mutable_unknowns());
  AddWarnings();
}

// Nearly every host has daemons that were adopted only because they listen. The limits cut nothing of theirs.
bool Perimeter::IsSealed(HostId id) const {
  const auto is_idle = [this](ServiceId on) {
    return graph_.entry(on).leased() && !RunsInPods(graph_.catalog(), on) && graph_.StepsFrom(on).empty() &&
           graph_.StepsInto(on).empty() && graph_.UnexplainedInto(on).empty();
  };
  return request_.egress && HostsAMember(id) &&
         std::ranges::all_of(graph_.catalog().ServicesOn(id),
                             [&](ServiceId on) { return IsInside(on) || is_idle(on); });
}

// Calls to a port that the service lacks, such as one for metrics, make no clients. A guard would cut them.
std::set<ServiceSocket> Perimeter::ContainerSocketsOf(ServiceId id, HostId host) const {
  std::set<ServiceSocket> sockets = ContainerSockets(graph_.catalog(), id, host);
  std::erase_if(sockets, [&](const ServiceSocket& socket) {
    return std::ranges::any_of(graph_.outside_calls(), [&](const query::Channel* call) {
      return call->traffic->port() == socket.port && call->doubt == pb::CONFIRMED &&
             Address::Parse(call->traffic->server_address()) == socket.address;
    });
  });
  return sockets;
}

AddressSet Perimeter::AdmittedTo(ServiceId id) const {
  const Clients& clients = members_.at(id).clients;
  AddressSet admitted = clients.outsiders;
  std::set<HostId> callers = clients.hosts;
  callers.insert(clients.former_hosts.begin(), clients.former_hosts.end());
  for (const ServiceId caller : clients.services) {
    const std::span<const HostId> its_hosts = graph_.HostsOf(caller);
    if (!IsInside(caller)) callers.insert(its_hosts.begin(), its_hosts.end());
    if (clusters_.OfService(caller) != nullptr) admitted.Add(SourcesOfService(caller));
  }
  for (const HostId host : callers) admitted.Add(SourcesOf(graph_, {.host = host}));
  for (const auto& unlisted : clients.unlisted) admitted.Add(unlisted.second);
  return clients.denied.empty() ? admitted : admitted.Without(clients.denied);
}

AddressSet Perimeter::OtherAddressesOf(HostId id) const {
  const Catalog& catalog = graph_.catalog();
  AddressSet others = AddressSetOf(catalog.ClientAddresses(id, id));
  if (const auto found = unlisted_sources_.find(id); found != unlisted_sources_.end())
    others.Add(found->second);
  return others.Without(AddressSetOf(catalog.OwnAddresses(id)));
}

bool Perimeter::IsFromFormerHost(const Passage& passage) const {
  return passage.from != kNoService && passage.host != kNoHost &&
         std::ranges::count(graph_.HostsOf(passage.from), passage.host) == 0;
}

bool Perimeter::IsGone(const Call& call) {
  if (!graph_.IsRetired(call.other)) return false;
  summary_.add_warnings(fmt::format("RETIRED: {} has left the catalog, so the edge {} -> {} opens nothing.",
                                    graph_.name(call.other), call.edge->from(), call.edge->to()));
  return true;
}

void Perimeter::AddReviewed(const Passage& passage) {
  const AddressSet sources = SourcesOf(graph_, passage);
  if (passage.to == kNoService) unlisted_sockets_[*passage.server].Add(sources);
  Open(passage);
  if (passage.from != kNoService || !request_.egress) return;
  // A line for a host or its address is one for each member there.
  for (auto& [id, member] : members_) {
    if (SourcesOf(graph_, {.from = id}).Within(sources).empty()) continue;
    Allow(passage, member.servers);
    Allow(passage, servers_);
  }
}

void Perimeter::AddStopped(ServiceId id, HostId host, const std::set<ServiceSocket>& sockets) {
  stopped_.try_emplace(host);
  for (const ServiceSocket& socket : sockets) {
    if (!IsOfUnlistedProgram(graph_, host, socket)) stopped_[host].try_emplace(socket, id);
  }
}

void Perimeter::AddMember(ServiceId id) {
  summary_.add_services(graph_.name(id));
  for (const HostId host : graph_.HostsOf(id)) {
    hosts_a_member_[host] = true;
    for (const ServiceSocket& socket : graph_.catalog().InstanceSockets(id, host)) {
      if (socket.shared) shared_sockets_.emplace(id, socket);
    }
  }
  for (const auto& [host, sockets] : StoppedInstances(graph_.catalog(), id)) AddStopped(id, host, sockets);
  Member& member = members_[id];
  for (const Call& call : graph_.Callers(id)) {
    if (call.edge == nullptr && !inside_[call.other]) summary_.set_seen_in(summary_.seen_in() + 1);
    if (call.edge == nullptr || IsGone(call)) continue;
    member.clients.services.insert(call.other);
    if (inside_[call.other]) continue;
    crossing_.emplace_back("in", call.edge);
    summary_.set_edges_in(summary_.edges_in() + 1);
  }
  for (const Call& call : graph_.Callees(id)) {
    if (call.edge == nullptr && inside_[call.other]) summary_.set_seen_inside(summary_.seen_inside() + 1);
    if (call.edge == nullptr && !inside_[call.other]) summary_.set_seen_out(summary_.seen_out() + 1);
    if (call.edge == nullptr || IsGone(call)) continue;
    member.servers.services.insert(call.other);
    servers_.services.insert(call.other);
    if (inside_[call.other]) {
      summary_.set_internal_edges(summary_.internal_edges() + 1);
    } else {
      crossing_.emplace_back("out", call.edge);
      summary_.set_edges_out(summary_.edges_out() + 1);
    }
  }
}

void Perimeter::AddHosts() {
  const Catalog& catalog = graph_.catalog();
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    if (!HostsAMember(host)) continue;
    hosts_.push_back(host);
    summary_.add_hosts(catalog.host(host).name());
    inside_addresses_.Add(AddressSetOf(catalog.ClientAddresses(host, host)));
  }
  for (const pb::UnlistedSource& source : graph_.map().unlisted_sources()) {
    const HostId host = catalog.FindHost(source.host());
    const std::optional<Address> address = Address::Parse(source.address());
    if (host != kNoHost && address && catalog.IsUnlistedSource(*address, host))
      unlisted_sources_[host].Add(AddressRange::Of(*address));
  }
}

void Perimeter::Open(const Passage& passage, std::span<const ServiceId> candidates) {
  const bool moved = IsFromFormerHost(passage);
  if (passage.to != kNoService && inside_[passage.to]) {
    Clients& clients = members_[passage.to].clients;
    if (passage.from != kNoService) {
      clients.services.insert(passage.from);
      if (moved) clients.former_hosts.insert(passage.host);
    } else if (passage.host != kNoHost) {
      clients.hosts.insert(passage.host);
      clients.candidates.insert(candidates.begin(), candidates.end());
    } else {
      for (const AddressRange& range : Undenied(passage, list_.denied).Ranges()) {
        for (const AddressRange& prefix : range.PrefixesWithout(host_addresses_))
          clients.outsiders.Add(prefix);
      }
    }
  }
  if (passage.from != kNoService) candidates = {&passage.from, 1};
  for (const ServiceId caller : candidates) {
    if (inside_[caller]) Allow(passage, members_[caller].servers);
  }
  if (IsOutward(passage)) Allow(passage, servers_);
}

bool Perimeter::IsOutward(const Passage& passage) const {
  if (passage.from == kNoService) return HostsAMember(passage.host);
  return inside_[passage.from] || (IsFromFormerHost(passage) && HostsAMember(passage.host));
}

bool Perimeter::Settle(Unproven traffic, std::span<const ServiceId> candidates) {
  const std::optional<Passage> reviewed = allowed_.PartOf(traffic.passage);
  traffic.reviewed = reviewed.has_value();
  const auto server = members_.find(traffic.passage.to);
  const bool by_narrower_line = reviewed && traffic.passage.addresses && server != members_.end() &&
                                server->second.clients.outsiders.Covers(*traffic.passage.addresses);
  const Decision decision = denied_.PartOf(traffic.passage) && !by_narrower_line ? Decision::kDeny
                            : reviewed                                           ? Decision::kAllow
                            : traffic.in_doubt ? request_.doubts.For(traffic.cause)
                                               : Decision::kNone;
  const bool needs_review = request_.strict || traffic.in_doubt;
  const bool complete = traffic.passage.complete();
  traffic.cut = (traffic.inward || request_.egress) &&
                (!complete || decision == Decision::kDeny || (needs_review && decision == Decision::kNone));
  traffic.undecided = traffic.cut && traffic.in_doubt && decision == Decision::kNone && !request_.strict;
  const bool opened = complete && !traffic.cut;
  // A host's line is for its own addresses. Only a decision in bulk admits all the pods that may have called.
  const bool in_bulk = !reviewed && decision == Decision::kAllow;
  if (traffic.pod_unknown && !in_bulk) candidates = {};
  if (opened) Open(needs_review && reviewed ? *reviewed : traffic.passage, candidates);
  unproven_.push_back(std::move(traffic));
  return opened;
}

void Perimeter::AddChannel(const query::Channel& channel) {
  if (graph_.IsRetired(channel.to) || channel.traffic->transport() == "unix") return;
  const bool named = channel.from != kNoService && !graph_.IsRetired(channel.from);
  const bool outward = IsOutward({.from = named ? channel.from : kNoService, .host = channel.host});
  if (channel.to != kNoService && !inside_[channel.to] && !outward) return;
  const Passage passage = PassageOf(graph_, channel);
  const bool inward = passage.to != kNoService && inside_[passage.to];
  if (!outward && (!inward || IsLeftToServer(graph_, channel))) return;
  // The server's kernel has settled these. If they come through a gateway, its address is the client.
  if (channel.doubt == pb::UNDELIVERED && !outward) {
    if (passage.complete() && !allowed_.PartOf(passage) && !denied_.PartOf(passage))
      undelivered_.push_back(passage);
    return;
  }
  if (inward && outward && named && !IsFromFormerHost(passage) && channel.doubt == pb::CONFIRMED)
    return Open(passage);

  Unproven traffic = UnprovenOf(channel, passage, inward);
  std::span<const ServiceId> candidates = channel.clients;
  if (channel.IsFromNoService() || graph_.IsRetired(channel.from)) candidates = {};
  traffic.pod_unknown = passage.complete() && IsPodUnknown(channel, passage);
  if (traffic.pod_unknown) {
    // A named program may be any pod's sidecar. What has no owner, from the server's node, is taken for a
    // probe.
    if (candidates.empty() && passage.host != kNoHost) candidates = graph_.catalog().ServicesOn(passage.host);
    const bool probe = inward && channel.traffic->owner().empty() &&
                       std::ranges::count(graph_.HostsOf(passage.to), passage.host) > 0;
    if (!traffic.in_doubt) traffic.cause = kPodUnknown;
    traffic.in_doubt |= !probe;
  }
  // A prefix stands for clients outside the catalog, so it must not let in the catalog's hosts.
  if (passage.IsOfPrefix() && host_addresses_.empty()) {
    for (HostId host = 0; host < graph_.catalog().host_count(); ++host)
      std::ranges::copy(graph_.catalog().ClientAddresses(host, kNoHost), std::back_inserter(host_addresses_));
    std::ranges::sort(host_addresses_);
  }
  Settle(std::move(traffic), candidates);
}

void Perimeter::AddUnresolved(const pb::Unresolved& ripple) {
  const Passage passage = {.from = graph_.Find(ripple.from()), .to = graph_.Find(ripple.to())};
  if (!passage.complete() || inside_[passage.from] == inside_[passage.to]) return;
  if (graph_.IsRetired(passage.from) || graph_.IsRetired(passage.to)) return;
  Settle({.passage = passage,
          .client = ripple.from(),
          .server = ripple.to(),
          .cause = "unresolved",
          .inward = inside_[passage.to]});
}

// A call that only the catalog tells of is treated as a seen one. It may be too rare for the records to have
// it.
void Perimeter::AddDeclared() {
  for (const ServiceId to : graph_.services()) {
    for (const Call& step : graph_.StepsInto(to).subspan(graph_.Callers(to).size())) {
      const Passage passage = {.from = step.other, .to = to};
      if (step.declared == nullptr || graph_.IsRetired(passage.from) || graph_.IsRetired(to)) continue;
      if (inside_[passage.from] && inside_[to]) Open(passage);
      if (inside_[passage.from] == inside_[to]) continue;
      Settle({.passage = passage,
              .client = graph_.name(passage.from),
              .server = graph_.name(to),
              .cause = "declared",
              .inward = inside_[to]});
    }
  }
}

// The server takes such an address for an outsider's.
void Perimeter::AddUnlistedSources() {
  std::map<ServiceId, AddressSet> explained;
  for (const pb::UnlistedSource& source : graph_.map().unlisted_sources()) {
    const auto member = members_.find(graph_.Find(source.to()));
    const HostId host = graph_.catalog().FindHost(source.host());
    const std::optional<Address> address = Address::Parse(source.address());
    if (member == members_.end() || host == kNoHost || !address ||
        !graph_.catalog().IsUnlistedSource(*address, host))
      continue;
    Clients& clients = member->second.clients;
    const auto admitted = [&](ServiceId id) { return clients.services.contains(id); };
    if (!HostsAMember(host) && !clients.hosts.contains(host) && !clients.former_hosts.contains(host) &&
        std::ranges::none_of(graph_.catalog().ServicesOn(host), admitted))
      continue;
    clients.unlisted[host].Add(AddressRange::Of(*address));
    if (!denied_.PartOf({.addresses = AddressRange::Of(*address), .to = member->first}))
      explained[member->first].Add(AddressRange::Of(*address));
  }
  std::erase_if(unproven_, [&](const Unproven& traffic) {
    const auto found = explained.find(traffic.passage.to);
    return found != explained.end() && traffic.passage.addresses &&
           found->second.Covers(*traffic.passage.addresses);
  });
}

// Where neither end sent records, a real client can't be told from one that was always kept out.
void Perimeter::AddUnheard() {
  const auto warn = [this](std::string client, std::string server, bool inward, HostId host) {
    unproven_.push_back({.passage = {.host = host},
                         .client = std::move(client),
                         .server = std::move(server),
                         .cause = kUnheard,
                         .inward = inward,
                         .cut = true});
  };
  bool clients_unknown = graph_.map().format() < kServersListClientsFormat;
  for (const std::string& name : graph_.map().unheard_hosts()) {
    const HostId host = graph_.catalog().FindHost(name);
    if (!HostsAMember(host)) continue;
    clients_unknown = true;
    warn("any client outside the catalog", name, /*inward=*/true, kNoHost);
    if (request_.egress) warn(name, "any other server", /*inward=*/false, host);
  }
  if (!clients_unknown) return;
  for (const std::string& name : graph_.map().unheard_hosts()) {
    const HostId host = graph_.catalog().FindHost(name);
    if (!HostsAMember(host)) warn(name, "any service inside", /*inward=*/true, host);
  }
}

void Perimeter::AddNeighbours() {
  query::ServiceSet near(graph_.size());
  for (const auto& [id, member] : members_) {
    for (const HostId host : graph_.HostsOf(id)) {
      for (const ServiceId other : graph_.catalog().ServicesOn(host)) near[other] = true;
    }
  }
  for (const ServiceId id : graph_.services()) {
    if (near[id] && !inside_[id]) summary_.add_neighbours(graph_.name(id));
  }
}

void Perimeter::AddUnlistedSockets() {
  std::map<const query::Channel*, bool>
      channels;  // each with whether agents watch all that may be its server
  for (const auto& member : members_) {
    for (const query::Channel* channel : graph_.MaybeInto(member.first))
      channels.try_emplace(channel, true).first->second &= graph_.IsWatched(member.first);
  }
  std::set<std::string> open, closed;
  for (const auto& [channel, watched] : channels) {
    const Passage passage = PassageOf(graph_, *channel);
    const AddressSet sources =
        SourcesOf(graph_, passage).Within(AddressSet::FamilyOf(passage.server->address));
    Unproven traffic = UnprovenOf(*channel, passage, /*inward=*/true);
    bool admitted = false;
    if (sources.empty() || (watched && IsOnlySent(*channel))) {
      admitted = !sources.empty() && allowed_.PartOf(passage);
    } else if (traffic.in_doubt) {
      admitted = Settle(std::move(traffic));
    } else {
      const bool needs_review = channel->to_possible_listener && request_.strict;
      admitted = !denied_.PartOf(passage) && (!needs_review || allowed_.PartOf(passage));
      if (channel->to_possible_listener) maybe_served_.push_back(passage);
    }
    if (admitted) unlisted_sockets_[*passage.server].Add(sources.Without(denied_.AddressesFor(passage)));
    (admitted ? open : closed).insert(query::ServerOf(*channel->traffic));
  }
  for (const std::string& server : open) {
    risks_.insert(
        {Risk::kUnlisted,
         fmt::format("NOT GUARDED: {} is called, but the catalog lacks that address, so its callers are not "
                     "cut. If it "
                     "leads inside, as a floating address does, add it to the service as a shared listener.",
                     server)});
  }
  for (const std::string& server : closed) {
    summary_.add_warnings(fmt::format(
        "UNLISTED: {} has callers {}whose datagrams are not known to arrive, or whose address is unknown. "
        "They are cut if it is the address of a host inside. If they are clients, review their addresses.",
        server, request_.strict ? "that are not reviewed, " : ""));
  }
}

ServiceId Perimeter::Uncatalogued() const {
  ServiceId highest = 0;
  const auto note = [&](const std::set<ServiceId>& ids) {
    highest = std::max(highest, ids.empty() ? 0 : *ids.rbegin());
  };
  for (const auto& [id, member] : members_) {
    highest = std::max(highest, id);
    note(member.clients.services);
  }
  if (request_.egress) note(servers_.services);
  return highest < graph_.catalog().service_count() ? kNoService : highest;
}

void Perimeter::RequireCatalog() const {
  if (members_.empty() && has_left_out_) {
    throw Error("{} of these services runs in Kubernetes pods with a network of their own; use the format {}",
                request_.pods ? "none" : "each", request_.pods ? "nftables" : "kubernetes");
  }
  const ServiceId id = Uncatalogued();
  if (id == kNoService) return;
  if (graph_.IsRetired(id)) throw Error("\"{}\" is retired, so it has no address to guard", graph_.name(id));
  throw Error("rules need the address and port of \"{}\", which the map's catalog lacks; pass --catalog FILE",
              graph_.name(id));
}

}  // namespace ripplemap::perimeter
