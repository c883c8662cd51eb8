// The life of a call, from its connect to its return.
#include <algorithm>

#include "mesh/sim/traffic/region.h"

namespace ripplemesh::sim {
namespace {

// Linux's ephemeral ports. A host's processes all draw from one sequence.
constexpr uint32_t kFirstPort = 32768;
constexpr uint32_t kPortCount = 28232;

}  // namespace

void Region::Dial(Task* call, Nanos now) {
  const CallSite& site = program_.calls()[call->origin];
  const Range targets = program_.Targets(site.service, process(call->caller).site);
  call->process = targets.first + call->random.Below(targets.count);
  call->op = site.entry;
  call->reply_is_watched = false;
  call->stays_open = site.reuse > 0 && call->random.Uniform() < site.reuse;
  if (!call->stays_open) return Connect(call, now);
  Schedule(call, Task::Event::kBorrow, now);
}

void Region::Borrow(Task* call) {
  uint32_t& idle = idle_connections_[{call->caller, call->process}];
  if (idle == 0) {
    newly_pooled_.push_back({call->caller, call->process, call->time});
    return Connect(call, call->time);
  }
  --idle;
  ++counters_.pooled_calls;
  call->server_start = call->time + Hop(call);
  Send(call, Task::Event::kRequest, call->server_start + physics_.wake_up.Draw(call->random),
       RegionOf(call->process));
}

void Region::Connect(Task* call, Nanos now) {
  const ripplemap::HostId host = process(call->caller).host;
  const Process& server = process(call->process);
  ++call_counters_[call->origin].connections;
  call->client_port = static_cast<uint16_t>(kFirstPort + ports_taken_[host]++ % kPortCount);
  call->client_start = now;
  call->client_entry =
      log_.Open(FlowEntry::Kind::kOutbound, now, host, server.host, server.service, call->client_port);
  Send(call, Task::Event::kStart, now + Hop(call), RegionOf(call->process));
}

void Region::Accept(Task* call) {
  const Nanos now = call->time;
  const Process& server = process(call->process);
  const ripplemap::HostId peer = process(call->caller).host;
  call->server_entry =
      log_.Open(FlowEntry::Kind::kInbound, now, server.host, peer, server.service, call->client_port);
  ripplemap::Coin& coin = call->server_entry->coin;
  injectors_.OnStart(call->process, now, coin);
  ++counters_.connections;
  counters_.start_trials += coin.flipped() ? 1 : 0;
  counters_.start_holds += coin.marked ? 1 : 0;
  call->holds += coin.marked ? 1 : 0;
  call->reply_is_watched = !coin.marked && injectors_.WatchesReplies(call->process, peer);
  call->server_start = now;
  const Nanos accepted = now + injectors_.Delay(call->process, coin) + Hop(call);
  const Nanos asked = std::max(accepted + physics_.wake_up.Draw(call->random), call->caller_free) + Hop(call);
  const Nanos read = asked + physics_.wake_up.Draw(call->random);
  if (server.workers == 0) return RunSteps(call, read);
  Schedule(call, Task::Event::kRequest, read);
}

void Region::Reply(Task* call, Nanos now) {
  if (call->reply_is_watched && now < SealTime(call->server_start)) {
    return Schedule(call, Task::Event::kReply, now);
  }
  Deliver(call, now);
}

void Region::TryReply(Task* call) {
  const Process& server = process(call->process);
  const ripplemap::HostId client = process(call->caller).host;
  ripplemap::Coin coin;
  injectors_.OnReply(call->process, client, call->time, coin);
  if (coin.flipped()) {
    ++counters_.reply_trials;
    counters_.reply_holds += coin.marked ? 1 : 0;
    call->holds += coin.marked ? 1 : 0;
    FlowEntry* trial = log_.Open(FlowEntry::Kind::kReplyTrial, call->server_start, client, server.host,
                                 server.service, call->client_port);
    trial->coin = coin;
    call->server_entry->reply_held = coin.marked;
    FlowLog::Close(trial, call->server_start, call->time);
  }
  Deliver(call, call->time + injectors_.Delay(call->process, coin));
}

// The client closes the connection as soon as it has the reply.
void Region::Deliver(Task* call, Nanos now) {
  const Nanos arrived = now + Hop(call);
  const Nanos read = arrived + physics_.wake_up.Draw(call->random);
  if (!call->stays_open) FlowLog::Close(call->server_entry, call->server_start, read + Hop(call));
  const uint32_t region = RegionOf(call->caller);
  if (region == id_ && !call->stays_open) return Return(call, read);
  Send(call, Task::Event::kReturn, read, region);
}

void Region::Return(Task* call, Nanos now) {
  if (call->stays_open) {
    ++idle_connections_[{call->caller, call->process}];
  } else {
    FlowLog::Close(call->client_entry, call->client_start, now);
  }
  now += physics_.close.Draw(call->random);
  if (--call->repeats_left > 0) return Dial(call, now);
  Task* parent = call->parent;
  const uint32_t holds = call->holds;
  tasks_.Free(call);
  if (parent == nullptr) return;
  parent->holds += holds;
  parent->time = std::max(parent->time, now);
  if (--parent->pending_calls == 0) RunSteps(parent, parent->time);
}

}  // namespace ripplemesh::sim
