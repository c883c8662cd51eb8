#include "roles/agent/threads/linker.h"

#include <algorithm>
#include <utility>

namespace ripplemap::threads {
namespace {

// Facts of the protocols: the lengths of HTTP/2's frames and of an alert, and what TLS adds to them.
constexpr uint32_t kPing = 17;
constexpr uint32_t kWindowUpdate = 13;
constexpr uint32_t kReset = 13;
constexpr uint32_t kAlert = 2;
constexpr std::array<uint32_t, 3> kOverheads = {0, 22, 29};
constexpr uint32_t kLeastServerHello = 600;  // with a certificate
constexpr uint32_t kLeastTicket = 64;

// A call that begins this long after the answer is no longer the request's.
constexpr Nanos kAfterwork = 1'000'000'000;
// For this long after one thread has finished another's job, staying inside a job shows nothing.
constexpr Nanos kDistrust = 10'000'000'000;
// A consumer waits for its queue for at least one part in this many. A loop that a timer paces doesn't.
constexpr Nanos kLeastIdleShare = 8;
// For this long after an owner has gone on with an answer late, its answers are whole only once they are
// over.
constexpr Nanos kMemoryOfLateSend = 600'000'000'000;
// A send of unknown length that has written this much is taken to have filled its socket.
constexpr uint32_t kLeastBulk = 16 << 10;
constexpr uint32_t kRememberedReplies = 256;
constexpr uint32_t kRememberedTurns = 8;
constexpr uint32_t kMostPieces = 3;
constexpr size_t kMostOpen = 32;  // requests or calls, on one connection
constexpr uint64_t kEventsBetweenTrims = 4096;
constexpr Nanos kNanosInMicro = 1000;
// No row's answer is awaited for longer, and a bound packs better.
constexpr Micros kMostPatience = 4 * kSecond;

bool IsAlert(uint32_t bytes) { return bytes == kAlert + kOverheads[1] || bytes == kAlert + kOverheads[2]; }

// Whether it may be a goodbye, and can't be a ticket.
bool IsShort(uint32_t bytes) { return bytes != 0 && bytes < kLeastTicket; }

bool MayBeReset(uint32_t bytes) {
  return std::ranges::any_of(kOverheads, [&](uint32_t more) { return bytes == kReset + more; });
}

void EndCall(const Call& call, Rivals::Fate fate, Nanos at) {
  if (Request* request = RequestOf(call.step.input)) request->calls.End(call.number, fate, at);
}

// What set off both of one request's sends.
Step CommonCause(Step one, const Step& other) {
  for (std::shared_ptr<Input> input = other.input; input != one.input; one.ground = Ground::kNone) {
    if (!input || !one.input) return other;
    std::shared_ptr<Input>& deeper = input->depth > one.input->depth ? input : one.input;
    deeper = deeper->call.input;
  }
  return one;
}

// The request that came on the socket itself, if `input` is one.
Request* OwnRequest(const std::shared_ptr<Input>& input) {
  return input && input->depth == 0 ? input->request.get() : nullptr;
}

void NoteSend(Request& request, Nanos now) {
  std::shift_right(request.sends.begin(), request.sends.end(), 1);
  request.sends[0] = now;
}

void WalkBack(const Step& answer, Request& request, uint32_t name, Nanos now) {
  request.answered = request.last_answered = now;
  request.answer = name;
  request.answers_cause = answer.input.get();
  request.follows_reply = RequestOf(answer.input) == &request && answer.input->depth != 0;
  request.closed = request.in_program_order || RequestOf(answer.input) == &request;
  request.later_sends = request.readers_later_sends = 0;
  NoteSend(request, now);
  Ground ground = answer.ground;

  for (Input* reply = answer.input.get(); reply != nullptr; reply = reply->call.input.get()) {
    if (reply->request.get() != &request) {
      reply->strayed = true;
      continue;
    }
    reply->linked = true;
    reply->ground = reply->came_at_once ? Ground::kNone : ground;
    // If both connections are shared, nothing shows when a reply was another request's.
    ground = reply->overlapped && request.muddled ? Ground::kNone : std::min(ground, reply->call.ground);
  }
}

// If a send doesn't follow from the reply that the answer followed from, that answer may have been a hint.
void WalkBackPastHint(const Step& step, const Request& request, Nanos now) {
  for (const Input* cause = step.input.get(); cause != nullptr; cause = cause->call.input.get()) {
    if (cause == request.answers_cause) return;
  }
  Ground ground = step.ground;
  for (Input* reply = step.input.get(); reply != nullptr && reply->request.get() == &request;
       reply = reply->call.input.get()) {
    const bool released = ground != Ground::kNone && now < reply->first_timer - kTimerMargin;
    reply->after_hint = request.is_over ? Witness::kIgnored
                        : released      ? Witness::kReleased
                                        : Witness::kLinked;
    reply->last_later_send = request.later_sends;
    ground = std::min(ground, reply->call.ground);
  }
}

// For a send after the answer: credits the replies without which it would not have left.
void GoOn(const Step& step, Request& request, const ThreadEvent& send) {
  const Nanos now = send.time;
  ++request.later_sends;
  request.last_answered = now;
  if (send.bytes != 0 && send.bytes == request.answer_bytes && send.bytes != request.bytes)
    request.alike_for = kRememberedTurns;
  // Whatever its reader sends comes after all the replies for which it blocked.
  const bool by_reader = Activity::ActorOf(send) == request.reader;
  request.readers_later_sends += by_reader ? 1 : 0;
  if (!step.input) return;
  if (request.follows_reply) WalkBackPastHint(step, request, now);
  const bool is_prompt = now - std::max(request.answered, step.input->arrived) < kBriefRun;
  if (step.ground == Ground::kNone && !is_prompt) return;
  Input* reply = step.input->rest_of ? step.input->rest_of.get() : step.input.get();
  for (; reply != nullptr && reply->request.get() == &request; reply = reply->call.input.get()) {
    reply->later_sends += by_reader && reply->blocked_reader ? 0 : 1;
    if (!reply->linked && reply->call.ground == Ground::kNone) return;
  }
}

// A rival that has no row could have ended the wait at `unseen_rival`.
Witness WitnessOf(const Input& reply, Nanos read, Nanos unseen_rival) {
  const Request& request = *reply.request;
  if (request.answered < read) {
    const bool is_sure = request.last_answered < read && !request.muddled && !reply.strayed &&
                         !reply.held_reader && !reply.contested;
    return is_sure ? Witness::kIgnored : Witness::kUnknown;
  }
  if (reply.overlapped && reply.strayed) return Witness::kUnknown;
  const bool in_order = reply.blocked_reader && request.in_program_order;
  Ground ground = in_order && reply.linked ? std::max(reply.ground, Ground::kJob) : reply.ground;
  if (std::min(reply.first_timer, unseen_rival) - kTimerMargin <= request.answered) ground = Ground::kNone;
  if (ground == Ground::kFirm || (ground == Ground::kJob && *request.taken_over < read - kDistrust))
    return Witness::kReleased;
  return reply.linked || in_order ? Witness::kLinked : Witness::kUnknown;
}

}  // namespace

bool Linker::ControlFrames::Match(const ThreadEvent& event) {
  const bool turns = event.kind != last_kind;
  const auto follows_ping = [&](uint32_t more) {
    return turns && (last_bytes == kPing + more || last_bytes == kWindowUpdate + kPing + more);
  };
  const auto is_control = [&](uint32_t more) {
    const uint32_t frames = event.bytes - more;
    return frames == kWindowUpdate || frames == kPing || frames == kWindowUpdate + kPing ||
           (frames == kWindowUpdate + 2 * kPing && follows_ping(more));
  };
  const bool matches = overhead && is_control(*overhead);
  for (const uint32_t more : kOverheads) {
    // A lone ping and its answer are any two messages of one length.
    if (!overhead && varies && turns && last_bytes == kWindowUpdate + kPing + more &&
        event.bytes == kPing + more)
      overhead = more;
  }
  varies |= std::ranges::none_of(kOverheads, is_control);
  last_bytes = event.bytes;
  last_kind = event.kind;
  return matches;
}

void Linker::Begin(uint16_t place, uint32_t owner) {
  End(place);
  processes_.emplace(place, Process{.owner = owner});
}

void Linker::End(uint16_t place) {
  const auto process = processes_.find(place);
  if (process == processes_.end()) return;
  Restart(process->second);
  processes_.erase(process);
}

void Linker::Restart(Process& process) const {
  for (const auto& [id, socket] : process.sockets) {
    if (Request* request = OwnRequest(socket.input)) request->muddled = true;
    for (const Call& call : socket.calls) EndCall(call, Rivals::Fate::kReplied, now_);
  }
  process = {.owner = process.owner, .gaps = process.gaps};
}

void Linker::NoteGaps(uint16_t place, uint32_t gaps) {
  const auto found = processes_.find(place);
  if (found == processes_.end()) return;
  Process& process = found->second;
  if (std::exchange(process.gaps, gaps).value_or(gaps) == gaps || process.activity.size() == 0) return;
  ++gaps_;
  Restart(process);
}

void Linker::Add(const ThreadEvent& event) {
  if (++events_ % kEventsBetweenTrims == 0) Trim();
  const auto found = processes_.find(event.place);
  if (found == processes_.end()) return;
  Process& process = found->second;
  if (process.gaps != event.gaps) NoteGaps(event.place, event.gaps);
  now_ = event.time;
  const bool serves = event.how == kTcpServer || event.how == kUnixServer;
  switch (event.kind) {
    case kSocketConnects:
      return Dial(process, event);
    case kSocketHasDatagram:
      process.sockets[event.object].datagram = event.name;
      return;
    case kSocketCloses:
      return Close(process, event);
    case kSocketSends:
    case kSocketReads: {
      Socket& socket = process.sockets[event.object];
      if (event.kind == kSocketSends && event.how == kTcpClient) NoteCancels(socket, event);
      if (event.how != kUdpSocket && socket.frames.Match(event)) return process.activity.PassOver(event);
      const bool sends = event.kind == kSocketSends;
      if (sends) {
        serves ? SendAnswer(process, socket, event) : SendCall(process, socket, event);
      } else {
        serves ? ReadRequest(process, socket, event) : ReadReply(process, socket, event);
      }
      socket.sent_last = sends;
      return;
    }
    default:
      return process.activity.Add(event);
  }
}

void Linker::ReadRequest(Process& process, Socket& socket, const ThreadEvent& read) {
  Activity& activity = process.activity;
  if (read.bytes == 0) return activity.ReadOther(read);
  const Nanos arrived = activity.Arrival(read, read.instant);
  if (Request* last = RequestOf(socket.input);
      last != nullptr && last->provisional && last->answered != kNever) {
    last->provisional = false;
    socket.requests.clear();
  }
  // More of a request that has made calls is taken for another, unless its handler reads it.
  if (const Request* last = RequestOf(socket.input);
      IsOpen(last) && (!last->has_calls || arrived - socket.input->arrived < kSameMoment ||
                       (last->reader_blocked && last->reader == Activity::ActorOf(read)))) {
    socket.input->arrived = arrived;
    activity.Read(read, socket.input);
    return;
  }
  const bool may_end_handshake = ++socket.turns == 2 && read.how == kTcpServer && socket.requests.empty() &&
                                 !socket.input->request->has_calls;
  Open(socket, read, read.how == kUnixServer ? Carrier::kUnix : Carrier::kNetwork);
  socket.input->request->provisional = may_end_handshake;
  socket.input->arrived = arrived;
  activity.ReadRequest(read, socket.input);
}

void Linker::Open(Socket& socket, const ThreadEvent& read, Carrier carrier) {
  auto& open = socket.requests;
  socket.shared |= !open.empty();
  if (socket.answered) socket.answered->is_over = true;
  for (const auto& request : open) request->muddled = true;
  if (open.size() == kMostOpen) {
    open.front()->abandoned = true;
    open.erase(open.begin());
  }
  open.push_back(std::make_shared<Request>(Request{.carrier = carrier,
                                                   .socket = read.object,
                                                   .reader = Activity::ActorOf(read),
                                                   .bytes = read.bytes,
                                                   .usual_wait = socket.usual_wait,
                                                   .muddled = socket.shared}));
  open.back()->follows_awaited = socket.answered && socket.answered->awaited_until != 0;
  socket.input = std::make_shared<Input>(Input{.request = open.back()});
}

std::shared_ptr<Request> Linker::Answer(Process& process, Socket& socket, const ThreadEvent& send,
                                        const Step& step, uint32_t name) {
  auto& open = socket.requests;
  const Request* linked = RequestOf(step.input);
  auto answered = std::ranges::find(open, linked, &std::shared_ptr<Request>::get);
  if (answered == open.end() && open.size() == 1) {
    // Unless it is more of another answer.
    if (!socket.shared || linked == nullptr || linked->socket != send.object ||
        send.time - linked->answered > kBriefRun)
      answered = open.begin();
  }
  if (answered == open.end()) return nullptr;
  std::shared_ptr<Request> found = *answered;
  Request& request = *found;
  if (request.provisional && request.answered != kNever && (!request.has_calls || IsShort(send.bytes)))
    return nullptr;
  request.provisional &=
      !request.has_calls && !IsShort(send.bytes) && name - socket.first_answer >= kLeastServerHello;
  if (socket.turns == 1) socket.first_answer = name;
  if (!request.provisional) process.activity.NoteAnswer(send, request);
  WalkBack(step, request, name, send.time);
  request.answer_bytes = send.bytes;
  if (socket.answered && socket.answered->alike_for > 0) request.alike_for = socket.answered->alike_for - 1;
  if (!request.provisional) open.erase(answered);
  return found;
}

void Linker::AnswerOrGoOn(Process& process, Socket& socket, const ThreadEvent& send, const Step& step,
                          uint32_t name) {
  const bool is_tcp = send.how == kTcpServer || send.how == kTcpClient;
  const uint32_t written = send.name - std::exchange(socket.sent_from, send.name);
  const uint32_t meant = std::exchange(socket.sent_bytes, send.bytes);
  socket.is_full |= is_tcp && (meant != 0 ? written < meant : written >= kLeastBulk);
  const std::shared_ptr<Request> answered = Answer(process, socket, send, step, name);
  if (answered) {
    if (socket.answered && socket.answered != answered) socket.answered->is_over = true;
    socket.answered = answered;
    socket.is_full = false;
  }
  // The client may have spoken since the hint, if only to acknowledge it.
  Request* earlier = RequestOf(step.input);
  if (earlier == nullptr || earlier->socket != send.object) earlier = socket.answered.get();
  if (earlier == nullptr || earlier == answered.get() || earlier->answered == kNever) return;
  // A head and its body are often sent apart.
  const bool has_same_cause = step.input.get() == earlier->answers_cause;
  if (has_same_cause && send.time - earlier->answered < kBriefRun) return;
  // Neither an alert nor the rest of what filled the socket waits for another reply.
  const bool has_own_reply = !has_same_cause && RequestOf(step.input) == earlier && step.input->depth != 0;
  const bool is_alert = IsAlert(send.bytes);
  if (has_own_reply ? socket.is_full && is_alert : socket.is_full || is_alert) return;
  GoOn(step, *earlier, send);
  if (earlier->was_taken) went_on_late_[process.owner] = send.time;
}

void Linker::SendAnswer(Process& process, Socket& socket, const ThreadEvent& send) {
  uint32_t name = send.name;
  if (send.how == kUnixServer) {
    UnixReply& reply = unix_replies_[send.client];
    reply.server = process.owner;
    if (reply.unread_since == 0) reply.unread_since = send.time;
    if (!socket.sent_last) reply.name = std::max<uint32_t>(next_name_++, 1);
    name = reply.name;
  }
  const Step step = process.activity.Send(send);
  AnswerOrGoOn(process, socket, send, step, name);
  if (IsAlert(send.bytes)) return;
  if (socket.input) socket.input->request->last_answered = send.time;
  // On a shared connection, as with HTTP/2, an answer may go on after later requests have come.
  if (Request* linked = RequestOf(step.input); linked != nullptr && linked->socket == send.object)
    linked->last_answered = send.time;
}

void Linker::Dial(Process& process, const ThreadEvent& event) {
  std::optional<Call>& last = process.sockets[event.object].dial;
  if (last) EndCall(*last, Rivals::Fate::kReplied, event.time);
  Call& dial = last.emplace(Call{process.activity.Send(event), 0, event.time});
  if (Request* request = RequestOf(dial.step.input)) dial.number = request->calls.Add(event.time);
}

// Nothing tells which of the connection's calls a reset is for.
void Linker::NoteCancels(Socket& socket, const ThreadEvent& send) {
  if (!MayBeReset(send.bytes)) return;
  for (const Call& call : socket.calls) {
    if (call.is_tail) continue;
    EndCall(call, Rivals::Fate::kCancelled, send.time);
    socket.cancels = true;
  }
}

// A send that draws no reply stays in the queue until its request sends again, or is over.
void Linker::EndOvertaken(Socket& socket, const ThreadEvent& send, Call& next) {
  using enum Rivals::Fate;
  const Request* request = RequestOf(next.step.input);
  const auto ends = [&](const Call& earlier) {
    const Request* its = RequestOf(earlier.step.input);
    const bool is_own = its != nullptr && its == request;
    if (!is_own && IsOpen(its)) return false;
    Rivals::Fate fate = socket.input ? kReplied : kOneWay;
    if (send.how == kTcpClient && (is_own || socket.cancels)) fate = kCancelled;
    EndCall(earlier, earlier.is_tail ? kOneWay : fate, send.time);
    // The next reply may be either one's.
    if (is_own && !earlier.is_tail) next.step = CommonCause(next.step, earlier.step);
    return true;
  };
  auto& calls = socket.calls;
  calls.erase(std::remove_if(calls.begin(), calls.end(), ends), calls.end());
}

void Linker::SendCall(Process& process, Socket& socket, const ThreadEvent& send) {
  const std::optional<Call> dial = std::exchange(socket.dial, std::nullopt);
  if (dial) EndCall(*dial, Rivals::Fate::kReplied, send.time);
  Call call{dial ? process.activity.SendFirst(send, *dial) : process.activity.Send(send),
            Activity::ActorOf(send), send.time};
  AnswerOrGoOn(process, socket, send, call.step, send.name);
  Request* request = RequestOf(call.step.input);
  if (request != nullptr) {
    const Nanos afterwork = request->carrier == Carrier::kDelivery ? 0 : kAfterwork;
    if (request->abandoned || send.time - afterwork >= request->answered ||
        call.step.input->depth >= kMostCalls)
      request = nullptr;
  }
  if (request == nullptr) {
    call.step = {};
  } else {
    request->has_calls = true;
    NoteSend(*request, send.time);
    call.number = request->calls.Add(send.time);
    call.is_tail = IsShort(send.bytes) && !socket.sent_last && call.step.input == socket.input;
  }

  auto& calls = socket.calls;
  socket.doubled |= !calls.empty();
  EndOvertaken(socket, send, call);
  socket.shared |= !calls.empty();
  if (!calls.empty()) call.behind = calls.back().step.input->request;
  if (calls.size() < kMostOpen) calls.push_back(std::move(call));
}

void Linker::BeginReply(Socket& socket, const ThreadEvent& read, Nanos arrived) {
  const Nanos last = socket.input ? socket.input->arrived : 0;
  const Call earlier = std::exchange(socket.replied, {});
  if (!socket.calls.empty()) {
    socket.replied = std::move(socket.calls.front());
    socket.calls.erase(socket.calls.begin());
    EndCall(socket.replied, Rivals::Fate::kReplied, arrived);
  }
  socket.replied.blocks = earlier.blocks;
  socket.replied.untimed = earlier.untimed;
  const Step& step = socket.replied.step;
  const Request* request = RequestOf(step.input);
  const bool is_awaited = socket.replies >= 2 && kLeastIdleShare * socket.usual_wait > socket.usual_cycle;
  if (is_awaited && read.how == kTcpClient &&
      (request == nullptr ||
       (request->carrier == Carrier::kDelivery && socket.usual_wait > request->usual_wait))) {
    Open(socket, read, Carrier::kDelivery);
  } else if (request != nullptr) {
    socket.input = std::make_shared<Input>(Input{step.input->request, step, step.input->depth + 1});
    const auto is_awaited_too = [](const Call& other) { return IsOpen(RequestOf(other.step.input)); };
    socket.input->overlapped = !socket.calls.empty() || socket.replied.behind;
    socket.input->contested =
        IsOpen(socket.replied.behind.get()) || std::ranges::any_of(socket.calls, is_awaited_too);
    socket.input->doubled = socket.doubled;
  } else {
    std::shared_ptr<Input> reply = std::exchange(socket.input, std::make_shared<Input>());
    if (reply && !socket.sent_last) socket.input->rest_of = reply->depth != 0 ? reply : reply->rest_of;
    // It may be the reply to another call, which raced the last one's.
    if (Request* its = RequestOf(earlier.step.input); its != nullptr && socket.doubled && !socket.sent_last)
      its->calls.End(its->calls.Add(earlier.sent), Rivals::Fate::kReplied, arrived);
  }
  if (last == 0) return;
  socket.replies = std::min(socket.replies + 1, kRememberedReplies);
  socket.usual_wait += (arrived - std::max(last, socket.replied.sent) - socket.usual_wait) / socket.replies;
  socket.usual_cycle += (arrived - last - socket.usual_cycle) / socket.replies;
}

void Linker::ReadReply(Process& process, Socket& socket, const ThreadEvent& read) {
  CallTrace row{.owner = process.owner, .reply = read.name};
  Nanos stamp = read.instant;
  if (read.how == kUdpSocket) row.reply = std::exchange(socket.datagram, 0);
  if (const auto found = unix_replies_.find(read.object);
      read.how == kUnixClient && found != unix_replies_.end()) {
    row.call = Carrier::kUnix;
    row.unix_server = found->second.server;
    row.reply = std::exchange(found->second.name, 0);
    stamp = std::exchange(found->second.unread_since, 0);
  }
  const Nanos arrived = process.activity.Arrival(read, stamp);

  // With no send between them, two reads are of one message, or of two pieces, or of two messages.
  const bool follows = socket.input && !socket.sent_last;
  const bool goes_on = follows && read.how != kUdpSocket &&
                       (stamp == 0 || read.bytes == 0 || arrived - socket.input->arrived < kSameMoment);
  const bool is_piece =
      follows && socket.input->depth != 0 && !socket.shared && IsOpen(RequestOf(socket.input));
  if (read.bytes == 0 && !(follows && IsOpen(RequestOf(socket.input))))
    return process.activity.ReadOther(read);
  if (!goes_on && !is_piece) BeginReply(socket, read, arrived);
  if (stamp != 0 || !goes_on || arrived != read.time) socket.input->arrived = arrived;

  if (!goes_on && OwnRequest(socket.input) != nullptr)
    return process.activity.ReadRequest(read, socket.input);
  const bool woke = process.activity.Read(read, socket.input, &socket.replied);
  if (!goes_on && socket.input->depth != 0 && ++socket.input->pieces <= kMostPieces && row.reply != 0)
    List(socket, read, row, woke);
}

void Linker::List(const Socket& socket, const ThreadEvent& read, const CallTrace& row, bool woke) {
  if (pieces_.size() == kMostRows) return;
  const Nanos called = socket.replied.sent;
  const Nanos replied = std::max(socket.input->arrived, called);
  Piece piece{
      socket.input,        row, called, replied, woke ? replied : read.time, read.time, socket.replied.number,
      socket.input->pieces};
  for (const Nanos sent : socket.input->request->sends) {
    if (sent > replied) piece.resumed = std::min(piece.resumed, sent);
  }
  pieces_.push_back(std::move(piece));
}

void Linker::Close(Process& process, const ThreadEvent& event) {
  unix_replies_.erase(event.object);
  const auto socket = process.sockets.find(event.object);
  if (socket == process.sockets.end()) return;
  for (const auto& request : socket->second.requests) {
    request->abandoned = request->answered == kNever;
    request->provisional = false;
  }
  for (const Call& call : socket->second.calls) EndCall(call, Rivals::Fate::kClosed, event.time);
  if (const std::optional<Call>& dial = socket->second.dial)
    EndCall(*dial, Rivals::Fate::kClosed, event.time);
  if (socket->second.answered) socket->second.answered->is_over = true;
  // An answer that states no length ends only with its connection.
  if (Request* last = OwnRequest(socket->second.input)) last->last_answered = event.time;
  process.sockets.erase(socket);
}

void Linker::Trim() {
  if (unix_replies_.size() > kMostObjects) unix_replies_ = {};
  absl::erase_if(went_on_late_, [&](const auto& entry) { return now_ - entry.second > kMemoryOfLateSend; });
  const auto size = [](const auto& entry) {
    return entry.second.activity.size() + entry.second.sockets.size();
  };
  size_t total = 0;
  for (const auto& entry : processes_) total += size(entry);
  while (total > kMostObjects) {
    auto& largest = *std::max_element(processes_.begin(), processes_.end(),
                                      [&](const auto& a, const auto& b) { return size(a) < size(b); });
    total -= size(largest);
    Restart(largest.second);
    ++gaps_;
  }
}

std::vector<TimedTrace> Linker::Take(Micros until) {
  std::vector<TimedTrace> traces;
  std::erase_if(pieces_, [&](const Piece& piece) {
    const Micros base = piece.replied / kNanosInMicro;
    if (base >= until) return false;
    const auto offset = [&](Nanos time) {
      return static_cast<Offset>(
          std::clamp<Micros>(time / kNanosInMicro - base, -kMinute, CallTrace::kNever));
    };
    const Input& reply = *piece.reply;
    Request& request = *reply.request;
    const Nanos now = std::max(now_, std::min(until, base + kMostPatience) * kNanosInMicro);
    const Rivals::Limits rivals = request.calls.LimitsOf(piece.call, reply.arrived, now);
    CallTrace& row = traces.emplace_back(TimedTrace{base, piece.row}).row;
    row.called = offset(piece.called);
    row.resumed = offset(piece.resumed);
    row.answered = offset(request.answered);
    row.patience = static_cast<Offset>(
        std::clamp<Micros>(std::min(reply.first_timer, rivals.any) / kNanosInMicro - base, 0, kMostPatience));
    row.answer = request.answer;
    row.request = request.carrier;
    row.closed = request.closed;
    row.unasked = request.awaited_until == 0 && !request.follows_awaited;
    const bool may_go_on = !request.is_over && went_on_late_.contains(row.owner);
    const uint32_t followed = reply.later_sends + (reply.blocked_reader ? request.readers_later_sends : 0);
    row.bypassed = followed < request.later_sends || may_go_on;
    row.mingled = reply.doubled && piece.ordinal < reply.pieces;
    row.worked_through = request.answered != kNever && request.sender_woke < piece.read + kBriefRun;
    row.witness = WitnessOf(reply, piece.read, rivals.unseen);
    if (reply.last_later_send == request.later_sends) row.after_hint = reply.after_hint;
    if (followed < request.later_sends && request.alike_for > 0 && reply.linked) row.after_hint = row.witness;
    request.was_taken |= request.answered != kNever;
    return true;
  });
  return traces;
}

}  // namespace ripplemap::threads
