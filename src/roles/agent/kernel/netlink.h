#pragma once

#include <netlink/attr.h>
#include <netlink/msg.h>
#include <netlink/netlink.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace ripplemap {

// A request to the kernel, being built.
class NetlinkMessage {
 public:
  template <typename Header>
  NetlinkMessage(int type, int flags, Header header) : message_(nlmsg_alloc_simple(type, flags), nlmsg_free) {
    Append(header);
  }

  template <typename Header>
  void Append(Header header) {
    nlmsg_append(get(), &header, sizeof header, NLMSG_ALIGNTO);
  }
  template <typename Value>
  void Put(int type, const Value& value) {
    nla_put(get(), type, sizeof value, &value);
  }
  void PutString(int type, const char* text) { nla_put_string(get(), type, text); }
  // What `fill` adds goes inside the attribute.
  void Nest(int type, const std::function<void()>& fill);

  nl_msg* get() const { return message_.get(); }

 private:
  std::unique_ptr<nl_msg, void (*)(nl_msg*)> message_;
};

// A netlink socket in the calling thread's network namespace. Failures throw Error("<what>: <cause>").
class Netlink {
 public:
  explicit Netlink(int protocol);

  void Execute(const NetlinkMessage& request, std::string_view what);
  // For a request with NLM_F_DUMP. `visit` must not throw.
  void Dump(const NetlinkMessage& request, std::string_view what, std::function<void(nlmsghdr&)> visit);
  // For a request with one answer. Returns false if the kernel refuses it. `visit` must not throw.
  bool Ask(const NetlinkMessage& request, std::function<void(nlmsghdr&)> visit);

 private:
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> socket_;
};

// Of the calling thread's network namespace. Unlike its inode number, it is never reused.
uint64_t NamespaceCookie();

}  // namespace ripplemap
