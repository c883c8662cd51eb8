#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "mesh/process/connection.h"
#include "mesh/process/script.h"

namespace ripplemesh {

using CallTally = std::map<uint32_t, CallCounts>;  // by Call::service

// Makes one loop's calls, and keeps its pooled connections.
class Caller {
 public:
  Caller(Loop& loop, const std::map<uint32_t, ScriptTarget>& targets);

  // Makes the call once. A call that is refused, or goes unanswered, is counted and not tried again.
  Task<> Make(const Call& call, RequestName cause);

  const CallTally& tally() const { return tally_; }

 private:
  struct Pool {
    Peer peer;
    std::vector<Socket> idle;
    std::vector<UdpSocket> idle_udp;
    std::optional<MultiplexedConnection> multiplexed;
  };

  Task<bool> Send(Pool& pool, CallCounts& counts, Request request, bool pooled);
  // Takes its socket from `idle`, and leaves it there, unless that is null.
  template <typename AnySocket>
  Task<bool> ExchangeAlone(const Peer& peer, std::vector<AnySocket>* idle, CallCounts& counts,
                           Request request);

  Loop& loop_;
  std::map<uint32_t, std::deque<Pool>> pools_;  // by Call::service, one for each instance
  CallTally tally_;
};

}  // namespace ripplemesh
