#include "roles/agent/kernel/open_connections.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
// clang-format off: the C library's network headers must come before the kernel's.
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
// clang-format on

#include <algorithm>
#include <bit>
#include <cstring>
#include <filesystem>
#include <vector>

#include "roles/agent/kernel/netlink.h"
#include "roles/agent/kernel/tcp_opener.h"

namespace ripplemap {
namespace {

using SocketName = std::pair<Address, uint16_t>;

struct Socket {
  SocketName local;
  SocketName remote;
  uint64_t cookie = 0;
  uint32_t inode = 0;
  bool listening = false;
  bool accepted = false;         // surely
  bool closed = false;           // by its program, though the kernel still has it
  bool may_have_leaked = false;  // the other end has sent a FIN, and no sign of life for long
};

std::string_view InfoIn(nlmsghdr& reply) {
  const nlattr* info = nlmsg_find_attr(&reply, sizeof(inet_diag_msg), INET_DIAG_INFO);
  if (info == nullptr) return {};
  return {static_cast<const char*>(nla_data(info)), static_cast<size_t>(nla_len(info))};
}

// A FIN doesn't tell whether its sender has gone or is still reading. Only one that reads acknowledges more.
bool HasHeardLately(std::string_view info) {
  if (info.empty()) return false;
  tcp_info times{};
  std::memcpy(&times, info.data(), std::min(info.size(), sizeof times));
  return times.tcpi_last_ack_recv * kMillisecond < kMinute;
}

SocketName NameOf(uint8_t family, const __be32 (&address)[4], __be16 port) {
  return {family == AF_INET ? Address::FromV4(ntohl(address[0])) : std::bit_cast<Address>(address),
          ntohs(port)};
}

std::vector<Socket> ListSockets() {
  std::vector<Socket> sockets;
  Netlink diagnostics(NETLINK_SOCK_DIAG);
  // The first version of the request covers both families in one walk of the kernel's table.
  const inet_diag_req request{
      .idiag_ext = 1 << (INET_DIAG_INFO - 1),
      .idiag_states = 1 << TCP_ESTABLISHED | 1 << TCP_FIN_WAIT2 | 1 << TCP_CLOSE_WAIT | 1 << TCP_LISTEN};
  diagnostics.Dump(
      {TCPDIAG_GETSOCK, NLM_F_DUMP, request}, "listing sockets (needs CONFIG_INET_TCP_DIAG)",
      [&](nlmsghdr& reply) {
        const auto& socket = *static_cast<const inet_diag_msg*>(nlmsg_data(&reply));
        const inet_diag_sockid& id = socket.id;
        const std::string_view info = InfoIn(reply);
        const bool has_shut_down = socket.idiag_state == TCP_FIN_WAIT2;
        sockets.push_back({.local = NameOf(socket.idiag_family, id.idiag_src, id.idiag_sport),
                           .remote = NameOf(socket.idiag_family, id.idiag_dst, id.idiag_dport),
                           .cookie = std::bit_cast<uint64_t>(id.idiag_cookie),
                           .inode = socket.idiag_inode,
                           .listening = socket.idiag_state == TCP_LISTEN,
                           .accepted = !info.empty() && WasAccepted(info, socket.idiag_wqueue, has_shut_down),
                           .closed = has_shut_down && socket.idiag_inode == 0,
                           .may_have_leaked = socket.idiag_state == TCP_CLOSE_WAIT && !HasHeardLately(info)});
      });
  return sockets;
}

absl::flat_hash_set<uint64_t> OwnSocketInodes() {
  absl::flat_hash_set<uint64_t> inodes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    struct stat status {};
    if (stat(entry.path().c_str(), &status) == 0 && S_ISSOCK(status.st_mode)) inodes.insert(status.st_ino);
  }
  return inodes;
}

}  // namespace

OpenConnections ListOpenConnections() {
  const std::vector<Socket> sockets = ListSockets();
  const absl::flat_hash_set<uint64_t> own = OwnSocketInodes();
  absl::flat_hash_set<SocketName> listeners;
  absl::flat_hash_map<std::pair<SocketName, SocketName>, const Socket*> connected;
  for (const Socket& socket : sockets) {
    if (socket.listening) listeners.insert(socket.local);
    connected.emplace(std::pair(socket.local, socket.remote), &socket);
  }
  const auto accepted = [&](const SocketName& name) {
    return listeners.contains(name) || listeners.contains(SocketName{Address{}, name.second}) ||
           (name.first.IsV4() && listeners.contains(SocketName{Address::FromV4(INADDR_ANY), name.second}));
  };

  OpenConnections open;
  for (const Socket& socket : sockets) {
    if (socket.listening || socket.closed || own.contains(socket.inode)) continue;
    const auto other_end = connected.find(std::pair(socket.remote, socket.local));
    const bool local = other_end != connected.end();
    if (local ? other_end->second->closed : socket.may_have_leaked) continue;
    const bool server = socket.accepted || accepted(socket.local);
    if (local && server) continue;  // its client's socket stands for it
    const SocketName& client_end = server ? socket.remote : socket.local;
    const SocketName& server_end = server ? socket.local : socket.remote;
    const Direction remote_direction = server ? Direction::kInbound : Direction::kOutbound;
    open[socket.cookie] = {.ends = {.client = client_end.first,
                                    .server = server_end.first,
                                    .client_port = client_end.second,
                                    .server_port = server_end.second},
                           .direction = local ? Direction::kLocal : remote_direction,
                           .inode = socket.inode,
                           .server_inode = local ? other_end->second->inode : 0};
  }
  return open;
}

}  // namespace ripplemap
