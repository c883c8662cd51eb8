#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "mesh/arrivals/arrivals.h"
#include "mesh/sim/traffic/backlog.h"
#include "mesh/sim/traffic/counters.h"
#include "mesh/sim/traffic/dial_queue.h"
#include "mesh/sim/traffic/event_queue.h"
#include "mesh/sim/traffic/followers.h"
#include "mesh/sim/traffic/injectors.h"
#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/mail.h"
#include "mesh/sim/traffic/message_log.h"
#include "mesh/sim/traffic/options.h"
#include "mesh/sim/traffic/partition.h"
#include "mesh/sim/traffic/program.h"
#include "mesh/sim/traffic/tally.h"
#include "mesh/sim/traffic/task_pool.h"

namespace ripplemesh::sim {

// What the regions of one network have in common.
struct Commons {
  Commons(const Mesh& mesh, const TrafficOptions& options)
      : program(mesh, options.portion),
        partition(mesh, options.regions),
        links(mesh, program, partition),
        followers(program, links),
        injectors(program, links, mesh.hosts.size(), options),
        mail(partition.regions()) {}

  const Program program;
  const Partition partition;
  Links links;
  Followers followers;
  Injectors injectors;
  Mail mail;
  Nanos horizon = 0;     // until then no rule changes, and no tick of the budget ends
  Nanos span_start = 0;  // of the span that the horizon is in
  SpareChunks spare_chunks;
  SpareTasks spare_tasks;
};

// Handles the events of some hosts, on one thread.
//
// A task needs an event only where it meets others: at an injector, a worker pool or a connection pool.
// Between those it runs ahead of the queue's clock, and so do its calls, on any host, since nothing can
// change what they do. One region's work in one window is a turn.
class alignas(64) Region {
 public:
  // Keeps a reference to `commons`.
  Region(const Mesh& mesh, Commons& commons, uint32_t id, const TrafficOptions& options);

  // Handles every event before `limit`. The zone's other regions must have run the window before; if it
  // `begins_stretch`, all regions must have.
  void RunWindow(Nanos limit, bool begins_stretch);

  Tally& tally() { return tally_; }
  const TaskPool& tasks() const { return tasks_; }
  MessageLog& log() { return log_; }
  // A link for each connection that a pool has opened. The caller empties it.
  std::vector<LinkId>& newly_pooled() { return newly_pooled_; }
  const TrafficCounters& counters() const { return counters_; }
  const std::vector<CallCounters>& call_counters() const { return call_counters_; }

 private:
  struct Workers {
    uint32_t busy = 0;  // with those in `ends`
    // When workers become, or became, free. These need no event while nothing waits.
    std::vector<Nanos> ends;
    Task* first_waiting = nullptr;
    Task* last_waiting = nullptr;
  };
  // A swap's hold that awaits the answer.
  struct Debt {
    Nanos since = 0;
    size_t place = 0;  // of its entry in the log
    uint16_t hold_us = 0;
  };
  struct Source {
    Arrivals arrivals;
    uint32_t client = 0;
  };

  // Clients.
  void AddClient(const Mesh& mesh, const Client& client, uint32_t index);
  void StartOpenRun(Task* source);
  void StartRun(Task* run, Nanos now);
  void EndRun(Task* run, Nanos now);

  // Steps.
  void RunSteps(Task* task, Nanos now);
  Nanos StartCalls(Task* task, Range calls, Nanos now);
  Nanos NextTick(ProcessId process, Nanos period, Nanos now) const;
  void EndSteps(Task* task, Nanos now);
  void TakeWorker(Task* task);
  void EndWork(ProcessId id, Nanos end);
  void ReleaseWorker(Task* release);

  // The life of a call, in order.
  void Start(Task* call, Nanos now);
  void Aim(Task* call);
  void Dial(Task* call, Nanos now);
  void Borrow(Task* call);
  void Reuse(Task* call, Nanos now);
  void Connect(Task* call, Nanos now);
  void Request(Task* call, Nanos now);
  void Arrive(Task* call, Nanos now);
  void Admit(Task* call, Nanos now);
  void Ask(Task* call, Nanos now);
  void Reply(Task* call, Nanos now);
  void Leave(Task* call, Nanos now);
  void Receive(Task* call, Nanos now);
  void Return(Task* call, Nanos now);

  // What those share.
  Nanos Handshake(Task* call, Nanos syn_arrived) const;
  // Whether it matters which of its pool's connections the call gets.
  bool Borrows(const Task* call) const {
    return call->pooled && (links_[call->link].follows_pool() || (pool_ports_ && !call->multiplexed()));
  }
  bool IsConsidered(const Task* call, Stop stop) const {
    return Injectors::Considers(links_[call->link], stop, call->draws[stop], call->multiplexed());
  }
  static Injectors::Passage PassageOf(const Task* call, Stop stop, Nanos now);
  Nanos Inject(Task* call, Stop stop, Nanos now);
  Nanos Swap(Task* call, Nanos now);
  Nanos HoldOwedAnswer(Task* call, Nanos now);
  void Note(const Task* call, const Link::End& end, bool reply, Nanos now);
  void NoteConnection(const Task* call, const Link::End& end, bool closes, Nanos now);
  void NoteDeed(const Task::Cause& cause, Deed deed, Nanos at, Nanos end);
  void NoteReply(const Task* call, Nanos replied, Nanos read);

  void WarmCalls(const Op& op) const {
    Prefetch(program_.hazards().data() + op.calls.first);
    Prefetch(program_.calls().data() + op.calls.first);
    Prefetch(call_counters_.data() + op.calls.first);
  }
  void Warm(std::span<Task* const> due) const;
  void Dispatch(Task* task);
  void HandleBefore(Nanos limit);
  const Process& process(ProcessId id) const { return program_.processes()[id]; }
  bool InZone(uint32_t region) const { return partition_.ZoneOf(region) == partition_.ZoneOf(id_); }

  // One packet's way between the ends of a call.
  Nanos Hop(Task* call) const {
    const Link& link = links_[call->link];
    const Nanos usual = link.one_way + physics_.hop.Draw(call->random);
    if (!physics_.cloud || link.client.host == link.server.host) return usual;
    return usual + CloudDelay(link.client.host, link.server.host, physics_.cloud_jitter, call->random);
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
  const Links& links_;
  const Followers& followers_;
  const uint32_t id_;
  const uint64_t seed_;
  const Nanos& horizon_;
  const Nanos& span_start_;
  SpareChunks& spare_chunks_;
  const Physics physics_;
  const bool pool_ports_;
  TaskPool tasks_;
  EventQueue queue_;
  Backlog backlog_;
  Mail& mail_;
  std::vector<uint32_t> near_peers_;  // the zone's other regions
  std::vector<uint32_t> far_peers_;
  uint64_t turn_;  // no two regions have the same
  uint64_t window_ = 0;
  uint64_t stretch_ = 0;
  std::vector<Task*> received_;
  DialQueue undialed_;
  std::vector<Task*> started_;  // by the step at hand
  std::vector<Source> sources_;
  std::vector<Workers> workers_;  // by process
  // The ports of each pool's idle connections. The last to come back is the next to be lent.
  absl::flat_hash_map<LinkId, std::vector<uint16_t>> idle_ports_;
  std::vector<LinkId> newly_pooled_;
  absl::flat_hash_map<const Task*, Debt> debts_;
  Injectors& injectors_;
  Tally tally_;
  MessageLog log_;
  TrafficCounters counters_;
  std::vector<CallCounters> call_counters_;
};

}  // namespace ripplemesh::sim
