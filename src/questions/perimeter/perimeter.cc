#include "questions/perimeter/perimeter.h"

#include <algorithm>
#include <utility>

#include "questions/query/communities.h"
#include "questions/query/export.h"
#include "questions/query/names.h"
#include "questions/query/unknowns.h"

namespace ripplemap::perimeter {
namespace {

using query::Arc;
using query::Graph;
using query::Kind;

query::ServiceSet Select(const Graph& graph, const Request& request) {
  if (request.empty()) throw Error("name the services inside, or a label");
  query::ServiceSet inside(graph.size());
  for (const std::string& name : request.services) inside[graph.Require(name)] = true;
  const auto leaders = request.around.empty() ? std::vector<ServiceId>() : query::FindCommunities(graph);
  for (const std::string& name : request.around) {
    const ServiceId leader = leaders[graph.Require(name)];
    for (const ServiceId id : graph.services()) inside[id] = inside[id] || leaders[id] == leader;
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

}  // namespace

std::set<Address> AddressesOf(const Catalog& catalog, std::span<const HostId> hosts) {
  std::set<Address> addresses;
  for (const HostId host : hosts) {
    for (const std::string& text : catalog.host(host).addresses()) addresses.insert(*Address::Parse(text));
  }
  return addresses;
}

Perimeter::Perimeter(const Graph& graph, Request request)
    : graph_(graph),
      request_(std::move(request)),
      inside_(Select(graph, request_)),
      hosts_a_member_(graph.catalog().host_count()) {
  summary_.set_version(graph.map().version());
  for (const ServiceId id : graph.services()) {
    if (inside_[id]) AddEdges(id);
  }
  for (const query::Channel& channel : graph.unexplained()) AddUnexplained(channel);
  for (const pb::Unresolved& ripple : graph.map().unresolved()) AddUnresolved(ripple);
  for (const std::string& host : graph.map().unheard_hosts()) AddUnheard(host);
  AddNeighbours();
  // So that a list that is cut short loses first what the rules don't touch.
  std::ranges::stable_sort(unproven_, {},
                           [](const Doubt& doubt) { return std::pair(!doubt.blocked, !doubt.inward); });

  query::Relevance relevance = query::Touching(graph, inside_);
  relevance.untested = query::Relevance().untested;
  *summary_.mutable_unknowns() = FindUnknowns(graph, relevance);
  summary_.mutable_unknowns()->add_notes(
      "A client with no edge and no recorded connection in the day before this version, such as a weekly "
      "job, is blocked.");
}

void Perimeter::AddEdges(ServiceId id) {
  summary_.add_services(graph_.name(id));
  for (const HostId host : graph_.HostsOf(id)) hosts_a_member_[host] = true;
  Clients& clients = ingress_[id];
  for (const Arc& arc : graph_.Incoming(id)) {
    if (arc.kind != Kind::kCalls || inside_[arc.other]) continue;
    clients.services.insert(arc.other);
    crossing_.emplace_back("in", arc.edge);
    summary_.set_edges_in(summary_.edges_in() + 1);
  }
  for (const Arc& arc : graph_.Outgoing(id)) {
    if (arc.kind != Kind::kCalls) continue;
    if (inside_[arc.other]) {
      summary_.set_internal_edges(summary_.internal_edges() + 1);
    } else {
      callees_.insert(arc.other);
      crossing_.emplace_back("out", arc.edge);
      summary_.set_edges_out(summary_.edges_out() + 1);
    }
  }
}

void Perimeter::Admit(HostId host, Clients& clients) const {
  clients.hosts.insert(host);
  clients.addresses.merge(AddressesOf(graph_.catalog(), {&host, 1}));
}

bool Perimeter::AddDoubt(Doubt doubt) {
  doubt.blocked = request_.strict && !doubt.udp && (doubt.inward || request_.egress);
  unproven_.push_back(doubt);
  return !request_.strict && !doubt.udp;
}

pb::Perimeter::Doubt Perimeter::Describe(const Doubt& doubt) {
  pb::Perimeter::Doubt out;
  out.set_direction(doubt.inward ? "in" : "out");
  out.set_blocked(doubt.blocked);
  if (doubt.ripple != nullptr) {
    out.set_client(doubt.ripple->from());
    out.set_server(doubt.ripple->to());
    out.set_cause("unresolved");
    return out;
  }
  if (doubt.unheard_host != nullptr) {
    out.set_client(doubt.from_strangers ? "any client outside the catalog" : *doubt.unheard_host);
    out.set_server(doubt.from_strangers ? *doubt.unheard_host
                   : doubt.inward       ? "any service inside"
                                        : "any other server");
    out.set_cause("unheard");
    return out;
  }
  const pb::Unexplained& traffic = *doubt.traffic;
  out.set_client(query::ClientOf(traffic));
  out.set_server(query::ServerOf(traffic));
  out.set_cause(doubt.udp || traffic.transport() == "pooled" ? traffic.transport() : "unexplained");
  out.set_connections_per_s(traffic.connections_per_s());
  return out;
}

void Perimeter::AddUnresolved(const pb::Unresolved& ripple) {
  const ServiceId from = graph_.Find(ripple.from());
  const ServiceId to = graph_.Find(ripple.to());
  if (from == kNoService || to == kNoService || inside_[from] == inside_[to]) return;
  if (!AddDoubt({.ripple = &ripple, .inward = inside_[to]})) return;
  if (inside_[to]) {
    ingress_[to].services.insert(from);
  } else {
    callees_.insert(to);
  }
}

void Perimeter::AddUnexplained(const query::Channel& channel) {
  const auto hosts_a_member = [&](HostId host) { return host != kNoHost && hosts_a_member_[host]; };
  const ServiceId to = channel.to;
  if (to != kNoService && !inside_[to] && !hosts_a_member(channel.host)) return;
  const Catalog& catalog = graph_.catalog();
  const pb::Unexplained& traffic = *channel.traffic;
  const auto server = to == kNoService ? Address::Parse(traffic.server_address()) : std::nullopt;
  const bool udp = traffic.transport() == "udp";
  const bool inward =
      to != kNoService ? inside_[to] : udp && server && hosts_a_member(catalog.FindHost(*server));
  if (!inward && !hosts_a_member(channel.host)) return;

  if (!AddDoubt({.traffic = &traffic, .inward = inward, .udp = udp})) return;
  if (inward && channel.host != kNoHost) {
    Admit(channel.host, ingress_[to]);
  } else if (inward) {
    if (const auto client = Address::Parse(traffic.client_address())) ingress_[to].addresses.insert(*client);
  } else if (to != kNoService) {
    callees_.insert(to);
  } else if (server) {
    other_servers_.emplace(*server, traffic.port());
  }
}

void Perimeter::AddUnheard(const std::string& host_name) {
  const HostId host = graph_.catalog().FindHost(host_name);
  if (host == kNoHost) return;
  // Only the server's host records a client that the catalog lacks, so there is no address to admit.
  if (hosts_a_member_[host])
    unproven_.push_back(
        {.unheard_host = &host_name, .from_strangers = true, .inward = true, .blocked = true});
  // Egress rules are the same for all hosts, so they can't be opened for this one alone.
  if (request_.egress && hosts_a_member_[host])
    unproven_.push_back({.unheard_host = &host_name, .blocked = true});
  if (!AddDoubt({.unheard_host = &host_name, .inward = true})) return;
  for (auto& [id, clients] : ingress_) Admit(host, clients);
}

void Perimeter::AddNeighbours() {
  query::ServiceSet near(graph_.size());
  for (const auto& [id, clients] : ingress_) {
    for (const HostId host : graph_.HostsOf(id)) {
      for (const ServiceId other : graph_.catalog().ServicesOn(host)) near[other] = true;
    }
  }
  for (const ServiceId id : graph_.services()) {
    if (near[id] && !inside_[id]) summary_.add_neighbours(graph_.name(id));
  }
}

pb::Perimeter Perimeter::Answer(size_t limit) const {
  pb::Perimeter answer = summary_;
  for (size_t i = 0; i < std::min(limit, crossing_.size()); ++i) {
    pb::Perimeter::Crossing* crossing = answer.add_crossing();
    crossing->set_direction(crossing_[i].first);
    *crossing->mutable_edge() = *crossing_[i].second;
  }
  answer.set_unproven_count(unproven_.size());
  for (size_t i = 0; i < std::min(limit, unproven_.size()); ++i)
    *answer.add_unproven() = Describe(unproven_[i]);
  return answer;
}

void Perimeter::RequireCatalog() const {
  const auto require = [this](ServiceId id) {
    if (id < graph_.catalog().service_count()) return;
    throw Error(
        "rules need the address and port of \"{}\", which the map's catalog lacks; pass --catalog FILE",
        graph_.name(id));
  };
  for (const auto& [id, clients] : ingress_) {
    require(id);
    std::ranges::for_each(clients.services, require);
  }
  if (request_.egress) std::ranges::for_each(callees_, require);
}

std::vector<std::string> Perimeter::Preamble() const {
  std::vector<std::string> lines = {fmt::format("A perimeter around {}, from map version {}.",
                                                query::Count(ingress_.size(), "service"), summary_.version()),
                                    "It limits new TCP connections only."};
  lines.insert(lines.end(), summary_.unknowns().notes().begin(), summary_.unknowns().notes().end());
  for (const Doubt& unproven : unproven_) {
    if (!unproven.inward && !request_.egress) continue;
    const pb::Perimeter::Doubt doubt = Describe(unproven);
    lines.push_back(query::Printable(fmt::format("{} without proof ({}): {} -> {}",
                                                 doubt.blocked() ? "BLOCKED" : "Allowed", doubt.cause(),
                                                 doubt.client(), doubt.server())));
  }
  return lines;
}

}  // namespace ripplemap::perimeter
