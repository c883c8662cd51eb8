#pragma once

#include <cstdint>

#include "mesh/arrivals/random.h"
#include "mesh/sim/traffic/flow_log.h"
#include "mesh/sim/traffic/nanos.h"
#include "mesh/sim/traffic/program.h"

namespace ripplemesh::sim {

// One call from its connect to its return, or one run of a client's steps. It waits for one thing at a
// time: an event of its own, a worker, or its calls.
struct alignas(64) Task {
  enum class Event : uint8_t {
    kArrival,  // an open client's next run is due
    kRun,      // a closed client's user starts again
    kBorrow,   // a pooled call looks for an idle connection
    kStart,    // the first packet reaches the server's injector
    kRequest,  // the request asks for a worker
    kRelease,  // a worker becomes free
    kReply,    // the reply reaches the server's injector
    kReturn,   // the caller has the reply, and must be told in its own region
  };
  enum class Role : uint8_t { kCall, kAfterReply, kOpenRun, kClosedRun, kTimer };

  Nanos time = 0;  // of its event; while it waits for calls, of their latest return so far
  Task* next = nullptr;
  Random random;
  Task* parent = nullptr;  // null if nothing waits for it
  ProcessId process = 0;
  ProcessId caller = 0;
  uint32_t op = 0;
  uint32_t origin = 0;  // the call site of a call, the client of a run, or the source of a kArrival
  uint32_t pending_calls = 0;
  uint32_t repeats_left = 0;
  uint32_t holds = 0;  // on it, and on all that it has waited for
  Event event = Event::kStart;
  Role role = Role::kCall;
  bool stays_open = false;
  bool reply_is_considered = false;

  Nanos client_start = 0;
  Nanos server_start = 0;
  Nanos caller_free = 0;  // when its caller has started all of the step's calls, and can send requests
  FlowEntry* client_entry = nullptr;  // valid until its span is sealed
  FlowEntry* server_entry = nullptr;
  uint64_t born_in = 0;     // the turn in which its parent started it
  uint32_t start_bits = 0;  // for the injector's decisions
  uint32_t reply_bits = 0;
  uint16_t client_port = 0;

  void Warm() const {
    PrefetchToWrite(&time);
    PrefetchToWrite(&client_port);
  }
};

}  // namespace ripplemesh::sim
