#include "questions/dns/reverse_dns.h"

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/synchronization/mutex.h>
#include <ares.h>
#include <netdb.h>
#include <poll.h>

#include <deque>
#include <memory>

#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr char kSystem[] = "system";
constexpr uint16_t kDnsPort = 53;
constexpr size_t kMostLookups = 1000;
constexpr size_t kMostInFlight = 64;
constexpr int kTryMs = 400;
constexpr int kPollMs = 20;
constexpr Micros kPatience = 2 * kSecond;
constexpr Micros kMemory = 10 * kMinute;

struct Lookup {
  Address address;
  size_t* in_flight;
  std::string name;
};

using Channel = std::unique_ptr<ares_channeldata, decltype(&ares_destroy)>;

Channel Open(const std::string& server) {
  char only_dns[] = "b";
  ares_options options = {.timeout = kTryMs, .tries = 2, .lookups = only_dns};
  const bool own = server != kSystem;
  ares_channel opened = nullptr;
  int status = ares_init_options(&opened, &options,
                                 ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | (own ? ARES_OPT_LOOKUPS : 0));
  Channel channel(opened, ares_destroy);
  if (status == ARES_SUCCESS && own) status = ares_set_servers_ports_csv(opened, server.c_str());
  if (status != ARES_SUCCESS) throw Error("reverse DNS: {}", ares_strerror(status));
  return channel;
}

void Send(ares_channel channel, Lookup& lookup) {
  const auto done = [](void* argument, int status, int /*timeouts*/, hostent* host) {
    Lookup& answered = *static_cast<Lookup*>(argument);
    if (status == ARES_SUCCESS) answered.name = absl::AsciiStrToLower(host->h_name);
    --*answered.in_flight;
  };
  const bool v4 = lookup.address.IsV4();
  const auto bytes = std::span(lookup.address.bytes).last(v4 ? sizeof(in_addr) : sizeof(in6_addr));
  ++*lookup.in_flight;
  ares_gethostbyaddr(channel, bytes.data(), static_cast<int>(bytes.size()), v4 ? AF_INET : AF_INET6, done,
                     &lookup);
}

void Receive(ares_channel channel) {
  std::array<ares_socket_t, ARES_GETSOCK_MAXNUM> sockets{};
  const auto wanted = static_cast<unsigned>(ares_getsock(channel, sockets.data(), sockets.size()));
  std::vector<pollfd> polled;
  for (size_t i = 0; i < sockets.size(); ++i) {
    const int events = (wanted >> i & 1) * POLLIN | (wanted >> (i + sockets.size()) & 1) * POLLOUT;
    if (events != 0) polled.push_back({.fd = sockets[i], .events = static_cast<int16_t>(events)});
  }
  poll(polled.data(), polled.size(), kPollMs);
  for (const pollfd& socket : polled) {
    ares_process_fd(channel, (socket.revents & ~POLLOUT) != 0 ? socket.fd : ARES_SOCKET_BAD,
                    (socket.revents & POLLOUT) != 0 ? socket.fd : ARES_SOCKET_BAD);
  }
}

std::deque<Lookup> Resolve(const std::string& server, std::span<const Address> addresses) {
  std::deque<Lookup> lookups;
  size_t in_flight = 0;
  Channel channel = Open(server);
  const Micros deadline = SystemClock().Steady() + kPatience;
  while ((lookups.size() < addresses.size() || in_flight > 0) && SystemClock().Steady() < deadline) {
    if (lookups.size() < addresses.size() && in_flight < kMostInFlight) {
      Send(channel.get(), lookups.emplace_back(Lookup{addresses[lookups.size()], &in_flight}));
    } else {
      Receive(channel.get());
    }
  }
  channel.reset();  // which ends those that are still in flight
  return lookups;
}

class Names {
 public:
  explicit Names(std::string server) : server_(std::move(server)) {}

  std::vector<std::string> Of(std::span<const Address> addresses) {
    const absl::MutexLock lock(&mutex_);
    const Micros now = SystemClock().Steady();
    absl::erase_if(known_, [now](const auto& entry) { return entry.second.until <= now; });
    std::vector<Address> missing;
    for (const Address& address : addresses) {
      if (!known_.contains(address) && missing.size() < kMostLookups) missing.push_back(address);
    }
    if (!missing.empty()) {
      for (Lookup& lookup : Resolve(server_, missing))
        known_[lookup.address] = {std::move(lookup.name), now + kMemory};
    }
    std::vector<std::string> names;
    for (const Address& address : addresses)
      names.push_back(known_.contains(address) ? known_[address].name : "");
    return names;
  }

 private:
  struct Known {
    std::string name;
    Micros until = 0;
  };

  const std::string server_;
  absl::Mutex mutex_;
  absl::flat_hash_map<Address, Known> known_ ABSL_GUARDED_BY(mutex_);
};

std::string ServerOf(const std::string& resolver) {
  if (resolver == kSystem) return resolver;
  const std::optional<Endpoint> server =
      Address::Parse(resolver) ? Endpoint{resolver, kDnsPort} : Endpoint::Parse(resolver);
  if (!server || !Address::Parse(server->host))
    throw Error("reverse DNS: \"{:.60}\" is neither \"system\" nor a resolver's ADDRESS[:PORT]", resolver);
  return server->ToString();
}

}  // namespace

std::function<std::vector<std::string>(std::span<const Address>)> ReverseDns(const std::string& resolver) {
  if (resolver.empty()) return {};
  return std::bind_front(&Names::Of, std::make_shared<Names>(ServerOf(resolver)));
}

}  // namespace ripplemap
