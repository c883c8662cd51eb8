#include "questions/query/outside.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <libpsl.h>

#include <algorithm>
#include <map>
#include <set>

#include "engine/catalog/ambiguous_prefix.h"
#include "plumbing/base/endpoint.h"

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

using DnsNames = absl::flat_hash_map<Address, std::optional<std::string>>;

DnsNames LookUp(std::span<const Channel* const> calls, const ReverseLookup& lookup) {
  DnsNames names;
  if (!lookup) return names;
  std::vector<Address> addresses;
  for (const Channel* call : calls) {
    if (call->server_host == kNoHost && names.try_emplace(call->server).second)
      addresses.push_back(call->server);
  }
  std::vector<std::optional<std::string>> found = lookup(addresses);
  for (size_t i = 0; i < found.size(); ++i) names[addresses[i]] = std::move(found[i]);
  return names;
}

// A provider's machines differ in the first label of their names. Under a public suffix, so do providers.
std::string DomainOf(const std::string& name) {
  if (std::ranges::count(name, '.') < 2) return name;
  const std::string parent = name.substr(name.find('.') + 1);
  // The list's private part has the domains of clouds' machines, which are each one provider's.
  return psl_is_public_suffix2(psl_builtin(), parent.c_str(), PSL_TYPE_ICANN) != 0 ? name : "*." + parent;
}

std::string PlaceOf(const Graph& graph, const Channel& call) {
  const pb::Unexplained& traffic = *call.traffic;
  if (call.server_host == kNoHost) return traffic.server_address();
  return fmt::format("{}:{}", graph.catalog().host(call.server_host).name(),
                     traffic.port() == 0 ? traffic.server_address() : std::to_string(traffic.port()));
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
  CallRate total;
  Ranking servers, dns_names, services, others;
  for (const NamedCall* call : calls) {
    const pb::Unexplained& traffic = *call->channel->traffic;
    const double rate = call->channel->rate.per_s().low;
    total += call->channel->rate;
    servers.Add(Endpoint{traffic.server_address(), static_cast<uint16_t>(traffic.port())}.ToString(), rate);
    if (!call->dns_name.empty()) dns_names.Add(call->dns_name, rate);
    if (traffic.from().empty()) {
      others.Add(CallerOf(traffic), rate);
    } else {
      services.Add(traffic.from(), rate);
    }
  }
  group.set_calls_per_s(total.per_s().point().value_or(0));
  *group.mutable_calls_range() = Stored(total.range());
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
  const DnsNames dns_names = LookUp(calls, lookup);
  std::vector<NamedCall> named;
  for (const Channel* call : calls) {
    const auto asked = dns_names.find(call->server);
    const std::string dns_name = asked == dns_names.end() ? "" : asked->second.value_or("");
    if (const std::string* name = listed.Find(call->server, call->traffic->port())) {
      named.push_back({call, *name, "catalog", dns_name});
    } else if (!dns_name.empty()) {
      named.push_back({call, DomainOf(dns_name), "dns", dns_name});
    } else {
      named.push_back({call, PlaceOf(graph, *call), "address"});
    }
    named.back().lookup_unfinished = asked != dns_names.end() && !asked->second;
  }
  return named;
}

std::vector<const Channel*> CallsTo(std::span<const NamedCall> calls, const std::string& name) {
  RefuseAmbiguousPrefix(name);
  const std::optional<Endpoint> socket = Prefix::Parse(name) ? std::nullopt : Endpoint::Parse(name);
  const std::optional<Prefix> prefix = Prefix::Parse(socket ? socket->host : name);
  const std::string in_dns = absl::AsciiStrToLower(name);
  std::vector<const Channel*> found;
  for (const NamedCall& call : calls) {
    const bool by_address = prefix && prefix->Contains(call.channel->server) &&
                            (!socket || socket->port == call.channel->traffic->port());
    const bool by_dns = name.starts_with("*.") ? call.dns_name.ends_with(std::string_view(in_dns).substr(1))
                                               : !name.empty() && call.dns_name == in_dns;
    if (by_address || by_dns || call.group == name) found.push_back(call.channel);
  }
  return found;
}

size_t CountUnfinished(std::span<const NamedCall> calls) {
  absl::flat_hash_set<Address> addresses;
  for (const NamedCall& call : calls) {
    if (call.lookup_unfinished) addresses.insert(call.channel->server);
  }
  return addresses.size();
}

void WarnOfLookups(size_t unfinished, pb::Unknowns& unknowns) {
  if (unfinished == 0) return;
  Warn(fmt::format("{} did not finish, so a domain may have more servers and callers.",
                   Count(unfinished, "reverse DNS lookup")),
       unknowns);
}

pb::OutsideServers ListOutsideServers(const Graph& graph, const ReverseLookup& lookup, size_t limit) {
  const std::vector<NamedCall> calls = NameServers(graph, graph.outside_calls(), lookup);
  struct Members {
    CallRate rate;
    std::vector<const NamedCall*> calls;
  };
  std::vector<Members> groups;
  absl::flat_hash_map<std::string_view, size_t> places;
  for (const NamedCall& call : calls) {
    const auto [place, added] = places.try_emplace(call.group, groups.size());
    Members& members = added ? groups.emplace_back() : groups[place->second];
    members.rate += call.channel->rate;
    members.calls.push_back(&call);
  }
  std::ranges::stable_sort(groups, std::greater<>(),
                           [](const Members& members) { return members.rate.per_s().low; });
  pb::OutsideServers answer;
  answer.set_version(graph.map().version());
  answer.set_group_count(groups.size());
  groups.resize(std::min(limit, groups.size()));
  for (const Members& members : groups) *answer.add_groups() = DescribeGroup(members.calls, limit);
  const auto none = [](const auto&) { return false; };
  *answer.mutable_unknowns() = FindUnknowns(graph, {none, none, none});
  WarnOfLookups(CountUnfinished(calls), *answer.mutable_unknowns());
  answer.mutable_unknowns()->add_notes(
      "Outside servers are never delayed, so these calls are seen, and no wait for them can be proved.");
  return answer;
}

}  // namespace ripplemap::query
