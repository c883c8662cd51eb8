#include "questions/perimeter/nft_egress.h"

#include <fmt/format.h>

#include <array>

#include "questions/perimeter/nftables.h"

namespace ripplemap::perimeter::nft {
namespace {

constexpr std::string_view kFromContainer = R"(meta iifkind { "bridge", "veth" })";

std::set<std::string> TcpSockets(const Guards& guards, ServiceId id, const Family& family) {
  std::set<std::string> sockets;
  for (const ServiceSocket& socket : guards.catalog.ServerSockets(id, kNoHost)) {
    if (socket.protocol != pb::Catalog::Listener::UDP && socket.address.IsV4() == family.v4)
      sockets.insert(fmt::format("{} . {}", socket.address.ToString(), socket.port));
  }
  return sockets;
}

// Another firewall may set priorities, so the tag is traded for a note of its sender before any can. Each
// perimeter takes its note before one takes the tag off, which stays on if a flood leaves no room.
std::string WiredMachines() {
  std::string out;
  Lines noting, untagging;
  for (const Family& family : kFamilies) {
    out += Set(fmt::format("set wired_{}", family.match),
               fmt::format("ifname . {}; size 65535; flags dynamic,timeout; timeout 1s", family.type), {});
    noting.push_back(fmt::format("meta priority {0} update @wired_{1} {{ iifname . {1} saddr }}", kMachineTag,
                                 family.match));
    untagging.push_back(fmt::format("meta priority {0} iifname . {1} saddr @wired_{1} meta priority set none",
                                    kMachineTag, family.match));
  }
  return out + BaseChain("from_machine", "prerouting", "raw - 201", noting) +
         BaseChain("noted_machine", "prerouting", "raw - 200", untagging) +
         BaseChain("routed_for_machine", "forward", "raw", {UntagMachine()});
}

}  // namespace

std::string UntagMachine() { return fmt::format("meta priority {} meta priority set none", kMachineTag); }

std::string ForbiddenSet(const Guards& guards, const Family& family) {
  std::set<std::string> sockets;
  for (ServiceId id = 0; id < guards.catalog.service_count(); ++id) {
    if (guards.perimeter.IsForbidden(id)) sockets.merge(TcpSockets(guards, id, family));
  }
  return Set(fmt::format("set forbidden_{}", family.match), fmt::format("{} . inet_service", family.type),
             {sockets.begin(), sockets.end()});
}

// A bridge may also lead to other machines, whose calls this host only forwards.
std::string ContainerEgress(const Guards& guards, Lines& rules) {
  AddressSet listed;
  for (HostId host = 0; host < guards.catalog.host_count(); ++host)
    listed.Add(AddressSetOf(guards.catalog.OwnAddresses(host)));
  std::string out = AddressSets("listed", listed);
  std::array<std::set<std::string>, 2> jumps;  // as in kFamilies
  for (const auto& [id, clients] : guards.perimeter.other_machines()) {
    if (!guards.perimeter.IsForbidden(id)) continue;
    Lines admitting;
    AddAdmitting(clients, admitting);
    out += Block(fmt::format("chain machines_{}", id), admitting);
    for (const Family& family : kFamilies) {
      for (const std::string& socket : TcpSockets(guards, id, family))
        jumps[!family.v4].insert(fmt::format("{} : jump machines_{}", socket, id));
    }
  }
  for (const Family& family : kFamilies) {
    out += Set(fmt::format("map machines_{}", family.match),
               fmt::format("{} . inet_service : verdict", family.type),
               {jumps[!family.v4].begin(), jumps[!family.v4].end()});
  }
  AddForBoth("{0} daddr . tcp dport vmap @machines_{0}", rules);
  AddForBoth("iifname . {0} saddr @wired_{0} accept", rules);
  for (const Family& family : kFamilies) {
    rules.push_back(fmt::format("{0} meta priority != {1} {2} saddr != @listed_{2} jump leaving",
                                kFromContainer, kMachineTag, family.match));
  }
  return out + WiredMachines();
}

std::string HostEgress() {
  Lines leaving;
  AddForBoth(Mark(kSealedMark) + " @here {0} daddr . tcp dport @forbidden_{0} goto blocked", leaving);
  return Block("chain leaving", leaving) + BaseChain("output", "output", "filter",
                                                     {fmt::format("{} jump sending", kNewConnection),
                                                      fmt::format("{} jump leaving", kNewConnection)});
}

std::string BridgeTable(const std::string& name) {
  // A network card has no kind, so it fits no rule that asks for one. The chain is the last before
  // br_netfilter, which runs the other table's.
  return Table(
      "bridge", fmt::format("ripplemap_{}_ports", name),
      BaseChain("prerouting", "prerouting", "-1",
                {R"(meta iifkind { "veth", "netkit", "tun" } accept)",
                 fmt::format("meta pkttype host {} meta priority set {}", kNewConnection, kMachineTag)}));
}

}  // namespace ripplemap::perimeter::nft
