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

}  // namespace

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
  for (const Family& family : kFamilies) {
    rules.push_back(fmt::format("{0} meta priority != {1} {2} saddr != @listed_{2} jump leaving",
                                kFromContainer, kMachineTag, family.match));
  }
  return out + BaseChain("routed_for_machine", "forward", "raw",
                         {fmt::format("meta priority {} meta priority set none", kMachineTag)});
}

std::string HostEgress() {
  Lines leaving;
  AddForBoth(Mark(kSealedMark) + " @here {0} daddr . tcp dport @forbidden_{0} goto blocked", leaving);
  return Block("chain leaving", leaving) + BaseChain("output", "output", "filter",
                                                     {fmt::format("{} jump sending", kNewConnection),
                                                      fmt::format("{} jump leaving", kNewConnection)});
}

std::string BridgeTable(const std::string& name) {
  // A network card has no kind, so it fits no rule that asks for one.
  return Table("bridge", fmt::format("ripplemap_{}_ports", name),
               BaseChain("prerouting", "prerouting", "filter",
                         {R"(meta iifkind { "veth", "netkit", "tun" } accept)",
                          fmt::format("meta pkttype host {} meta priority none meta priority set {}",
                                      kNewConnection, kMachineTag)}));
}

}  // namespace ripplemap::perimeter::nft
