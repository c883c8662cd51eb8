#include "roles/collector/exports/receiver.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <span>

#include "formats/netflow/decode/decoder.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kBlockBytes = 1 << 20;
constexpr size_t kBlocksKept = 32;
constexpr int kPollMs = 100;
constexpr size_t kMaxConnectionsEach = 16;
constexpr size_t kLengthPrefix = 4;
constexpr Micros kGatherTime =
    8 * kMillisecond;  // waking for every datagram would cost more than decoding it
// Of datagrams and reads. Only a flood reaches it, which would otherwise keep the taker out. Stopping before
// the sockets are empty puts datagrams out of order.
constexpr int kMostSteps = 500'000;
constexpr int64_t kNanosPerMicro = 1000;
constexpr int kMostLastReads = 16;

// An exporter that loses power leaves its connection behind, and the kernel then finds that out.
void KeepAlive(const Descriptor& socket) {
  constexpr int kOn = 1;
  constexpr int kSeconds = 30;
  setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &kOn, sizeof kOn);
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
    setsockopt(socket.get(), IPPROTO_TCP, option, &kSeconds, sizeof kSeconds);
}

}  // namespace

Receiver::Receiver(const std::string& listen, const std::vector<Address>& allowed, const Clock& clock,
                   Metrics& metrics, Drops& drops)
    : clock_(clock),
      refused_(metrics.Counter("export_refused_total",
                               "Datagrams and connections from addresses that aren't allowed.")),
      drops_(drops),
      tcp_(ListenForTcp(listen)),
      udp_(listen),
      buffer_(kBlockBytes) {
  for (const Address& address : allowed) allowed_.emplace(address, allowed_.size());
  thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
}

void Receiver::Take(Arrivals& arrivals) {
  arrivals.entries.clear();
  arrivals.blocks.resize(std::min(arrivals.blocks.size(), kBlocksKept));
  for (std::string& block : arrivals.blocks) block.clear();
  arrivals.full_blocks = 0;
  {
    const std::scoped_lock lock(mutex_);
    std::swap(arrivals, queued_);
  }
  std::ranges::stable_sort(arrivals.entries, {}, &Arrivals::Entry::exporter);
}

uint64_t Receiver::CountOverflows() {
  const uint32_t total = udp_.CountDrops();
  const uint32_t dropped = total - std::exchange(socket_drops_, total);
  drops_.Add(Drop::kSocketFull, dropped);
  return overflows_ += dropped;
}

void Receiver::Stop() {
  thread_ = {};
  ReadDatagrams();
  for (Connection& connection : connections_) Drain(connection);
  connections_.clear();
}

bool Receiver::Full() const {
  return queued_.full_blocks * kBlockBytes + queued_.entries.size() * sizeof(Arrivals::Entry) >
         kMaxQueuedBytes;
}

void Receiver::Queue(Sender& sender, std::string_view message, Micros now) {
  std::vector<std::string>& blocks = queued_.blocks;
  size_t& full = queued_.full_blocks;
  if (full < blocks.size() && blocks[full].size() + message.size() > kBlockBytes) ++full;
  if (full == blocks.size()) blocks.emplace_back().reserve(kBlockBytes);
  const std::string_view block = blocks[full].append(message);
  queued_.entries.push_back({sender.exporter, sender.session, block.substr(block.size() - message.size()),
                             now, std::exchange(sender.is_new, false)});
}

void Receiver::Run(const std::stop_token& stop) {
  std::vector<pollfd> waits;
  while (!stop.stop_requested()) {
    if (std::unique_lock lock(mutex_); Full()) {
      lock.unlock();
      ++overflows_;
      SleepFor(kMillisecond);
      continue;
    }
    waits = {{udp_.descriptor(), POLLIN}, {tcp_.get(), POLLIN}};
    for (const Connection& connection : connections_) waits.push_back({connection.socket.get(), POLLIN});
    poll(waits.data(), waits.size(), kPollMs);
    if (waits[0].revents != 0) ReadDatagrams();
    auto wait = waits.begin() + 2;
    for (auto connection = connections_.begin(); connection != connections_.end(); ++wait) {
      const bool open = wait->revents == 0 || ReadStream(*connection) != Outcome::kEnded;
      if (!open) End(*connection);
      connection = open ? std::next(connection) : connections_.erase(connection);
    }
    if (waits[1].revents != 0) Accept();
  }
}

