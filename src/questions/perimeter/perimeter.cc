#include "questions/perimeter/perimeter.h"

#include <algorithm>
#include <utility>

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
  if (passage.addresses && passage.addresses->first != passage.addresses->last) return kPrefix;
  if (traffic.transport() == kOneWayUdp) return "one-way";
  if (traffic.transport() == kUnansweredUdp) return "unanswered";
  if (passage.from != kNoService) return "seen";
  if (IsUdp(traffic.transport())) return "udp";
  if (traffic.transport() == "pooled") return traffic.transport();
  return "unexplained";
}

// A record of datagrams to an address that the catalog lacks shows that they arrive only by a reply.
bool IsOnlySent(const query::Channel& channel) {
  const pb::Unexplained& traffic = *channel.traffic;
  if (!traffic.to().empty() || !IsUdp(traffic.transport())) return false;
  return traffic.transport() == kOneWayUdp || (channel.host != kNoHost && !traffic.answered());
}

// The agent that has found the address lists, as the service's clients, those whose datagrams do.
bool IsLeftToServer(const Graph& graph, const query::Channel& channel) {
  return IsOnlySent(channel) && graph.IsWatched(channel.to) &&
         std::ranges::any_of(graph.map().unlisted_listeners(), [&](const pb::UnlistedListener& found) {
           return found.udp() && found.address() == channel.traffic->server_address() &&
                  found.port() == channel.traffic->port();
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
      inside_(Select(graph, request_)),
      hosts_a_member_(graph.catalog().host_count()) {
  summary_.set_version(graph.map().version());
  for (const ServiceId id : graph.services()) {
    if (inside_[id]) AddMember(id);
  }
  const ReviewedList list = ReadReviewedList(graph, request_.reviewed);
  for (const Passage& passage : list.passages) AddReviewed(passage);
  for (const std::string& warning : list.warnings) summary_.add_warnings(warning);
  for (const query::Channel& channel : graph.unexplained()) AddUnexplained(channel);
  for (const pb::Unresolved& ripple : graph.map().unresolved()) AddUnresolved(ripple);
  AddUnlistedSources();
  AddUnheard();
  if (request_.egress) AddOtherMachines();
  AddNeighbours();
  // So that a list that is cut short loses first what the rules don't touch.
  std::ranges::stable_sort(unproven_, {},
                           [](const Doubt& doubt) { return std::pair(!doubt.cut, !doubt.inward); });

  query::Relevance relevance = query::Touching(graph, inside_);
  relevance.untested = query::Relevance().untested;
  *summary_.mutable_unknowns() = FindUnknowns(graph, relevance);
  summary_.mutable_unknowns()->add_notes(
      "A client with no edge and no recorded connection in the day before this version, such as a weekly "
      "job, is blocked unless the reviewed list has it.");
  AddUnlistedSockets();
  AddWarnings();
}

bool Perimeter::IsSealed(HostId id) const {
  return request_.egress && HostsAMember(id) &&
         std::ranges::all_of(graph_.catalog().ServicesOn(id), [this](ServiceId on) { return IsInside(on); });
}

AddressSet Perimeter::SourcesOf(HostId id) const {
  return AddressSetOf(graph_.catalog().ClientAddresses(id, kNoHost));
}

AddressSet Perimeter::SourcesOf(const Passage& passage) const {
  if (passage.host != kNoHost) return SourcesOf(passage.host);
  if (passage.from == kNoService) return passage.addresses ? AddressSet(*passage.addresses) : AddressSet();
  AddressSet sources;
  for (const HostId host : graph_.HostsOf(passage.from)) sources.Add(SourcesOf(host));
  return sources;
}

std::set<Address> Perimeter::GroupsOf(ServiceId id) const {
  std::set<Address> groups;
  for (const HostId host : graph_.HostsOf(id)) {
    for (const ServiceSocket& socket : graph_.catalog().InstanceSockets(id, host)) {
      const Address& address = socket.address;
      const bool may_broadcast = address.IsV4() && address.ToV4() % 4 == 3;
      if (socket.shared && socket.protocol != pb::Catalog::Listener::TCP &&
          (address.IsGroup() || may_broadcast))
        groups.insert(address);
    }
  }
  return groups;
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
  reviewed_lines_.insert(ToLine(graph_, passage));
  if (passage.addresses) reviewed_addresses_[passage.to].Add(*passage.addresses);
  const AddressSet sources = SourcesOf(passage);
  if (passage.to == kNoService) unlisted_sockets_[*passage.server].Add(sources);
  Open(passage);
  if (passage.from != kNoService || !request_.egress) return;
  // A line for a host or its address is one for each member there.
  for (auto& [id, member] : members_) {
    if (SourcesOf(Passage{.from = id}).Within(sources).empty()) continue;
    Allow(passage, member.servers);
    Allow(passage, servers_);
  }
}

void Perimeter::AddMember(ServiceId id) {
  summary_.add_services(graph_.name(id));
  for (const HostId host : graph_.HostsOf(id)) hosts_a_member_[host] = true;
  Member& member = members_[id];
  for (const Call& call : graph_.Callers(id)) {
    if (call.edge == nullptr || IsGone(call)) continue;
    member.clients.services.insert(call.other);
    if (inside_[call.other]) continue;
    crossing_.emplace_back("in", call.edge);
    summary_.set_edges_in(summary_.edges_in() + 1);
  }
  for (const Call& call : graph_.Callees(id)) {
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

void Perimeter::Open(const Passage& passage, std::span<const ServiceId> candidates, Clients Member::*list) {
  const bool moved = IsFromFormerHost(passage);
  if (passage.to != kNoService && inside_[passage.to]) {
    Clients& clients = members_[passage.to].*list;
    if (passage.from != kNoService) {
      clients.services.insert(passage.from);
      if (moved) clients.former_hosts.insert(passage.host);
    } else if (passage.host != kNoHost) {
      clients.hosts.insert(passage.host);
      clients.candidates.insert(candidates.begin(), candidates.end());
    } else {
      for (const AddressRange& prefix : passage.addresses->PrefixesWithout(host_addresses_))
        clients.outsiders.Add(prefix);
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

bool Perimeter::SeemsRefused(const Doubt& doubt) const {
  return doubt.Has(kUnansweredUdp) && !IsOutward(doubt.passage);
}

std::optional<Passage> Perimeter::ReviewedPart(const Passage& passage) const {
  if (reviewed_lines_.empty()) return std::nullopt;
  if (reviewed_lines_.contains(ToLine(graph_, passage))) return passage;
  const Passage of_host = {.host = passage.host, .to = passage.to, .server = passage.server};
  if (passage.host != kNoHost && reviewed_lines_.contains(ToLine(graph_, of_host))) return of_host;
  const auto addresses = reviewed_addresses_.find(passage.to);
  if (passage.to == kNoService || addresses == reviewed_addresses_.end()) return std::nullopt;
  const Passage& part = passage.host != kNoHost ? of_host : passage;
  const AddressSet sources = SourcesOf(part);
  return !sources.empty() && sources.Without(addresses->second).empty() ? std::optional(part) : std::nullopt;
}

void Perimeter::Settle(Doubt doubt, std::span<const ServiceId> candidates) {
  const bool complete = doubt.passage.complete();
  const std::optional<Passage> reviewed = complete ? ReviewedPart(doubt.passage) : std::nullopt;
  doubt.reviewed = reviewed.has_value();
  const bool needs_review = request_.strict || SeemsRefused(doubt);
  doubt.cut = (doubt.inward || request_.egress) && (!complete || (needs_review && !reviewed));
  if (complete && !doubt.cut) {
    Open(needs_review && reviewed ? *reviewed : doubt.passage, candidates,
         doubt.Has(kOneWayUdp) && !reviewed ? &Member::one_way : &Member::clients);
  } else if (complete && doubt.inward && !request_.strict && !GroupsOf(doubt.passage.to).empty()) {
    Open(doubt.passage, {}, &Member::to_groups);
    ++group_senders_;
  }
  unproven_.push_back(std::move(doubt));
}

void Perimeter::AddUnexplained(const query::Channel& channel) {
  if (graph_.IsRetired(channel.to)) return;
  const bool named = channel.from != kNoService && !graph_.IsRetired(channel.from);
  const bool outward = IsOutward({.from = named ? channel.from : kNoService, .host = channel.host});
  if (channel.to != kNoService && !inside_[channel.to] && !outward) return;
  const Passage passage = PassageOf(graph_, channel);
  const bool inward = passage.to != kNoService && inside_[passage.to];
  // Unconfirmed datagrams may be a stranger's. If they do arrive, the address that they come from is
  // admitted.
  if (!outward &&
      (!inward || channel.traffic->transport() == kUnconfirmedUdp || IsLeftToServer(graph_, channel)))
    return;
  if (inward && outward && named && !IsFromFormerHost(passage)) return Open(passage);

  const pb::Unexplained& traffic = *channel.traffic;
  const std::string_view cause = CauseOf(traffic, passage);
  // A prefix stands for clients outside the catalog, so it must not let in the catalog's hosts.
  if (cause == kPrefix && host_addresses_.empty()) {
    for (HostId host = 0; host < graph_.catalog().host_count(); ++host)
      std::ranges::copy(graph_.catalog().ClientAddresses(host, kNoHost), std::back_inserter(host_addresses_));
    std::ranges::sort(host_addresses_);
  }
  Settle({.passage = passage,
          .client = query::CallerOf(traffic),
          .server = query::ServerOf(traffic),
          .cause = cause,
          .traffic = &traffic,
          .inward = inward},
         channel.IsFromNoService() || graph_.IsRetired(channel.from) ? std::span<const ServiceId>()
                                                                     : channel.clients);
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
    explained[member->first].Add(AddressRange::Of(*address));
  }
  std::erase_if(unproven_, [&](const Doubt& doubt) {
    const auto found = explained.find(doubt.passage.to);
    return found != explained.end() && doubt.passage.addresses &&
           found->second.Covers(*doubt.passage.addresses);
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

// An address that no limited host has claimed may still be its container's: an agent has gaps, doesn't watch
// every kind of link, and keeps only the latest addresses. So a strict request spares only reviewed ones.
void Perimeter::AddOtherMachines() {
  const Catalog& catalog = graph_.catalog();
  AddressSet sealed;
  for (const pb::UnlistedSource& source : graph_.map().unlisted_sources()) {
    const std::optional<Address> address = Address::Parse(source.address());
    if (address && IsSealed(catalog.FindHost(source.host()))) sealed.Add(AddressRange::Of(*address));
  }
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    if (IsSealed(host)) sealed.Add(AddressSetOf(catalog.ClientAddresses(host, host)));
  }
  if (sealed.empty()) return;
  for (const auto& [id, addresses] : reviewed_addresses_) {
    if (id < catalog.service_count()) other_machines_[id] = addresses;
  }
  for (const query::Channel& channel : graph_.unexplained()) {
    if (channel.host != kNoHost || channel.to >= catalog.service_count() || !IsForbidden(channel.to))
      continue;
    const Passage passage = PassageOf(graph_, channel);
    if (!passage.addresses || IsUdp(channel.traffic->transport())) continue;
    const AddressSet others = AddressSet(*passage.addresses).Without(sealed);
    if (!request_.strict) other_machines_[channel.to].Add(others);
    if (!others.empty() && !ReviewedPart(passage)) maybe_forwarded_.push_back(passage);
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
  std::set<std::string> open, closed, one_way;
  for (const auto& [id, member] : members_) {
    for (const query::Channel* channel : graph_.MaybeInto(id)) {
      const Passage passage = PassageOf(graph_, *channel);
      const AddressSet sources = SourcesOf(passage).Within(AddressSet::FamilyOf(passage.server->address));
      const std::string& transport = channel->traffic->transport();
      const bool refused = transport == kUnansweredUdp ||
                           (IsOnlySent(*channel) && (request_.strict || graph_.IsWatched(id))) ||
                           (channel->to_possible_listener && request_.strict);
      if (!refused) unlisted_sockets_[*passage.server].Add(sources);
      const bool reviewed = passage.complete() && reviewed_lines_.contains(ToLine(graph_, passage));
      if (channel->to_possible_listener && passage.complete() && !reviewed)
        maybe_served_.emplace_back(passage, transport == kUnansweredUdp);
      const std::string server = query::ServerOf(*channel->traffic);
      ((refused && !reviewed) || sources.empty() ? closed : open).insert(server);
      if (transport == kOneWayUdp && !refused && !reviewed) one_way.insert(server);
    }
  }
  for (const std::string& server : open) {
    summary_.add_warnings(fmt::format(
        "NOT GUARDED: {} is called, but the catalog lacks that address, so its callers are not cut. If it "
        "leads inside, as a floating address does, add it to the service as a shared listener.",
        server));
  }
  for (const std::string& server : closed) {
    summary_.add_warnings(fmt::format(
        "UNLISTED: {} has callers {}whose datagrams are not known to arrive, or whose address is unknown. "
        "They "
        "are cut if it is the address of a host inside. If they are clients, review their addresses.",
        server, request_.strict ? "that are not reviewed, " : ""));
  }
  for (const std::string& server : one_way) {
    summary_.add_warnings(fmt::format(
        "IN DOUBT: at {}, the rules admit senders of one-way datagrams that are not known to have arrived.",
        server));
  }
}

void Perimeter::AddWarnings() {
  if (MayCutForwarded()) {
    summary_.add_warnings(
        fmt::format("MAY BE CUT: the records can't tell the limited hosts' containers from unlisted machines "
                    "behind their bridges, so nftables rules limit both. "
                    "The review list has a line for {} that such a machine may need.",
                    query::Count(maybe_forwarded_.size(), "recorded channel")));
  }
  const auto one_way = std::ranges::count_if(unproven_, [](const Doubt& doubt) {
    return doubt.Has(kOneWayUdp) && doubt.inward && !doubt.cut && !doubt.reviewed;
  });
  if (one_way > 0) {
    summary_.add_warnings(fmt::format(
        "IN DOUBT: the rules admit {} of one-way datagrams that are not known to have arrived, so a stranger "
        "whose datagrams are dropped "
        "today may be among them. Review them and use --strict, or run the agent on their servers.",
        query::Count(one_way, "channel")));
  }
  if (group_senders_ > 0) {
    summary_.add_warnings(fmt::format(
        "GROUPS ONLY: nftables rules admit {} of unanswered datagrams at a listed multicast or broadcast "
        "address, and at no other. Nothing shows whether those arrive. Review them and use --strict.",
        query::Count(group_senders_, "channel")));
  }
  const auto prefixes = std::ranges::count_if(
      unproven_, [](const Doubt& doubt) { return doubt.cause == kPrefix && !doubt.cut && !doubt.reviewed; });
  if (prefixes > 0) {
    summary_.add_warnings(fmt::format(
        "WIDER THAN SEEN: there were too many outside clients to list, so addresses that never called are "
        "admitted too, by {}. With --strict, only reviewed prefixes are admitted.",
        query::Count(prefixes, "rule")));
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
  const ServiceId id = Uncatalogued();
  if (id == kNoService) return;
  if (graph_.IsRetired(id)) throw Error("\"{}\" is retired, so it has no address to guard", graph_.name(id));
  throw Error("rules need the address and port of \"{}\", which the map's catalog lacks; pass --catalog FILE",
              graph_.name(id));
}

}  // namespace ripplemap::perimeter
