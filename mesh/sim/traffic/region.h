#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "mesh/process/arrivals.h"
#include "mesh/sim/traffic/counters.h"
#include "mesh/sim/traffic/event_queue.h"
#include "mesh/sim/traffic/flow_log.h"
#include "mesh/sim/traffic/injectors.h"
#include "mesh/sim/traffic/mail.h"
#include "mesh/sim/traffic/options.h"
#include "mesh/sim/traffic/partition.h"
#include "mesh/sim/traffic/program.h"
#include "mesh/sim/traffic/task.h"

namespace ripplemesh::sim {

// A connection that stays open, from the process that pools it to the instance that it leads to.
struct PooledConnection {
  ProcessId client = 0;
  ProcessId server = 0;
  Nanos opened = 0;
};

// Simulates the processes of some hosts, on one thread.
//
// A task needs an event only where it meets others: at an injector, a worker pool or a connection pool.
// Between those it runs ahead of the queue's clock, since nothing can change what it does there.
class alignas(64) Region {
 public:
  // Keeps references to all but `mesh`.
  Region(const Mesh& mesh, const Program& program, const Partition& partition, uint32_t id,
         const TrafficOptions& options, Mail& mail, SpareChunks& spares);

  // Handles every event before `limit`. The zone's other regions must have run the window before; if it
  // `begins_stretch`, all regions must have. Throws Error if requests pile up without bound.
  void RunWindow(Nanos limit, bool begins_stretch);

  Injectors& injectors() { return injectors_; }
  FlowLog& log() { return log_; }
  // Oldest first. The caller removes those that it has counted.
  std::deque<PooledConnection>& newly_pooled() { return newly_pooled_; }
  const TrafficCounters& counters() const { return counters_; }
  const std::vector<CallCounters>& call_counters() const { return call_counters_; }

 private:
  struct Workers {
    uint32_t busy = 0;
    Task* first_waiting = nullptr;
    Task* last_waiting = nullptr;
  };
  struct Source {
    Arrivals arrivals;
    uint32_t client = 0;
  };

  // Clients.
  void AddClient(const Mesh& mesh, uint32_t index);
  void StartOpenRun(Task* source);
  void StartRun(Task* run, Nanos now);
  void EndRun(Task* run, Nanos now);

  // Steps.
  void RunSteps(Task* task, Nanos now);
  Nanos StartCalls(Task* task, Range calls, Nanos now);
  Nanos NextTick(ProcessId process, Nanos period, Nanos now) const;
  void EndSteps(Task* task, Nanos now);
  void TakeWorker(Task* task);
  void ReleaseWorker(Task* release);

  // The life of a call, in order.
  void Dial(Task* call, Nanos now);
  void Borrow(Task* call);
  void Connect(Task* call, Nanos now);
  void Accept(Task* call);
  void Reply(Task* call, Nanos now);
  void TryReply(Task* call);
  void Deliver(Task* call, Nanos now);
  void Return(Task* call, Nanos now);

  void Warm(const std::vector<Task*>& due) const;
  void Dispatch(Task* task);
  void CheckBacklog() const;
  const Process& process(ProcessId id) const { return program_.processes()[id]; }
  uint32_t RegionOf(ProcessId id) const { return partition_.RegionOf(process(id).host); }
  bool InZone(uint32_t region) const { return partition_.ZoneOf(region) == partition_.ZoneOf(id_); }

  // One packet's way between the ends of a call.
  Nanos Hop(Task* call) const {
    const Process& client = process(call->caller);
    const Process& server = process(call->process);
    const Nanos wire =
        client.host == server.host ? program_.loopback() : program_.OneWay(client.site, server.site);
    return wire + physics_.hop.Draw(call->random);
  }

  void Schedule(Task* task, Task::Event event, Nanos time) { Send(task, event, time, id_); }
  void Send(Task* task, Task::Event event, Nanos time, uint32_t region) {
    task->event = event;
    task->time = time;
    if (region == id_) {
      queue_.Push(task);
    } else {
      mail_.Post(InZone(region) ? window_ : stretch_, id_, region, task);
    }
  }

  const Program& program_;
  const Partition& partition_;
  const uint32_t id_;
  const uint64_t seed_;
  const size_t most_in_flight_;
  const Physics physics_;
  TaskPool tasks_;
  EventQueue queue_;
  Mail& mail_;
  std::vector<uint32_t> near_peers_;  // the zone's other regions
  std::vector<uint32_t> far_peers_;
  uint64_t window_ = 0;
  uint64_t stretch_ = 0;
  std::vector<Task*> received_;
  std::vector<Task*> started_;  // by the step in hand
  std::vector<Source> sources_;
  std::vector<Workers> workers_;                                                     // by process
  std::vector<uint32_t> ports_taken_;                                                // by host
  absl::flat_hash_map<std::pair<ProcessId, ProcessId>, uint32_t> idle_connections_;  // by client and server
  std::deque<PooledConnection> newly_pooled_;
  Injectors injectors_;
  FlowLog log_;
  TrafficCounters counters_;
  std::vector<CallCounters> call_counters_;
};

}  // namespace ripplemesh::sim
