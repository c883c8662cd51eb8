#pragma once

#include <map>
#include <vector>

#include "mesh/process/loop.h"
#include "mesh/process/wire.h"

namespace ripplemesh {

// What a process did with one callee.
struct CallCounts {
  uint64_t connections = 0;  // opened
  uint64_t answered = 0;
  uint64_t failed = 0;
  double waited_s = 0;  // for the answered calls, in all

  CallCounts& operator+=(const CallCounts& other);
};

// One instance of a callee.
struct Peer {
  asio::ip::tcp::endpoint address;
  uint32_t handshake_turns = 0;
  bool udp = false;
};

// Opens `socket`, connects it and goes through the handshake. Returns whether all went well.
Task<bool> Connect(Socket& socket, const Peer& peer, CallCounts& counts);

// Sends a request on a connection that has no other, and returns whether it was answered.
Task<bool> Exchange(Socket& socket, Request request);

// The same two for UDP. A lost datagram is not sent again.
Task<bool> Connect(UdpSocket& socket, const Peer& peer, CallCounts& counts);
Task<bool> Exchange(UdpSocket& socket, Request request);

// One connection on which any number of requests overlap, as in HTTP/2. It opens when it is first needed, and
// again after it has broken.
class MultiplexedConnection {
 public:
  // All three must outlive it, and it must outlive the loop's run.
  MultiplexedConnection(Loop& loop, const Peer& peer, CallCounts& counts)
      : loop_(loop), peer_(peer), counts_(counts), socket_(loop.executor()) {}

  // Returns whether the request was answered.
  Task<bool> Exchange(Request request);

 private:
  enum class State { kClosed, kOpening, kOpen };
  struct Pending {
    Request request;
    WaitGroup end;
    bool answered = false;
  };

  Task<> Carry();
  void Send(const Request& request);

  Loop& loop_;
  const Peer& peer_;
  CallCounts& counts_;
  Socket socket_;
  State state_ = State::kClosed;
  std::map<uint32_t, Pending*> pending_;  // by ID
};

}  // namespace ripplemesh
