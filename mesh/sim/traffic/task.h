#pragma once

#include <array>
#include <cstdint>

#include "mesh/arrivals/random.h"
#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/nanos.h"
#include "mesh/sim/traffic/prefetch.h"
#include "mesh/sim/traffic/program.h"

namespace ripplemesh::sim {

// One call from its connect to its return, or one run of a client's steps. It waits for one thing at a
// time: an event of its own, a worker, or its calls.
struct alignas(64) Task {
  enum class Event : uint8_t {
    kAdmit = kRequestIn,  // the request reaches the server's injector
    kLeave = kReplyOut,   // the reply reaches the server's injector
    kReceive,             // the reply reaches the caller's host
    kArrival,             // an open client's next run is due
    kRun,                 // a closed client's user starts again
    kBorrow,              // a pooled call looks for an idle connection
    kWork,                // the request asks for a worker
    kRelease,             // a worker becomes free
    kReturn,              // the caller has the reply, and must be told in its own region
  };
  enum class Role : uint8_t { kCall, kAfterReply, kOpenRun, kClosedRun, kTimer };

  Nanos time = 0;  // of its event; while it waits for calls, of their latest return so far
  Task* next = nullptr;
  Random random;
  Task* parent = nullptr;  // null if nothing waits for it
  ProcessId process = 0;
  LinkId link = 0;
  uint32_t op = 0;
  uint32_t origin = 0;  // the call site of a call, the client of a run, or the source of a kArrival
  uint32_t pending_calls = 0;
  uint32_t repeats_left = 0;
  uint32_t holds = 0;  // on it, and on all that it has waited for
  Event event = Event::kAdmit;
  Role role = Role::kCall;
  uint16_t home = 0;  // the caller's region

  Nanos client_start = 0;
  Nanos server_start = 0;
  Nanos caller_free = 0;  // when its caller has started all of the step's calls, and can send requests
  uint64_t born_in = 0;   // the turn in which its parent started it
  RouteId route = 0;
  // Of the present exchange, which is a handshake turn or the call itself.
  uint32_t name = 0;
  std::array<uint16_t, kStopCount> draws{};  // against the rules' shares
  uint32_t delay_us = 0;       // of the holds on it, and on the worst chain of calls that it has waited for
  uint32_t step_delay_us = 0;  // the same of its present step's calls
  uint16_t port = 0;
  uint8_t turns_left = 0;  // of the handshake, this one included
  bool pooled = false;
  bool reused = false;          // its connection was open already
  bool first_exchange = false;  // on a new connection
  bool new_port = false;   // so the records show one. A pool that isn't followed draws a port for each call
  bool uncounted = false;  // a call earns budget once at most, however many turns it takes
  bool held_by_server = false;
  bool owed = false;     // a swap has put its hold off until the answer
  bool counted = false;  // as a request, by its present exchange
  // Whether an agent follows the process that runs its steps, and the one that made it.
  bool followed = false;
  bool caller_followed = false;

  // These are read only then.
  struct Cause {
    Nanos came = 0;
    uint32_t answer = 0;  // as in Deed
    ProcessId process = 0;
  };
  Cause serves;
  Cause made_for;
  Nanos sent = 0;

  void Warm() const {
    PrefetchToWrite(&time);
    PrefetchToWrite(&port);
  }
  bool at_injector() const { return event <= Event::kLeave; }
  Stop stop() const { return static_cast<Stop>(event); }  // if it is at one
  bool multiplexed() const { return port >= kFirstSharedPort; }
};

}  // namespace ripplemesh::sim
