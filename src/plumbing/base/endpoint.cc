#include "plumbing/base/endpoint.h"

#include <absl/strings/numbers.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <limits>
#include <mutex>
#include <numeric>
#include <random>

#include "plumbing/base/address.h"
#include "plumbing/base/descriptor.h"

namespace ripplemap {
namespace {

constexpr uint16_t kFirstFreePort = 10000;
constexpr uint16_t kLastFreePort = 32767;
constexpr std::string_view kHostNameLetters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_";

template <typename SocketAddress>
bool TryBind(const Descriptor& socket, const SocketAddress& address) {
  const int result = bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  if (result < 0 && errno == EADDRINUSE) return false;
  CheckSystem(result, "find a free port");
  return true;
}

bool IsFree(uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return TryBind(Descriptor(CheckSystem(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")), address);
}

// Keeps other callers of FreePorts off a port that nothing listens on yet, until this process ends. The
// claim is a name in the abstract socket namespace, which like ports belongs to the network namespace.
bool Claim(uint16_t port) {
  static std::mutex mutex;
  static std::vector<Descriptor> claims;
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "ripplemap-port-{}", port);
  Descriptor claim(CheckSystem(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  if (!TryBind(claim, name)) return false;
  const std::lock_guard lock(mutex);
  claims.push_back(std::move(claim));
  return true;
}

}  // namespace

std::optional<Endpoint> Endpoint::Parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    return std::nullopt;
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
    if (!Address::Parse(host)) return std::nullopt;
  } else if (host.empty() || host.find_first_not_of(kHostNameLetters) != std::string_view::npos) {
    return std::nullopt;
  }
  return Endpoint{std::string(host), static_cast<uint16_t>(port)};
}

std::string Endpoint::ToString() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

std::vector<uint16_t> FreePorts(size_t count) {
  std::random_device random;
  std::uniform_int_distribution<uint16_t> any_port(kFirstFreePort, kLastFreePort - count);
  std::vector<uint16_t> ports(count);
  do {
    std::iota(ports.begin(), ports.end(), any_port(random));
  } while (!std::ranges::all_of(ports, [](uint16_t port) { return Claim(port) && IsFree(port); }));
  return ports;
}

}  // namespace ripplemap
