#include "roles/agent/kernel/netlink.h"

#include <sys/socket.h>

#include "plumbing/base/descriptor.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr size_t kReceiveBytes = 32768;  // the most that the kernel puts in one datagram of a dump

void Check(int result, std::string_view what) {
  if (result < 0) throw Error("{}: {}", what, nl_geterror(result));
}

int Forward(nl_msg* message, void* visitor) {
  (*static_cast<std::function<void(nlmsghdr&)>*>(visitor))(*nlmsg_hdr(message));
  return NL_OK;
}

}  // namespace

void NetlinkMessage::Nest(int type, const std::function<void()>& fill) {
  nlattr* nest = nla_nest_start(get(), type);
  fill();
  nla_nest_end(get(), nest);
}

Netlink::Netlink(int protocol) : socket_(nl_socket_alloc(), nl_socket_free) {
  Check(nl_connect(socket_.get(), protocol), "opening a netlink socket");
  nl_socket_set_msg_buf_size(socket_.get(), kReceiveBytes);
  // libnl loses count after an error. There is only ever one request at a time.
  nl_socket_disable_seq_check(socket_.get());
}

void Netlink::Execute(const NetlinkMessage& request, std::string_view what) {
  Check(nl_send_auto(socket_.get(), request.get()), what);
  Check(nl_wait_for_ack(socket_.get()), what);
}

void Netlink::Dump(const NetlinkMessage& request, std::string_view what,
                   std::function<void(nlmsghdr&)> visit) {
  nl_socket_modify_cb(socket_.get(), NL_CB_VALID, NL_CB_CUSTOM, Forward, &visit);
  Check(nl_send_auto(socket_.get(), request.get()), what);
  Check(nl_recvmsgs_default(socket_.get()), what);
}

bool Netlink::Ask(const NetlinkMessage& request, std::function<void(nlmsghdr&)> visit) {
  const std::unique_ptr<nl_cb, void (*)(nl_cb*)> usual(nl_socket_get_cb(socket_.get()), nl_cb_put);
  const std::unique_ptr<nl_cb, void (*)(nl_cb*)> handlers(nl_cb_clone(usual.get()), nl_cb_put);
  bool acknowledged = false;
  const auto finish = [](nl_msg* /*message*/, void* done) -> int {
    *static_cast<bool*>(done) = true;
    return NL_STOP;
  };
  nl_cb_set(handlers.get(), NL_CB_VALID, NL_CB_CUSTOM, Forward, &visit);
  nl_cb_set(handlers.get(), NL_CB_ACK, NL_CB_CUSTOM, finish, &acknowledged);
  int result = nl_send_auto(socket_.get(), request.get());
  while (result >= 0 && !acknowledged) result = nl_recvmsgs(socket_.get(), handlers.get());
  return acknowledged;
}

uint64_t NamespaceCookie() {
  const Descriptor any(CheckSystem(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  CheckSystem(getsockopt(any.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size),
              "identifying the network namespace (needs Linux 6.1 or later)");
  return cookie;
}

}  // namespace ripplemap
