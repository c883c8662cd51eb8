// The life of a call, from its connect to its return.
#include <algorithm>

#include "mesh/sim/traffic/region.h"

namespace ripplemesh::sim {
namespace {

// Linux's ephemeral ports. Each call draws its own, so that no record depends on the order of simulation.
constexpr uint32_t kFirstPort = 32768;
constexpr uint32_t kPortCount = 28232;

}  // namespace

// Picks the server. The call is dialed later in this turn, when what it needs is in the cache.
void Region::Aim(Task* call, Nanos now) {
  const CallSite& site = program_.calls()[call->origin];
  const Range targets = program_.Targets(site.service, process(call->caller).site);
  call->process = targets.first + call->random.Below(targets.count);
  call->op = site.entry;
  call->reply_is_considered = false;
  call->stays_open = site.reuse > 0 && call->random.Uniform() < site.reuse;
  call->time = now;
  undialed_.push_back(call);
  Prefetch(&program_.op(call->op));
  Prefetch(&process(call->process));
  injectors_.WarmShares(call->process);
}

void Region::Dial(Task* call, Nanos now) {
  backlog_.CountDial();
  if (!call->stays_open) return Connect(call, now);
  Send(call, Task::Event::kBorrow, now, RegionOf(call->caller));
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
  Ask(call, call->server_start);
}

void Region::Connect(Task* call, Nanos now) {
  const ripplemap::HostId host = process(call->caller).host;
  const Process& server = process(call->process);
  ++call_counters_[call->origin].connections;
  call->client_port = static_cast<uint16_t>(kFirstPort + call->random.Below(kPortCount));
  call->client_start = now;
  call->client_entry =
      log_.Open(FlowEntry::Kind::kOutbound, now, host, server.host, server.service, call->client_port);
  const uint64_t bits = call->random();
  call->start_bits = static_cast<uint32_t>(bits);
  call->reply_bits = static_cast<uint32_t>(bits >> 32);
  const Nanos arrived = now + Hop(call);
  if (arrived < horizon_ && !injectors_.ConsidersStart(call->process, call->start_bits)) {
    return Accept(call, arrived);
  }
  Send(call, Task::Event::kStart, arrived, RegionOf(call->process));
}

void Region::Accept(Task* call, Nanos now) {
  const Process& server = process(call->process);
  const ripplemap::HostId peer = process(call->caller).host;
  call->server_start = now;
  call->server_entry =
      log_.Open(FlowEntry::Kind::kInbound, now, server.host, peer, server.service, call->client_port);
  ++counters_.connections;
  call->reply_is_considered = injectors_.ConsidersReply(call->process, peer, call->reply_bits);
  if (injectors_.ConsidersStart(call->process, call->start_bits)) {
    const ripplemap::Coin coin = injectors_.OnStart(call->process, now, call->start_bits);
    call->server_entry->coin = coin;
    counters_.start_trials += coin.flipped() ? 1 : 0;
    counters_.start_holds += coin.marked ? 1 : 0;
    call->holds += coin.marked ? 1 : 0;
    call->reply_is_considered &= !coin.marked;
    now += injectors_.Delay(call->process, coin);
  } else {
    ++unearned_[call->process];
  }
  const Nanos accepted = now + Hop(call);
  const Nanos sent = std::max(accepted + physics_.wake_up.Draw(call->random), call->caller_free);
  const Nanos way_back = Hop(call);
  if (peer != server.host && call->client_port % kTimedHandshakes == 0 && !call->server_entry->coin.marked)
    call->server_entry->round_trip = ripplemap::RoundTrip::Of((accepted + way_back - now) / kNanosPerMicro);
  Ask(call, sent + way_back);
}

// The request has reached its server's host.
void Region::Ask(Task* call, Nanos now) {
  const Nanos read = now + physics_.wake_up.Draw(call->random);
  if (process(call->process).workers == 0) return RunSteps(call, read);
  Send(call, Task::Event::kRequest, read, RegionOf(call->process));
}

void Region::Reply(Task* call, Nanos now) {
  if (call->reply_is_considered && now < SealTime(call->server_start)) {
    return Send(call, Task::Event::kReply, now, RegionOf(call->process));
  }
  Deliver(call, now);
}

void Region::TryReply(Task* call) {
  const Process& server = process(call->process);
  const ripplemap::HostId client = process(call->caller).host;
  const ripplemap::Coin coin = injectors_.OnReply(call->process, client, call->time, call->reply_bits);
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
  // Only the caller's region may touch a parent that has waited since an earlier turn.
  const bool may_join = call->born_in == turn_ || region == id_;
  if (may_join && !call->stays_open) return Return(call, read);
  Send(call, Task::Event::kReturn, read, region);
}

void Region::Return(Task* call, Nanos now) {
  if (call->stays_open) {
    ++idle_connections_[{call->caller, call->process}];
  } else {
    FlowLog::Close(call->client_entry, call->client_start, now);
  }
  now += physics_.close.Draw(call->random);
  if (--call->repeats_left > 0) return Aim(call, now);
  Task* parent = call->parent;
  const uint32_t holds = call->holds;
  tasks_.Free(call);
  if (parent == nullptr) return;
  parent->holds += holds;
  parent->time = std::max(parent->time, now);
  if (--parent->pending_calls == 0) RunSteps(parent, parent->time);
}

}  // namespace ripplemesh::sim