std::optional<Receiver::Sender> Receiver::Allowed(const SocketAddress& from) {
  const auto found = allowed_.find(from.address());
  if (found != allowed_.end()) return Sender{found->second, from.port()};
  refused_.Increment();
  drops_.Add(Drop::kUnlistedSender, 1);
  return std::nullopt;
}

// Nothing is taken until the sockets are empty, since only then can the datagrams be put back in order.
void Receiver::ReadDatagrams() {
  std::unique_lock lock(mutex_);
  const size_t before = queued_.entries.size();
  int steps = 0;
  const DatagramPort::Visitor queue = [&](const SocketAddress& from, std::string_view bytes,
                                          int64_t stamp_ns) {
    ++steps;
    std::optional<Sender> sender = Allowed(from);
    if (!sender) return;
    Queue(*sender, bytes, /*now=*/0);
    queued_.entries.back().stamp_ns = stamp_ns;
  };
  while (steps < kMostSteps && !Full() && udp_.ReadSome(queue)) ++steps;
  const std::span fresh = std::span(queued_.entries).subspan(before);
  std::ranges::stable_sort(fresh, {}, &Arrivals::Entry::stamp_ns);
  const Micros now = clock_.Now();
  for (Arrivals::Entry& entry : fresh)
    entry.time = now - (fresh.back().stamp_ns - entry.stamp_ns) / kNanosPerMicro;
  lock.unlock();
  SleepFor(kGatherTime);
}

// Past the limit, the connection that has been idle longest gives way. If its exporter is alive, the next
// message on it is lost without an error.
void Receiver::Accept() {
  SocketAddress from;
  socklen_t length = sizeof from;
  Descriptor socket(accept4(tcp_.get(), &from.any, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
  const std::optional<Sender> sender = socket ? Allowed(from) : std::nullopt;
  if (!sender) return;
  const auto same = [&](const Connection& other) { return other.sender.exporter == sender->exporter; };
  if (static_cast<size_t>(std::ranges::count_if(connections_, same)) == kMaxConnectionsEach) {
    const auto idle = std::ranges::min_element(
        connections_, {}, [&](const Connection& other) { return std::pair(!same(other), other.active_in); });
    Drain(*idle);
    connections_.erase(idle);
    drops_.Add(Drop::kConnectionClosed, 1, from.address().ToString());
  }
  KeepAlive(socket);
  connections_.push_back({.socket = std::move(socket),
                          .sender = {sender->exporter, sender->session | kOverTcp, /*is_new=*/true},
                          .active_in = ++turns_});
}

void Receiver::Drain(Connection& connection) {
  for (int left = kMostLastReads; left > 0 && ReadStream(connection) == Outcome::kRead;) --left;
  End(connection);
}

// What is left is queued, to count as malformed.
void Receiver::End(Connection& connection) {
  const Micros now = clock_.Now();
  const std::scoped_lock lock(mutex_);
  if (!connection.partial.empty())
    Queue(connection.sender, std::string_view(connection.partial).substr(0, kLengthPrefix), now);
  if (connection.sender.is_new) return;
  Queue(connection.sender, "", now);
  queued_.entries.back().ends_session = true;
}

// A stream that has lost its framing has ended too.
Receiver::Outcome Receiver::ReadStream(Connection& connection) {
  const ssize_t count = read(connection.socket.get(), buffer_.data(), buffer_.size());
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return Outcome::kEmpty;
  connection.active_in = ++turns_;
  connection.partial.append(buffer_.data(), std::max<ssize_t>(count, 0));
  const Micros now = clock_.Now();
  const std::scoped_lock lock(mutex_);
  Cursor stream(connection.partial);
  bool open = count > 0;
  while (stream.rest().size() >= kLengthPrefix) {
    const std::optional<size_t> length = MessageLength(stream.rest());
    open &= length.has_value();
    if (!length || *length > stream.rest().size()) break;
    Queue(connection.sender, stream.Take(*length), now);
  }
  connection.partial.erase(0, connection.partial.size() - stream.rest().size());
  return open ? Outcome::kRead : Outcome::kEnded;
}

}  // namespace ripplemap::netflow
