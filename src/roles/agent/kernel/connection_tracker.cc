#include "roles/agent/kernel/connection_tracker.h"

#include <netinet/in.h>
// clang-format off: the C library's network headers must come before the kernel's.
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
// clang-format on

#include <array>
#include <bit>
#include <fstream>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using Words = std::array<uint32_t, 4>;

// A question would load the tracker's modules on a host that has no use for them.
bool TracksAnything() {
  uint64_t count = 0;
  std::ifstream("/proc/sys/net/netfilter/nf_conntrack_count") >> count;
  return count != 0;
}

// The tracker knows a connection by its replies too, as they leave the socket.
NetlinkMessage QuestionAbout(const Endpoints& ends) {
  const bool v4 = ends.server.IsV4();
  NetlinkMessage message(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET, 0,
                         nfgenmsg{.nfgen_family = static_cast<uint8_t>(v4 ? AF_INET : AF_INET6)});
  message.Nest(CTA_TUPLE_REPLY | NLA_F_NESTED, [&] {
    message.Nest(CTA_TUPLE_IP | NLA_F_NESTED, [&] {
      if (v4) {
        message.Put(CTA_IP_V4_SRC, std::bit_cast<Words>(ends.server).back());
        message.Put(CTA_IP_V4_DST, std::bit_cast<Words>(ends.client).back());
      } else {
        message.Put(CTA_IP_V6_SRC, ends.server);
        message.Put(CTA_IP_V6_DST, ends.client);
      }
    });
    message.Nest(CTA_TUPLE_PROTO | NLA_F_NESTED, [&] {
      message.Put(CTA_PROTO_NUM, uint8_t{IPPROTO_TCP});
      message.Put(CTA_PROTO_SRC_PORT, htons(ends.server_port));
      message.Put(CTA_PROTO_DST_PORT, htons(ends.client_port));
    });
  });
  return message;
}

const nlattr* Inside(const nlattr* nest, int type) {
  return nest == nullptr ? nullptr
                         : nla_find(static_cast<const nlattr*>(nla_data(nest)), nla_len(nest), type);
}

std::optional<Destination> OriginalServerIn(nlmsghdr& entry) {
  const nlattr* original = nlmsg_find_attr(&entry, sizeof(nfgenmsg), CTA_TUPLE_ORIG);
  const nlattr* v4 = Inside(Inside(original, CTA_TUPLE_IP), CTA_IP_V4_DST);
  const nlattr* v6 = Inside(Inside(original, CTA_TUPLE_IP), CTA_IP_V6_DST);
  const nlattr* port = Inside(Inside(original, CTA_TUPLE_PROTO), CTA_PROTO_DST_PORT);
  if (port == nullptr || (v4 == nullptr && v6 == nullptr)) return std::nullopt;
  Destination server = {.port = ntohs(nla_get_u16(port))};
  if (v4 != nullptr) {
    server.address = Address::FromV4(ntohl(nla_get_u32(v4)));
  } else {
    nla_memcpy(&server.address, v6, sizeof server.address);
  }
  return server;
}

}  // namespace

ConnectionTracker::ConnectionTracker() {
  try {
    if (TracksAnything()) netlink_.emplace(NETLINK_NETFILTER);
  } catch (const Error&) {
    netlink_.reset();  // the kernel was built without it
  }
}

std::optional<Destination> ConnectionTracker::Dialed(const Endpoints& accepted) {
  std::optional<Destination> dialed;
  if (netlink_)
    netlink_->Ask(QuestionAbout(accepted), [&](nlmsghdr& entry) { dialed = OriginalServerIn(entry); });
  return dialed;
}

}  // namespace ripplemap
