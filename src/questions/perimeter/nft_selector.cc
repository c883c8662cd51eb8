#include "questions/perimeter/nft_selector.h"

#include <fmt/format.h>

#include "engine/catalog/transport.h"
#include "plumbing/base/error.h"

namespace ripplemap::perimeter::nft {
namespace {

constexpr uint32_t kSealed = 1;  // the parts' marks follow

// As release 0.3 wrote it, so that the reader knows one form.
std::string IfMarked(uint32_t mark) { return fmt::format("meta mark & 0 | {} @here ", mark); }

Lines ArrivingRules(const HostPart& part) {
  Lines rules;
  for (const auto& [to, id] : part.ports)
    rules.push_back(fmt::format("{} dport {} goto service_{}", ProtocolOf(to), to.port, id));
  return rules;
}

Lines RoutedRules(const HostPart& part) {
  Lines rules;
  for (const auto& [to, id] : part.containers) rules.push_back(fmt::format("{}goto service_{}", At(to), id));
  return rules;
}

std::vector<Address> ListedAddresses(const Catalog& catalog, HostId host) {
  std::vector<Address> addresses = catalog.OwnAddresses(host);
  std::erase_if(addresses, [](const Address& address) { return address.IsLoopback(); });
  return addresses;
}

HostPart UnionOfParts(const Guards& guards) {
  const Catalog& catalog = guards.catalog;
  const auto clash = [&](HostId one, HostId other, std::string_view reason) {
    return Error(
        "hosts {:?} and {:?} can't share a file, since {}; write one for each with --name NAME --out FOLDER, "
        "or with --host",
        catalog.host(one).name(), catalog.host(other).name(), reason);
  };
  if (guards.parts.empty()) return {};
  auto [first, all] = *guards.parts.begin();
  std::map<Destination, HostId> guarding;
  for (const auto& [host, part] : guards.parts) {
    if (part.sealed != all.sealed) throw clash(first, host, "only one of them has its egress limited");
    if (part.containers != all.containers)
      throw clash(first, host, "they have different containers to guard");
    all.ports.insert(part.ports.begin(), part.ports.end());
    all.leaving.insert(part.leaving.begin(), part.leaving.end());
    for (const auto& port : part.ports) guarding.try_emplace(port.first, host);
  }
  for (const auto& [host, part] : guards.parts) {
    for (const ServiceId id : catalog.ServicesOn(host)) {
      for (const Destination& to : WildcardsOf(catalog, id, host)) {
        if (const auto guard = all.ports.find(to); guard != all.ports.end() && guard->second != id)
          throw clash(guarding.at(to), host, fmt::format("they have different services on port {}", to.port));
      }
    }
  }
  const query::Graph& graph = guards.perimeter.graph();
  for (const query::Channel* call : graph.outside_calls()) {
    const Destination to = {Address(), static_cast<uint16_t>(call->traffic->port()),
                            IsUdp(call->traffic->transport())};
    const auto part = guards.parts.find(call->server_host);
    if (part != guards.parts.end() && guarding.contains(to) && !part->second.ports.contains(to))
      throw clash(guarding.at(to), part->first,
                  fmt::format("the second has an unlisted program on port {}", to.port));
  }
  return all;
}

// Its set of addresses also tells a comparison which hosts the file is for.
void SpareListedAddresses(const Guards& guards, bool sealed, Selector& selector) {
  AddressSet own, others;
  for (HostId host = 0; host < guards.catalog.host_count(); ++host) {
    const bool inside = guards.parts.contains(host);
    if (inside || sealed) (inside ? own : others).Add(AddressSetOf(ListedAddresses(guards.catalog, host)));
  }
  selector.declarations = AddressSets(kOwnSet, own);
  AddForBoth("{0} daddr @own_{0} return", selector.arriving);
  if (!sealed) return;
  // In case it is loaded on a host outside.
  selector.declarations += AddressSets("others", others);
  AddForBoth("{0} saddr @others_{0} return", selector.spared);
}

}  // namespace

Selector Merged(const Guards& guards) {
  const HostPart all = UnionOfParts(guards);
  Selector selector = {.routed = RoutedRules(all)};
  selector.routed.insert(selector.routed.end(), all.leaving.begin(), all.leaving.end());
  if (guards.target.host == kNoHost) SpareListedAddresses(guards, all.sealed, selector);
  Append(ArrivingRules(all), selector.arriving);
  return selector;
}

Selector Numbered(const Guards& guards, std::map<Address, Marks>& marks) {
  Selector selector = {.if_sealed = IfMarked(kSealed)};
  std::map<Lines, uint32_t> known;  // hosts with the same rules share their mark
  for (const auto& [host, part] : guards.parts) {
    Marks own;
    if (part.sealed) own.insert(kSealed);
    const auto add = [&](const Lines& rules, Lines& chain) {
      const auto [entry, is_new] = known.try_emplace(rules, kSealed + 1 + known.size());
      own.insert(entry->second);
      if (!is_new) return;
      for (const std::string& rule : rules) chain.push_back(IfMarked(entry->second) + rule);
    };
    add(ArrivingRules(part), selector.arriving);
    add(RoutedRules(part), selector.routed);
    add({part.leaving.begin(), part.leaving.end()}, selector.routed);
    for (const Address& address : ListedAddresses(guards.catalog, host)) marks[address] = own;
  }
  return selector;
}

}  // namespace ripplemap::perimeter::nft
