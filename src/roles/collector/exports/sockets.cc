#include "roles/collector/exports/sockets.h"

#include <absl/time/time.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "formats/netflow/decode/decoder.h"
#include "plumbing/base/endpoint.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kBurst = 64;
// At a power of two apart, all the datagrams would compete for the same lines of the cache.
constexpr size_t kPlaceBytes = (1 << 16) + 1472;
static_assert(kPlaceBytes >= kMaxMessageLength);

// The only control message that the sockets give.
struct Stamp {
  cmsghdr* header() { return reinterpret_cast<cmsghdr*>(bytes.data()); }
  int64_t nanoseconds() {
    timespec time{};
    std::copy_n(CMSG_DATA(header()), sizeof time, reinterpret_cast<unsigned char*>(&time));
    return absl::ToUnixNanos(absl::TimeFromTimespec(time));
  }

  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> bytes{};
};

template <typename Value>
void SetOption(const Descriptor& socket, int option, Value value, int level = SOL_SOCKET) {
  CheckSystem(setsockopt(socket.get(), level, option, &value, sizeof value), "listen");
}

Descriptor Bind(const std::string& listen, int type, int reuse) {
  const std::optional<Endpoint> endpoint = Endpoint::Parse(listen);
  const std::optional<Address> address = endpoint ? Address::Parse(endpoint->host) : std::nullopt;
  if (!address) throw Error("listen: expected IP-ADDRESS:PORT, not {:?}", listen);
  SocketAddress local;
  if (address->IsV4()) {
    local.v4 = {
        .sin_family = AF_INET, .sin_port = htons(endpoint->port), .sin_addr = {htonl(address->ToV4())}};
  } else {
    local.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint->port)};
    std::ranges::copy(address->bytes, local.v6.sin6_addr.s6_addr);
  }

  const std::string what = "listen: " + listen;
  Descriptor result(CheckSystem(socket(local.any.sa_family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  if (!local.is_v4()) SetOption(result, IPV6_V6ONLY, 0, IPPROTO_IPV6);
  SetOption(result, reuse, 1);
  CheckSystem(bind(result.get(), &local.any, sizeof local), what);
  return result;
}

// By default, all of one exporter's datagrams would go to one socket.
void SpreadAtRandom(const Descriptor& any_socket) {
  std::array program = {
      sock_filter{.code = BPF_LD | BPF_ABS, .k = static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
      sock_filter{.code = BPF_ALU | BPF_MOD, .k = DatagramPort::kSockets},
      sock_filter{.code = BPF_RET | BPF_A}};
  SetOption(any_socket, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{program.size(), program.data()});
}

}  // namespace

Descriptor ListenForTcp(const std::string& listen) {
  Descriptor socket = Bind(listen, SOCK_STREAM, SO_REUSEADDR);
  CheckSystem(::listen(socket.get(), SOMAXCONN), "listen: " + listen);
  return socket;
}

DatagramPort::DatagramPort(const std::string& listen)
    : poller_(CheckSystem(epoll_create1(EPOLL_CLOEXEC), "listen")), buffer_(kBurst * kPlaceBytes) {
  for (int i = 0; i < kSockets; ++i) {
    const Descriptor& socket = sockets_.emplace_back(Bind(listen, SOCK_DGRAM, SO_REUSEPORT));
    SetOption(socket, SO_RCVBUF, kBytesEach);
    SetOption(socket, SO_TIMESTAMPNS, 1);
    epoll_event event{.events = EPOLLIN, .data = {.fd = socket.get()}};
    CheckSystem(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, socket.get(), &event), "listen");
  }
  SpreadAtRandom(sockets_.front());
}

uint32_t DatagramPort::CountDrops() const {
  uint32_t drops = 0;
  for (const Descriptor& socket : sockets_) {
    std::array<uint32_t, SK_MEMINFO_VARS> counts{};
    socklen_t length = sizeof counts;
    getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, counts.data(), &length);
    drops += counts[SK_MEMINFO_DROPS];
  }
  return drops;
}

bool DatagramPort::ReadSome(const Visitor& visit) {
  std::array<epoll_event, kSockets> ready{};
  const int count = epoll_wait(poller_.get(), ready.data(), kSockets, 0);
  for (int i = 0; i < count; ++i) ReadBurst(ready[i].data.fd, visit);
  return count > 0;
}

void DatagramPort::ReadBurst(int socket, const Visitor& visit) {
  std::array<mmsghdr, kBurst> headers{};
  std::array<iovec, kBurst> places{};
  std::array<SocketAddress, kBurst> senders{};
  std::array<Stamp, kBurst> stamps;
  for (size_t i = 0; i < kBurst; ++i) {
    places[i] = {&buffer_[i * kPlaceBytes], kMaxMessageLength};
    headers[i].msg_hdr = {.msg_name = &senders[i],
                          .msg_namelen = sizeof senders[i],
                          .msg_iov = &places[i],
                          .msg_iovlen = 1,
                          .msg_control = stamps[i].header(),
                          .msg_controllen = sizeof stamps[i]};
  }
  const int count = recvmmsg(socket, headers.data(), kBurst, 0, nullptr);
  for (int i = 0; i < count; ++i)
    visit(senders[i], {&buffer_[i * kPlaceBytes], headers[i].msg_len}, stamps[i].nanoseconds());
}

}  // namespace ripplemap::netflow
