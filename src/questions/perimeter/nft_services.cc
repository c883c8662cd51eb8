#include "questions/perimeter/nft_services.h"

#include <fmt/format.h>

#include "plumbing/base/printable.h"

namespace ripplemap::perimeter::nft {
namespace {

// A true client of a port that replies would have been answered, so one-way senders are kept from those.
// At a shared address, that depends on which host has it.
void AddOneWay(const Guards& guards, ServiceId id, const Family& family, Lines& rules) {
  const std::string senders =
      Among("saddr", guards.Admitted(guards.perimeter.members().at(id).one_way), family);
  if (senders.empty()) return;
  std::set<std::string> replying;
  for (const HostId host : guards.catalog.HostsOf(id)) {
    for (const ServiceSocket& socket : guards.catalog.InstanceSockets(id, host)) {
      const auto hosts = guards.replying.find({id, socket.port});
      if (hosts != guards.replying.end() && hosts->second.contains(host) &&
          socket.address.IsV4() == family.v4)
        replying.insert(fmt::format("{} . {}", socket.address.ToString(), socket.port));
    }
  }
  uint32_t mark = kSealedMark;
  for (const auto& [own, hosts] : guards.hosts) {
    ++mark;
    if (!own.one_way.contains(id)) continue;
    for (const Destination& to : own.one_way.at(id)) {
      if (to.address.IsV4() == family.v4)
        rules.push_back(fmt::format("{} @here {}{}accept", Mark(mark), senders, At(to)));
    }
  }
  rules.push_back(senders +
                  (replying.empty() ? "meta l4proto udp"
                                    : fmt::format("{} daddr . udp dport != {{ {} }}", family.match,
                                                  fmt::join(replying, ", "))) +
                  " accept");
}

// Only a host can tell whether an address is its subnet's broadcast address.
void AddGroups(const Guards& guards, ServiceId id, const Family& family, Lines& rules) {
  const std::string senders =
      Among("saddr", guards.Admitted(guards.perimeter.members().at(id).to_groups), family);
  AddressSet groups;
  bool broadcasts = false;
  for (const Address& address : guards.perimeter.GroupsOf(id)) {
    if (address.IsGroup()) groups.Add(AddressRange::Of(address));
    broadcasts |= family.v4 && !address.IsGroup();
  }
  const auto guard = [&](const std::string& to_group) {
    if (!senders.empty()) rules.push_back(senders + to_group + "meta l4proto udp accept");
    // No NAT hides a group's senders, so they are no suspects. A host gets copies of what it sends itself.
    rules.push_back(to_group + "fib saddr type != local goto blocked");
  };
  if (broadcasts) guard("fib daddr type broadcast ");
  if (const std::string to_group = Among("daddr", groups, family); !to_group.empty()) guard(to_group);
}

}  // namespace

std::string ServiceChain(const Guards& guards, ServiceId id) {
  if (guards.catalog.PortsOf(id).empty()) return "";
  const query::Graph& graph = guards.perimeter.graph();
  Lines rules;
  for (const ServiceId caller : guards.perimeter.members().at(id).clients.services)
    rules.push_back("# Called by " + Printable(graph.name(caller)));
  AddForBoth("{0} saddr @inside_{0} accept", rules);
  AddAdmitting(guards.Admitted(guards.perimeter.members().at(id).clients), rules);
  for (const Family& family : kFamilies) {
    AddOneWay(guards, id, family, rules);
    AddGroups(guards, id, family, rules);
  }
  if (guards.shared.contains(id))
    AddForBoth("{0} daddr @shared_{0} fib daddr type != local goto suspect", rules);
  rules.emplace_back("goto blocked");
  return fmt::format("  # Service {}\n{}", Printable(graph.name(id)),
                     Block(fmt::format("chain service_{}", id), rules));
}

}  // namespace ripplemap::perimeter::nft
