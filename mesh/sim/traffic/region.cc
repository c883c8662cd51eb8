// A region's event loop, its clients and its steps. region_calls.cc has the life of a call.
#include "mesh/sim/traffic/region.h"

#include <algorithm>
#include <cmath>

#include "mesh/sim/traffic/portion.h"

namespace ripplemesh::sim {
namespace {

// Even a closed loop whose steps take no time must let time pass.
constexpr Nanos kShortestRun = 50'000;

SignalTrack TrackOf(const Mesh& mesh, const Client& client, uint64_t seed) {
  if (!client.signal) return {std::nullopt, 0};
  return {mesh.signals[*client.signal], Random(seed, Random::Purpose::kSignal, *client.signal)()};
}

}  // namespace

Region::Region(const Mesh& mesh, Commons& commons, uint32_t id, const TrafficOptions& options)
    : program_(commons.program),
      partition_(commons.partition),
      links_(commons.links),
      followers_(commons.followers),
      id_(id),
      seed_(options.seed),
      horizon_(commons.horizon),
      span_start_(commons.span_start),
      spare_chunks_(commons.spare_chunks),
      physics_(options.physics),
      pool_ports_(options.realism.pool_ports),
      tasks_(commons.spare_tasks),
      mail_(commons.mail),
      turn_(id),
      workers_(program_.processes().size()),
      injectors_(commons.injectors),
      tally_(links_.size()),
      call_counters_(program_.calls().size()) {
  for (uint32_t peer = 0; peer < partition_.regions(); ++peer) {
    if (peer != id) (InZone(peer) ? near_peers_ : far_peers_).push_back(peer);
  }
  uint32_t index = 0;
  for (const Client& client : mesh.clients) AddClient(mesh, client, index++);
  if (options.portion == nullptr) return;
  for (const Portion::Caller& caller : options.portion->callers) AddClient(mesh, caller.client, index++);
}

void Region::RunWindow(Nanos limit, bool begins_stretch) {
  received_.clear();
  if (begins_stretch) mail_.Collect(++stretch_, id_, far_peers_, received_);
  mail_.Collect(++window_, id_, near_peers_, received_);
  for (const Task* task : received_) task->Warm();
  for (Task* task : received_) queue_.Push(task);
  // A call may lead to an event on its own host at once, and mail for that takes a window.
  backlog_.BeginWindow(limit + partition_.zones()[partition_.ZoneOf(id_)].lookahead);
  turn_ += partition_.regions();
  HandleBefore(limit);
  while (Task* call = backlog_.Next()) {
    Dial(call, call->time);
    HandleBefore(limit);
  }
}

void Region::HandleBefore(Nanos limit) {
  const auto warm = [this](const auto& due) { Warm(due); };
  while (true) {
    Task* event = undialed_.full() ? nullptr : queue_.PopBefore(std::min(limit, undialed_.Earliest()), warm);
    if (event != nullptr) {
      Dispatch(event);
    } else if (undialed_.empty()) {
      return;
    } else {
      Task* call = undialed_.Pop([this](Task* next) { Aim(next); });
      if (!InZone(call->home) || !backlog_.PutOff(call)) Dial(call, call->time);
    }
  }
}

// On a large mesh nearly every event misses the cache several times. Each pass here asks for what the
// previous one has made known, for many tasks at once, so that their misses overlap.
void Region::Warm(std::span<Task* const> due) const {
  for (const Task* task : due) {
    if (task->parent != nullptr && task->home == id_) task->parent->Warm();
    if (task->event == Task::Event::kAdmit) PrefetchToWrite(tally_.address(task->link));
    if (task->at_injector()) injectors_.WarmGate(task->link, task->stop(), task->multiplexed());
    Prefetch(&program_.op(task->op));
    Prefetch(&links_[task->link]);
    Prefetch(&process(task->process));
    Prefetch(&workers_[task->process]);
  }
  for (const Task* task : due) {
    if (task->at_injector() && task->draws[task->stop()] < links_[task->link].shares[task->stop()])
      injectors_.WarmPayer(task->link, task->stop());
    WarmCalls(program_.op(task->op));
  }
}

void Region::Dispatch(Task* task) {
  switch (task->event) {
    case Task::Event::kArrival:
      return StartOpenRun(task);
    case Task::Event::kRun:
      return StartRun(task, task->time);
    case Task::Event::kBorrow:
      return Borrow(task);
    case Task::Event::kAdmit:
      return Admit(task, task->time);
    case Task::Event::kWork:
      return TakeWorker(task);
    case Task::Event::kRelease:
      return ReleaseWorker(task);
    case Task::Event::kLeave:
      return Leave(task, task->time);
    case Task::Event::kReceive:
      return Receive(task, task->time);
    case Task::Event::kReturn:
      return Return(task, task->time);
  }
}

void Region::AddClient(const Mesh& mesh, const Client& client, uint32_t index) {
  const Range processes = program_.clients()[index].processes;
  const bool closed = client.arrivals == Client::Arrivals::kClosed;
  Random streams(seed_, Random::Purpose::kClient, index);
  for (uint32_t share = 0; share < processes.count; ++share) {
    Random loops = streams.Fork();
    const ProcessId process = processes.first + share;
    const Process& place = program_.processes()[process];
    if (place.elsewhere || partition_.RegionOf(place.host) != id_) continue;
    for (uint32_t left = LoopsOf(client, share, processes.count); left > 0; --left) {
      Task* task = tasks_.New(closed ? Task::Role::kClosedRun : Task::Role::kTimer, loops.Fork(), process);
      task->origin = closed ? index : static_cast<uint32_t>(sources_.size());
      if (closed) {
        Schedule(task, Task::Event::kRun, physics_.wake_up.Draw(task->random));
      } else {
        sources_.push_back(
            {Arrivals(client, share, processes.count, TrackOf(mesh, client, seed_), task->random()), index});
        Schedule(task, Task::Event::kArrival, FromSeconds(sources_.back().arrivals.Next()));
      }
    }
  }
}

void Region::StartOpenRun(Task* source) {
  const Nanos now = source->time;
  Source& state = sources_[source->origin];
  Task* run = tasks_.New(Task::Role::kOpenRun, source->random.Fork(), source->process);
  run->origin = state.client;
  Schedule(source, Task::Event::kArrival, FromSeconds(state.arrivals.Next()));
  StartRun(run, now + physics_.wake_up.Draw(run->random));
}

void Region::StartRun(Task* run, Nanos now) {
  run->op = program_.clients()[run->origin].entry;
  run->server_start = now;
  run->holds = 0;
  run->delay_us = 0;
  const Nanos came = std::min(now, horizon_ - 1);
  run->followed = followers_.Follows(run->process, came - span_start_);
  if (run->followed) run->serves = {came, Deed::kBackground, run->process};
  RunSteps(run, now);
}

void Region::EndRun(Task* run, Nanos now) {
  ++(run->holds == 0   ? counters_.runs_unheld
     : run->holds == 1 ? counters_.runs_held_once
                       : counters_.runs_held_more);
  counters_.run_delays.Add(run->delay_us);
  if (run->role == Task::Role::kOpenRun) return tasks_.Free(run);
  Schedule(run, Task::Event::kRun, std::max(now, run->server_start + kShortestRun));
}

void Region::RunSteps(Task* task, Nanos now) {
  while (true) {
    const Op& op = program_.op(task->op++);
    const Nanos began = now;
    switch (op.kind) {
      case Op::Kind::kWork: {
        WarmCalls(op);
        const float factor = std::exp(op.sigma * static_cast<float>(task->random.Normal()));
        now = std::min(now + ToNanos(static_cast<double>(op.time) * factor), kNever);
        now += physics_.timer.Draw(task->random);
        if (task->followed) NoteDeed(task->serves, {.kind = Deed::Kind::kWork}, began, now);
        break;
      }
      case Op::Kind::kBatch:
        now = NextTick(task->process, op.time, now) + physics_.timer.Draw(task->random);
        if (task->followed) NoteDeed(task->serves, {.kind = Deed::Kind::kTick}, began, now);
        break;
      case Op::Kind::kCalls:
        now = task->time = StartCalls(task, op.calls, now);
        if (task->pending_calls > 0) return;
        break;
      case Op::Kind::kReply:
        if (task->role == Task::Role::kCall) {
          Task* rest = tasks_.New(Task::Role::kAfterReply, task->random.Fork(), task->process);
          rest->op = task->op;
          rest->server_start = task->server_start;
          rest->followed = task->followed;
          if (rest->followed) rest->serves = task->serves;
          Reply(std::exchange(task, rest), now);
        }
        break;
      case Op::Kind::kEnd:
        return EndSteps(task, now);
    }
  }
}

// One exponential draw finds the next call that is made, however many rare ones come before it.
Nanos Region::StartCalls(Task* task, Range calls, Nanos now) {
  started_.clear();
  const auto home = static_cast<uint16_t>(partition_.RegionOf(process(task->process).host));
  double threshold = task->random.Exponential();
  for (uint32_t index = calls.first; index < calls.first + calls.count; ++index) {
    if (program_.hazards()[index] <= threshold) continue;
    threshold = program_.hazards()[index] + task->random.Exponential();
    const CallSite& site = program_.calls()[index];
    if (now < site.from || now >= site.until) continue;
    call_counters_[index].CountLag(now - task->server_start);
    task->pending_calls += site.wait ? 1 : 0;
    Task* call = tasks_.New(Task::Role::kCall, task->random.Fork(), task->process);
    call->parent = site.wait ? task : nullptr;
    call->route = process(task->process).first_route + site.route;
    call->home = home;
    call->origin = index;
    call->repeats_left = site.count;
    call->born_in = turn_;
    call->caller_followed = task->followed;
    if (task->followed) call->made_for = task->serves;
    Start(call, now);
    started_.push_back(call);
    now += physics_.connect.Draw(task->random);
  }
  for (Task* call : started_) call->caller_free = now;
  return now;
}

Nanos Region::NextTick(ProcessId process, Nanos period, Nanos now) const {
  const auto phase = static_cast<Nanos>(Random(seed_, Random::Purpose::kTicks, process)() % period);
  return now + period - (now + phase) % period;
}

void Region::EndSteps(Task* task, Nanos now) {
  if (process(task->process).workers != 0) EndWork(task->process, now);
  if (task->role == Task::Role::kCall) return Reply(task, now);
  if (task->role == Task::Role::kAfterReply) return tasks_.Free(task);
  EndRun(task, now);
}

void Region::TakeWorker(Task* task) {
  Workers& workers = workers_[task->process];
  const uint32_t limit = process(task->process).workers;
  if (workers.busy == limit)
    workers.busy -= std::erase_if(workers.ends, [&](Nanos end) { return end <= task->time; });
  if (workers.busy < limit) {
    ++workers.busy;
    return RunSteps(task, task->time);
  }
  task->next = nullptr;
  (workers.first_waiting == nullptr ? workers.first_waiting : workers.last_waiting->next) = task;
  workers.last_waiting = task;
  for (const Nanos end : workers.ends) EndWork(task->process, end);
  workers.ends.clear();
}

void Region::EndWork(ProcessId id, Nanos end) {
  if (workers_[id].first_waiting == nullptr) return workers_[id].ends.push_back(end);
  Schedule(tasks_.New(Task::Role::kTimer, Random(), id), Task::Event::kRelease, end);
}

void Region::ReleaseWorker(Task* release) {
  Workers& workers = workers_[release->process];
  const Nanos now = release->time;
  tasks_.Free(release);
  if (Task* task = workers.first_waiting) {
    workers.first_waiting = task->next;
    RunSteps(task, now);
  } else {
    --workers.busy;
  }
}

}  // namespace ripplemesh::sim
