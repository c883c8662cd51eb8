// The life of a call, from its connect to its return.
#include <algorithm>

#include "mesh/sim/traffic/region.h"

namespace ripplemesh::sim {
namespace {

ripplemap::Offset OffsetIn(Nanos span_instant, Nanos now) {
  return static_cast<ripplemap::Offset>((now - span_instant + span_instant % kNanosPerSpan) / kNanosPerMicro);
}

// Each call draws its own, so that no record depends on the order of simulation.
uint16_t DrawPort(Random& random) {
  return static_cast<uint16_t>(kFirstPort + random.Below(kFirstSharedPort - kFirstPort));
}

void BeginExchange(Task* call) {
  const uint64_t bits = call->random();
  for (size_t stop = 0; stop < kStopCount; ++stop)
    call->draws[stop] = static_cast<uint16_t>(bits >> 16 * stop);
  call->name = static_cast<uint32_t>(call->random());
}

uint32_t NameOf(const Task* call, bool reply) { return reply ? ~call->name : call->name; }

uint32_t NameAtServer(const Task* call, const Link& link, Stop stop) {
  return link.server_sees_messages ? NameOf(call, stop != kRequestIn)
                                   : ripplemap::ConnectionName(link.server.host, call->port);
}

void CountHold(Task* call, Nanos delay) {
  ++call->holds;
  call->held_by_server = true;
  call->delay_us += static_cast<uint32_t>(delay / kNanosPerMicro);
}

}  // namespace

void Region::Start(Task* call, Nanos now) {
  call->time = now;
  undialed_.Push(call);
  Prefetch(&links_.Of(call->route));
  Prefetch(&program_.op(program_.calls()[call->origin].entry));
}

// Picks the server.
void Region::Aim(Task* call) {
  const CallSite& site = program_.calls()[call->origin];
  const Choice& choice = links_.Of(call->route);
  uint32_t pick = call->random.Below(choice.count);
  while (site.callee_moves && !process(choice.first_server + pick).RunsAt(call->time))
    pick = call->random.Below(choice.count);
  call->link = choice.first_link + pick;
  call->process = choice.first_server + pick;
  call->op = site.entry;
  call->pooled = call->random.Uniform() < site.reuse;
  Prefetch(&links_[call->link]);
  Prefetch(tally_.address(call->link));
  Prefetch(&process(call->process));
  WarmCalls(program_.op(call->op));
}

void Region::Dial(Task* call, Nanos now) {
  backlog_.CountDial();
  ++counters_.calls;
  const Link& link = links_[call->link];
  if (link.to_stand_in) call->op = program_.AnswerOf(program_.calls()[call->origin], call->process);
  call->port = call->pooled && link.shared_port != 0 ? link.shared_port : DrawPort(call->random);
  call->new_port = !call->pooled || link.shared_port == 0;
  call->uncounted = true;
  call->held_by_server = false;
  call->followed = false;
  if (!call->pooled) return Connect(call, now);
  if (!Borrows(call)) return Reuse(call, now);
  Send(call, Task::Event::kBorrow, now, call->home);
}

// A multiplexed connection is never taken out of its pool.
void Region::Borrow(Task* call) {
  std::vector<uint16_t>& idle = idle_ports_[call->link];
  if (!idle.empty()) {
    if (pool_ports_) call->port = idle.back();
    call->new_port &= !pool_ports_;
    if (!call->multiplexed()) idle.pop_back();
    return Reuse(call, call->time);
  }
  if (!links_[call->link].follows_pool()) return Reuse(call, call->time);
  if (call->multiplexed()) idle.push_back(call->port);
  newly_pooled_.push_back(call->link);
  Connect(call, call->time);
}

void Region::Reuse(Task* call, Nanos now) {
  call->turns_left = 0;
  call->reused = true;
  Request(call, now);
}

// The client records the first request at the time of the SYN.
void Region::Connect(Task* call, Nanos now) {
  const Link& link = links_[call->link];
  ++counters_.connections;
  ++call_counters_[call->origin].connections;
  call->turns_left = link.handshake_turns;
  call->reused = false;
  call->first_exchange = call->new_port = true;
  call->client_start = now;
  if (call->caller_followed) call->sent = now;
  BeginExchange(call);
  if (link.client_sees_messages) {
    Note(call, link.client, false, now);
  } else {
    NoteConnection(call, link.client, false, now);
  }
  const Nanos syn_arrived = now + Hop(call);
  if (link.server_is_exported) {
    call->server_start = syn_arrived;
    NoteConnection(call, link.server, false, syn_arrived);
  }
  Arrive(call, link.server_sees_messages ? Handshake(call, syn_arrived) : syn_arrived);
}

// When the first request reaches the server.
Nanos Region::Handshake(Task* call, Nanos syn_arrived) const {
  const Nanos accepted = syn_arrived + Hop(call);
  const Nanos sent = std::max(accepted + physics_.wake_up.Draw(call->random), call->caller_free);
  return sent + Hop(call);
}

// On a connection that is open.
void Region::Request(Task* call, Nanos now) {
  const Link& link = links_[call->link];
  call->first_exchange = false;
  if (call->caller_followed) call->sent = now;
  BeginExchange(call);
  if (link.client_sees_messages) Note(call, link.client, false, now);
  const Nanos arrived = now + Hop(call);
  if (link.server_sees_messages) return Arrive(call, arrived);
  if (call->uncounted) call->server_start = arrived;
  Ask(call, arrived);
}

void Region::Arrive(Task* call, Nanos now) {
  if (now < horizon_ && !IsConsidered(call, kRequestIn)) return Admit(call, now);
  Send(call, Task::Event::kAdmit, now, links_[call->link].server.region);
}

// A request reaches the server's injector; or a SYN does, if that sees only connections.
void Region::Admit(Task* call, Nanos now) {
  const Link& link = links_[call->link];
  // An exporter files a connection's end with its start.
  if (!link.server_is_exported || (call->uncounted && !call->first_exchange)) call->server_start = now;
  if (link.server_records_messages()) {
    Note(call, link.server, false, now);
  } else if (!link.server_is_exported) {
    NoteConnection(call, link.server, false, now);
  }
  call->followed = followers_.Follows(call->process, now - span_start_);
  if (call->followed) {
    call->serves = {now, NameOf(call, true), call->process};
    NoteDeed(call->serves, {.kind = Deed::Kind::kRequest}, now, now);
  }
  call->new_port = false;
  Tally::Counts& counts = tally_.Add(call->link);
  counts.pooled |= call->pooled ? 1 : 0;
  const bool first_turn = std::exchange(call->uncounted, false);
  counts.extra_turns += first_turn ? 0 : 1;
  counters_.seen_requests += first_turn ? 1 : 0;
  const uint32_t earned = first_turn && (call->first_exchange || call->name % 65536 < link.earning) ? 1 : 0;
  call->counted = earned > 0;
  if (call->draws[kRequestIn] < link.shares[kRequestIn]) {
    injectors_.EarnNow(call->link, earned, now);
    ++counts.told;
  } else {
    counts.unearned += earned;
  }
  if (IsConsidered(call, kRequestIn)) now += Inject(call, kRequestIn, now);
  Ask(call, link.server_sees_messages ? now : Handshake(call, now));
}

// A handshake turn takes no worker.
void Region::Ask(Task* call, Nanos now) {
  const Link& link = links_[call->link];
  const Nanos read = now + physics_.wake_up.Draw(call->random);
  if (call->turns_left > 0) return Reply(call, read);
  if (!link.limited_workers) return RunSteps(call, read);
  Send(call, Task::Event::kWork, read, link.server.region);
}

void Region::Reply(Task* call, Nanos now) {
  if (now < horizon_ && !IsConsidered(call, kReplyOut) && !call->owed) return Leave(call, now);
  Send(call, Task::Event::kLeave, now, links_[call->link].server.region);
}

void Region::Leave(Task* call, Nanos now) {
  const Link& link = links_[call->link];
  if (link.server_records_messages()) Note(call, link.server, true, now);
  if (call->followed) NoteDeed(call->serves, {.kind = Deed::Kind::kAnswer}, now, now);
  const bool held_by_caller = injectors_.IsHeldByCaller(call->link);
  const bool considered = IsConsidered(call, kReplyOut) && !held_by_caller &&
                          (link.server_sees_messages ||
                           (call->turns_left == 0 && !call->pooled && now < SealTime(call->server_start)));
  if (call->pooled && !call->multiplexed())
    tally_.AddBusy(call->link, (now - call->server_start + 2 * link.one_way) / kNanosPerMicro);
  Nanos arrived = now + Hop(call);
  if (call->owed) {
    arrived += HoldOwedAnswer(call, now);
  } else if (considered) {
    arrived += Inject(call, kReplyOut, now);
    if (call->multiplexed()) arrived = injectors_.KeepReplyOrder(call->link, arrived);
  }
  if (arrived < horizon_ && !held_by_caller) return Receive(call, arrived);
  Send(call, Task::Event::kReceive, arrived, call->home);
}

// The client closes a connection that is not pooled as soon as it has read the reply.
void Region::Receive(Task* call, Nanos now) {
  const Link& link = links_[call->link];
  if (injectors_.IsHeldByCaller(call->link)) {
    call->counted = call->turns_left == 0 && (!call->pooled || call->name % 65536 < link.earning);
    now += Inject(call, kReplyOut, now);
    if (call->multiplexed()) now = injectors_.KeepReplyOrder(call->link, now);
  }
  if (link.client_sees_messages) Note(call, link.client, true, now);
  const Nanos read = now + physics_.wake_up.Draw(call->random);
  if (call->caller_followed) NoteReply(call, now, read);
  if (call->turns_left > 0) {
    --call->turns_left;
    return Request(call, read);
  }
  if (Borrows(call)) return Send(call, Task::Event::kReturn, read, call->home);
  if (link.follows_pool()) {
    if (!link.client_sees_messages) NoteConnection(call, link.client, true, read);
    if (!link.server_records_messages()) NoteConnection(call, link.server, true, read + Hop(call));
  }
  // Only the caller's region may touch a parent that has waited since an earlier turn.
  if (call->born_in == turn_ || call->home == id_) return Return(call, read);
  Send(call, Task::Event::kReturn, read, call->home);
}

void Region::Return(Task* call, Nanos now) {
  if (Borrows(call) && !call->multiplexed()) idle_ports_[call->link].push_back(call->port);
  now += physics_.close.Draw(call->random);
  if (--call->repeats_left > 0) return Start(call, now);
  Task* parent = call->parent;
  const uint32_t holds = call->holds;
  const uint32_t delay_us = call->delay_us;
  tasks_.Free(call);
  if (parent == nullptr) return;
  parent->step_delay_us = std::max(parent->step_delay_us, delay_us);
  parent->holds += holds;
  parent->time = std::max(parent->time, now);
  if (--parent->pending_calls > 0) return;
  parent->delay_us += std::exchange(parent->step_delay_us, 0);
  RunSteps(parent, parent->time);
}

Injectors::Passage Region::PassageOf(const Task* call, Stop stop, Nanos now) {
  return {.link = call->link,
          .stop = stop,
          .now = now,
          .draw = call->draws[stop],
          .name = call->name,
          .pooled = call->pooled,
          .multiplexed = call->multiplexed(),
          .counted = call->counted,
          .eligible = !call->held_by_server};
}

// Logs the trial, if there is one, and returns how long the message waits.
Nanos Region::Inject(Task* call, Stop stop, Nanos now) {
  if (stop == kRequestIn && injectors_.RuleOnRequests(call->link).swaps != 0) return Swap(call, now);
  const Link& link = links_[call->link];
  const bool at_caller = stop == kReplyOut && injectors_.IsHeldByCaller(call->link);
  const Injectors::Passage passage = PassageOf(call, stop, now);
  const auto [coin, delay, waits_behind, on_answer] =
      at_caller ? injectors_.DecideAtCaller(passage) : injectors_.Decide(passage);
  if (coin.marked || waits_behind) CountHold(call, delay);
  counters_.waited_behind += waits_behind ? 1 : 0;
  if (!coin.flipped()) return delay;
  ++counters_.trials[stop];
  counters_.marks[stop] += coin.marked ? 1 : 0;
  const bool by_connection = !link.server_sees_messages && !at_caller;
  const uint32_t name = at_caller ? NameOf(call, true) : NameAtServer(call, link, stop);
  SpanLog& log = log_.At(by_connection ? call->server_start : now);
  if (stop == kReplyOut) {
    log.reply_trials[link.client.host % kLogShards].push_back(
        {.trial = {.service = process(call->process).service,
                   .server = link.server.host,
                   .coin = coin,
                   .name = name},
         .client = link.client.host});
  } else {
    const Link::End& end = link.server;
    log.trials[end.host % kLogShards].push_back(
        {.trial = {.at = OffsetIn(now, now), .name = name, .coin = coin}, .channel = end.channel});
  }
  return delay;
}

// Logs the request, and returns how long it waits. A swap needs the next reply to be the answer.
Nanos Region::Swap(Task* call, Nanos now) {
  if (call->multiplexed() || call->held_by_server) return 0;
  const Link& link = links_[call->link];
  const int earlier = call->reused ? ripplemap::Swap::kLastTurn : link.handshake_turns - call->turns_left;
  const uint8_t turn = std::min<int>(earlier, ripplemap::Swap::kLastTurn);
  const Injectors::Verdict verdict = turn < injectors_.RuleOnRequests(call->link).first_turn
                                         ? Injectors::Verdict()
                                         : injectors_.Decide(PassageOf(call, kRequestIn, now));
  const Nanos handshake = call->first_exchange ? now - call->server_start : 0;
  ripplemap::Swap swap = {.service = process(call->process).service,
                          .client = link.client.host,
                          .holder = link.server.host,
                          .at = OffsetIn(now, now),
                          .handshake_us = static_cast<uint32_t>(handshake / kNanosPerMicro),
                          .connection = call->port,
                          .turn = turn};
  std::vector<SwapEntry>& log = log_.At(now).swaps[link.server.host % kLogShards];
  if (verdict.coin.marked) {
    ++counters_.trials[kRequestIn];
    ++counters_.marks[kRequestIn];
    CountHold(call, verdict.delay);
    swap.coin = verdict.coin;
    swap.coin.odds = ripplemap::kOddsOfSwap;
    swap.coin.marked = !verdict.on_answer;
    call->owed = verdict.on_answer;
    if (call->owed) debts_[call] = {.since = now, .place = log.size(), .hold_us = swap.coin.hold_us};
  }
  log.push_back({swap, link.server.host});
  return verdict.delay;
}

Nanos Region::HoldOwedAnswer(Task* call, Nanos now) {
  call->owed = false;
  const Debt debt = debts_.extract(call).mapped();
  const std::optional<Nanos> delay =
      injectors_.HoldOwed(PassageOf(call, kReplyOut, now), debt.hold_us, now - debt.since);
  if (!delay && now < SealTime(debt.since)) {
    SwapEntry& entry = log_.At(debt.since).swaps[links_[call->link].server.host % kLogShards][debt.place];
    entry.swap.unheld_after_us = 1 + (now - debt.since) / kNanosPerMicro;
  }
  call->delay_us += static_cast<uint32_t>(delay.value_or(0) / kNanosPerMicro);
  return delay.value_or(0);
}

// What runs ahead into the next span is kept, since that span's limit is not yet known.
void Region::Note(const Task* call, const Link::End& end, bool reply, Nanos now) {
  const Nanos into_span = now - span_start_;
  if (into_span >= end.recorded_until * kNanosPerMicro && into_span < kNanosPerSpan) return;
  const bool opens = !reply && call->new_port;
  log_.At(now).messages[end.host % kLogShards].Append(
      {.message = {.at = OffsetIn(now, now),
                   .name = NameOf(call, reply),
                   .connection = call->port,
                   .peer = end.peer,
                   .turn = opens ? ripplemap::TurnKind::kOpening : ripplemap::TurnKind::kRequest},
       .list = reply ? RepliesOf(end.channel) : RequestsOf(end.channel)},
      spare_chunks_);
}

// All of a request's deeds are filed with it, until that span is sealed.
void Region::NoteDeed(const Task::Cause& cause, Deed deed, Nanos at, Nanos end) {
  if (end >= SealTime(cause.came)) return;
  deed.process = cause.process;
  deed.answer = cause.answer;
  deed.at = OffsetIn(cause.came, at);
  deed.end = OffsetIn(cause.came, end);
  log_.At(cause.came).deeds[process(cause.process).host % kLogShards].push_back(deed);
}

void Region::NoteReply(const Task* call, Nanos replied, Nanos read) {
  NoteDeed(call->made_for,
           {.replied = OffsetIn(call->made_for.came, replied),
            .reply = NameOf(call, true),
            .site = call->origin,
            .shared = call->multiplexed() ? call->link : Deed::kUnshared,
            .kind = Deed::Kind::kCall,
            .waited = call->parent != nullptr},
           call->sent, read);
}

// A connection's end is filed with its start, unless that span is sealed by then.
void Region::NoteConnection(const Task* call, const Link::End& end, bool closes, Nanos now) {
  const Link& link = links_[call->link];
  const Nanos start = &end == &link.client ? call->client_start : call->server_start;
  if (now >= SealTime(start)) return;
  log_.At(start).messages[end.host % kLogShards].Append(
      {.message = {.at = OffsetIn(start, now),
                   .name = ripplemap::ConnectionName(link.server.host, call->port),
                   .connection = call->port,
                   .peer = end.peer},
       .list = closes ? RepliesOf(end.channel) : RequestsOf(end.channel)},
      spare_chunks_);
}

}  // namespace ripplemesh::sim
