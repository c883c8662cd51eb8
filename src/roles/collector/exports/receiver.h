#pragma once

#include <absl/container/flat_hash_map.h>
#include <netinet/in.h>

#include <atomic>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "formats/netflow/decode/flow.h"
#include "formats/netflow/ingest/drops.h"
#include "plumbing/base/address.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/descriptor.h"
#include "plumbing/metrics/metrics.h"
#include "roles/collector/exports/sockets.h"

namespace ripplemap::netflow {

// Messages by exporter, so that the state of each is fetched into the cache once, and then in the order of
// their arrival.
struct Arrivals {
  struct Entry {
    size_t exporter;  // its position among the allowed addresses
    Session session;
    std::string_view message;  // in `blocks`
    Micros time;
    bool opens_session;         // the first of a TCP connection
    bool ends_session = false;  // it has no message, and says that its TCP connection is closed
    int64_t stamp_ns = 0;       // of a datagram
  };
  std::vector<Entry> entries;
  // Growing one buffer would keep the socket unread for as long as it takes to copy it.
  std::vector<std::string> blocks;
  size_t full_blocks = 0;
};

// Takes UDP datagrams, and IPFIX over TCP, from allowed addresses only. It reads on a thread of its own, so
// that the kernel's small buffer is emptied while the caller is busy.
class Receiver {
 public:
  // Once this much waits to be taken, it stops reading. The taker needs about 0.2 s of CPU for so much.
  static constexpr size_t kMaxQueuedBytes = 64 << 20;

  // Listens for both on ADDRESS:PORT. Throws Error if it can't.
  Receiver(const std::string& listen, const std::vector<Address>& allowed, const Clock& clock,
           Metrics& metrics, Drops& drops);

  // Replaces `arrivals` with all that has come since the last call. Only one thread may call it.
  void Take(Arrivals& arrivals);
  // Counts the datagrams that the kernel has dropped. Returns a number that rises with those, and whenever
  // the queue is full. One thread at a time may call it, and it waits for no other.
  uint64_t CountOverflows();
  // Reads what the sockets still hold, for a last call of Take, and then no more.
  void Stop();

 private:
  struct Sender {
    size_t exporter;
    Session session;
    bool is_new = false;  // a TCP connection with no message yet
  };
  struct Connection {
    Descriptor socket;
    Sender sender;
    std::string partial;
    uint64_t active_in = 0;  // by `turns_`
  };

  void Run(const std::stop_token& stop);
  std::optional<Sender> Allowed(const SocketAddress& from);
  void ReadDatagrams();
  void Accept();
  enum class Outcome { kRead, kEmpty, kEnded };
  Outcome ReadStream(Connection& connection);
  void Drain(Connection& connection);
  void End(Connection& connection);
  void Queue(Sender& sender, std::string_view message, Micros now);  // needs the mutex
  bool Full() const;                                                 // so does this

  absl::flat_hash_map<Address, size_t> allowed_;
  const Clock& clock_;
  prometheus::Counter& refused_;
  Drops& drops_;
  uint32_t socket_drops_ = 0;  // as of the last CountOverflows
  std::atomic<uint64_t> overflows_ = 0;
  Descriptor tcp_;
  DatagramPort udp_;
  std::list<Connection> connections_;
  uint64_t turns_ = 0;  // of reading and accepting
  std::vector<char> buffer_;
  std::mutex mutex_;
  Arrivals queued_;  // guarded by mutex_
  std::jthread thread_;
};

}  // namespace ripplemap::netflow
