#include "questions/dns/reverse_dns.h"

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/synchronization/mutex.h>
#include <ares.h>
#include <arpa/nameser.h>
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
constexpr Micros kRestAfterFailure = 30 * kSecond;

struct Lookup {
  Address address;
  size_t* in_flight;
  std::optional<std::string> name;
};

using Channel = std::unique_ptr<ares_channeldata, decltype(&ares_destroy)>;

Channel Open(const std::string& server) {
  char only_files[] = "f";
  ares_options options = {.timeout = kTryMs, .tries = 2, .lookups = only_files};
  const bool own = server != kSystem;
  ares_channel opened = nullptr;
  int status = ares_init_options(&opened, &options, ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_LOOKUPS);
  Channel channel(opened, ares_destroy);
  if (status == ARES_SUCCESS && own) status = ares_set_servers_ports_csv(opened, server.c_str());
  if (status != ARES_SUCCESS) throw Error("reverse DNS: {}", ares_strerror(status));
  return channel;
}

std::span<const uint8_t> BytesOf(const Address& address) {
  return std::span(address.bytes).last(address.IsV4() ? sizeof(in_addr) : sizeof(in6_addr));
}

int FamilyOf(const Address& address) { return address.IsV4() ? AF_INET : AF_INET6; }

std::string QuestionAbout(const Address& address) {
  std::string name = address.IsV4() ? "in-addr.arpa" : "ip6.arpa";
  for (const int byte : BytesOf(address))
    name.insert(0,
                address.IsV4() ? fmt::format("{}.", byte) : fmt::format("{:x}.{:x}.", byte & 0xf, byte >> 4));
  return name;
}

// It answers at once.
void ReadHostsFile(ares_channel channel, Lookup& lookup) {
  const auto done = [](void* argument, int status, int /*timeouts*/, hostent* host) {
    if (status == ARES_SUCCESS) static_cast<Lookup*>(argument)->name = absl::AsciiStrToLower(host->h_name);
  };
  const auto bytes = BytesOf(lookup.address);
  ares_gethostbyaddr(channel, bytes.data(), static_cast<int>(bytes.size()), FamilyOf(lookup.address), done,
                     &lookup);
}

// ares_gethostbyaddr would report a resolver's failure as an address without a name.
void Send(ares_channel channel, Lookup& lookup) {
  const auto done = [](void* argument, int status, int /*timeouts*/, unsigned char* reply, int length) {
    Lookup& answered = *static_cast<Lookup*>(argument);
    const auto bytes = BytesOf(answered.address);
    hostent* host = nullptr;
    if (status == ARES_SUCCESS)
      status = ares_parse_ptr_reply(reply, length, bytes.data(), static_cast<int>(bytes.size()),
                                    FamilyOf(answered.address), &host);
    if (status == ARES_SUCCESS) answered.name = absl::AsciiStrToLower(host->h_name);
    if (status == ARES_ENOTFOUND || status == ARES_ENODATA) answered.name = "";
    ares_free_hostent(host);
    --*answered.in_flight;
  };
  ++*lookup.in_flight;
  ares_query(channel, QuestionAbout(lookup.address).c_str(), ns_c_in, ns_t_ptr, done, &lookup);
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
      Lookup& lookup = lookups.emplace_back(Lookup{addresses[lookups.size()], &in_flight});
      if (server == kSystem) ReadHostsFile(channel.get(), lookup);
      if (!lookup.name) Send(channel.get(), lookup);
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

  ReverseNames Of(std::span<const Address> addresses) {
    const absl::MutexLock lock(&mutex_);
    const Micros now = SystemClock().Steady();
    absl::erase_if(known_, [now](const auto& entry) { return entry.second.asked + kMemory <= now; });
    std::vector<Address> missing;
    for (const Address& address : addresses) {
      if (!known_.contains(address) && missing.size() < kMostLookups) missing.push_back(address);
    }
    for (const Address& address : addresses) {
      const auto found = known_.find(address);
      if (found != known_.end() && !found->second.name && found->second.asked + kRestAfterFailure <= now &&
          missing.size() < kMostLookups)
        missing.push_back(address);
    }
    if (!missing.empty()) {
      for (Lookup& lookup : Resolve(server_, missing)) known_[lookup.address] = {std::move(lookup.name), now};
    }
    ReverseNames names;
    for (const Address& address : addresses)
      names.push_back(known_.contains(address) ? known_[address].name : std::nullopt);
    return names;
  }

 private:
  struct Known {
    std::optional<std::string> name;
    Micros asked = 0;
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

std::function<ReverseNames(std::span<const Address>)> ReverseDns(const std::string& resolver) {
  if (resolver.empty()) return {};
  return std::bind_front(&Names::Of, std::make_shared<Names>(ServerOf(resolver)));
}

}  // namespace ripplemap
