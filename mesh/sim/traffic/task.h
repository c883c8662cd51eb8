#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "mesh/sim/traffic/flow_log.h"
#include "mesh/sim/traffic/nanos.h"
#include "mesh/sim/traffic/program.h"
#include "mesh/sim/traffic/random.h"

namespace ripplemesh::sim {

// One call from its connect to its return, or one run of a client's steps. It waits for one thing at a
// time: an event of its own, a worker, or its calls.
struct alignas(64) Task {
  enum class Event : uint8_t {
    kArrival,  // an open client's next run is due
    kRun,      // a closed client's user starts again
    kBorrow,   // a pooled call looks for an idle connection
    kStart,    // the first packet reaches the server's host
    kRequest,  // the request asks for a worker
    kRelease,  // a worker becomes free
    kReply,    // the reply reaches the server's injector
    kReturn,   // the caller has the reply, in another region or on a pooled connection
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
  bool reply_is_watched = false;

  Nanos client_start = 0;
  Nanos server_start = 0;
  Nanos caller_free = 0;  // when its caller has started all of the step's calls, and can send requests
  FlowEntry* client_entry = nullptr;  // valid until its span is sealed
  FlowEntry* server_entry = nullptr;
  uint16_t client_port = 0;

  void Warm() const {
    Prefetch(&time);
    Prefetch(&client_port);
  }
};

// Owns tasks, and hands the most recently freed out first, while it is still in the cache.
class TaskPool {
 public:
  // The caller sets the fields that its task's role needs: the others are left over from an earlier use.
  Task* New(Task::Role role, Random random, ProcessId process) {
    if (free_.empty()) free_.push_back(&tasks_.emplace_back());
    Task* task = free_.back();
    free_.pop_back();
    task->role = role;
    task->random = random;
    task->process = process;
    task->parent = nullptr;
    task->holds = 0;
    return task;
  }
  void Free(Task* task) { free_.push_back(task); }
  size_t in_use() const { return tasks_.size() - free_.size(); }

 private:
  std::deque<Task> tasks_;
  std::vector<Task*> free_;
};

}  // namespace ripplemesh::sim
