#include "questions/query/outside.h"

#include <algorithm>
#include <map>
#include <set>

#include "engine/catalog/prefix.h"
#include "plumbing/base/endpoint.h"
#include "questions/source/map_summary.h"

namespace ripplemap::query {
namespace {

constexpr uint32_t kAnyPort = 0;

class OperatorsNames {
 public:
  explicit OperatorsNames(const pb::Catalog& catalog) {
    for (const pb::Catalog::Outside& entry : catalog.outside()) {
      for (const std::string& text : entry.addresses()) {
        const std::optional<Prefix> prefix = Prefix::Parse(text);
        if (!prefix) continue;
        free_bits_.insert(prefix->free_bits);
        if (entry.ports().empty()) names_[{*prefix, kAnyPort}] = &entry.name();
        for (const uint32_t port : entry.ports()) names_[{*prefix, port}] = &entry.name();
      }
    }
  }

  const std::string* Find(const Address& address, uint32_t port) const {
    for (const int free_bits : free_bits_) {
      const Prefix prefix = Prefix::Around(address, free_bits);
      for (const uint32_t listed : {port, kAnyPort}) {
        const auto found = names_.find({prefix, listed});
        if (found != names_.end() && prefix.Contains(address)) return found->second;
      }
    }
    return nullptr;
  }

 private:
  std::set<int> free_bits_;
  std::map<std::pair<Prefix, uint32_t>, const std::string*> names_;
};

absl::flat_hash_map<Address, std::string> LookUp(std::span<const Channel* const> calls,
                                                 const ReverseLookup& lookup) {
  absl::flat_hash_map<Address, std::string> names;
  if (!lookup) return names;
  std::vector<Address> addresses;
  for (const Channel* call : calls) {
    if (names.try_emplace(call->server).second) addresses.push_back(call->server);
  }
  std::vector<std::string> found = lookup(addresses);
  for (size_t i = 0; i < found.size(); ++i) names[addresses[i]] = std::move(found[i]);
  return names;
}

// A provider's machines differ in the first label of their names.
std::string DomainOf(const std::string& name) {
  return std::ranges::count(name, '.') < 2 ? name : "*" + name.substr(name.find('.'));
}

// Each name once, with the highest sum first.
class Ranking {
 public:
  void Add(const std::string& name, double rate) { rates_[name] += rate; }
  size_t size() const { return rates_.size(); }

  void List(size_t limit, google::protobuf::RepeatedPtrField<std::string>& names) const {
    std::vector<std::pair<double, std::string_view>> ranked;
    for (const auto& [name, rate] : rates_) ranked.emplace_back(-rate, name);
    std::ranges::sort(ranked);
    for (size_t i = 0; i < std::min(limit, ranked.size()); ++i) names.Add(std::string(ranked[i].second));
  }

 private:
  absl::flat_hash_map<std::string, double> rates_;
};

pb::OutsideServers::Group DescribeGroup(std::span<const NamedCall* const> calls, size_t limit) {
  pb::OutsideServers::Group group;
  group.set_name(calls.front()->group);
  group.set_named_by(std::string(calls.front()->named_by));
  Ranking servers, dns_names, services, others;
  for (const NamedCall* call : calls) {
    const pb::Unexplained& traffic = *call->channel->traffic;
    const double rate = RateOf(traffic);
    group.set_calls_per_s(group.calls_per_s() + rate);
    servers.Add(Endpoint{traffic.server_address(), static_cast<uint16_t>(traffic.port())}.ToString(), rate);
    if (!call->dns_name.empty()) dns_names.Add(call->dns_name, rate);
    if (traffic.from().empty()) {
      others.Add(CallerOf(traffic), rate);
    } else {
      services.Add(traffic.from(), rate);
    }
  }
  servers.List(limit, *group.mutable_servers());
  dns_names.List(limit, *group.mutable_dns_names());
  services.List(limit, *group.mutable_callers());
  others.List(limit, *group.mutable_other_clients());
  group.set_server_count(servers.size());
  group.set_caller_count(services.size());
  group.set_other_client_count(others.size());
  return group;
}

}  // namespace

std::vector<NamedCall> NameServers(const Graph& graph, std::span<const Channel* const> calls,
                                   const ReverseLookup& lookup) {
  const OperatorsNames listed(graph.map().catalog());
  const absl::flat_hash_map<Address, std::string> dns_names = LookUp(calls, lookup);
  std::vector<NamedCall> named;
  for (const Channel* call : calls) {
    const std::string dns_name = lookup ? dns_names.at(call->server) : "";
    if (const std::string* name = listed.Find(call->server, call->traffic->port())) {
      named.push_back({call, *name, "catalog", dns_name});
    } else if (!dns_name.empty()) {
      named.push_back({call, DomainOf(dns_name), "dns", dns_name});
    } else {
      named.push_back({call, call->traffic->server_address(), "address"});
    }
  }
  return named;
}

std::vector<const Channel*> CallsTo(std::span<const NamedCall> calls, const std::string& name) {
  const std::optional<Endpoint> socket = Prefix::Parse(name) ? std::nullopt : Endpoint::Parse(name);
  const std::optional<Prefix> prefix = Prefix::Parse(socket ? socket->host : name);
  std::vector<const Channel*> found;
  for (const NamedCall& call : calls) {
    const bool by_address = prefix && prefix->Contains(call.channel->server) &&
                            (!socket || socket->port == call.channel->traffic->port());
    if (by_address || call.group == name || (!name.empty() && call.dns_name == name))
      found.push_back(call.channel);
  }
  return found;
}

pb::OutsideServers ListOutsideServers(const Graph& graph, const ReverseLookup& lookup, size_t limit) {
  const std::vector<NamedCall> calls = NameServers(graph, graph.outside_calls(), lookup);
  struct Members {
    double calls_per_s = 0;
    std::vector<const NamedCall*> calls;
  };
  std::vector<Members> groups;
  absl::flat_hash_map<std::string_view, size_t> places;
  for (const NamedCall& call : calls) {
    const auto [place, added] = places.try_emplace(call.group, groups.size());
    Members& members = added ? groups.emplace_back() : groups[place->second];
    members.calls_per_s += RateOf(*call.channel->traffic);
    members.calls.push_back(&call);
  }
  std::ranges::stable_sort(groups, std::greater<>(), &Members::calls_per_s);
  pb::OutsideServers answer;
  answer.set_version(graph.map().version());
  answer.set_group_count(groups.size());
  groups.resize(std::min(limit, groups.size()));
  for (const Members& members : groups) *answer.add_groups() = DescribeGroup(members.calls, limit);
  const auto none = [](const auto&) { return false; };
  *answer.mutable_unknowns() = FindUnknowns(graph, {none, none, none});
  answer.mutable_unknowns()->add_notes(
      "Outside servers are never delayed, so these calls are seen, and no wait for them can be proved.");
  return answer;
}

}  // namespace ripplemap::query
