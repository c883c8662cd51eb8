#pragma once

#include <functional>
#include <vector>

#include "formats/netflow/decode/flow.h"
#include "formats/netflow/ingest/known_servers.h"

namespace ripplemap::netflow {

// Finds the client of flows for which neither the record nor the catalog tells it. Of a connection's two
// directions the client's starts first, and a socket that talks with several others is a server's. It
// remembers the servers that it finds. Not thread safe.
class Orienter {
 public:
  static constexpr size_t kMaxWaiting = 1 << 18;  // 46 MB, and about 100 MB more while it decides

  struct Waiting {
    size_t exporter = 0;
    Flow flow;
    Micros until = 0;
    Micros arrived = 0;
  };
  // The initiator is unknown for a flow whose time has run out.
  using Sink = std::function<void(const Waiting& waiting, Initiator initiator)>;

  // Returns false if too many wait already.
  bool Add(const Waiting& waiting);
  const std::vector<Waiting>& waiting() const { return waiting_; }
  // For a flow that finds no room to wait: its client, if just one of its ends is a server that was found.
  Initiator Guess(const Waiting& waiting) const { return ByKnownServers(RouteOf(waiting)); }
  // Hands over each flow that can be decided, or can wait no longer, in the order in which they came. With
  // `all`, none can wait.
  void Decide(Micros now, bool all, const Sink& sink);

  KnownServers& servers() { return servers_; }

 private:
  using Socket = KnownServers::Socket;
  using Route = std::pair<Socket, Socket>;  // from and to

  static Route RouteOf(const Waiting& waiting);
  Initiator ByKnownServers(const Route& route) const;

  std::vector<Waiting> waiting_;
  KnownServers servers_;
  Micros pruned_at_ = 0;
};

}  // namespace ripplemap::netflow
