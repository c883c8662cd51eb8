#include "roles/collector/server/agent_session.h"

#include <algorithm>
#include <utility>

#include "clients/collector/uplink.h"
#include "plumbing/rpc/rpc.h"
#include "plumbing/rpc/server_standing.h"

namespace ripplemap {
namespace {

constexpr Micros kLifeSignPause = 200 * kMillisecond;

// Throws Error unless the message is within the limits, and has only intact batches of `host`.
Batches CheckMessage(pb::AgentMessage& message, const std::string& host) {
  if (message.ByteSizeLong() > Uplink::kMaxMessageBytes) {
    throw Error("a message may have at most {} bytes", Uplink::kMaxMessageBytes);
  }
  if (message.health().ByteSizeLong() > Uplink::kMaxHealthBytes) {
    throw Error("an agent's health may have at most {} bytes", Uplink::kMaxHealthBytes);
  }
  Batches batches = CheckAll(*message.mutable_batches());
  for (const CheckedBatch& batch : *batches) {
    if (batch.summary.header.piece.host != host)
      throw Error("the agent of {} may report only for that host", host);
  }
  return batches;
}

}  // namespace

AgentSession::AgentSession(EventLoop& loop, Ingest& ingest, const PlanBoard& plans, AgentTable& agents,
                           SpanLedger& ledger, Owing& owing)
    : loop_(loop), ingest_(ingest), plans_(plans), agents_(agents), ledger_(ledger), owing_(owing) {}

void AgentSession::Start(const SiteBadge& badge) {
  if (grpc::Status status = Authorize(context_, {Role::kAgent}); !status.ok()) return End(status);
  if (grpc::Status status = badge.Check(context_); !status.ok()) return End(status);
  holder_ = CallerOf(context_).value();
  Read();
}

void AgentSession::Read() {
  stream_.Read(&incoming_, loop_.Tag([self = shared_from_this()](bool ok) {
    if (self->ending_) return;
    const grpc::Status status = ok ? self->OnMessage() : grpc::Status::CANCELLED;
    if (!status.ok()) self->End(status);
    self->ReadIfRoom();
  }));
}

// Refusing would have the agent send everything again, so it is only made to wait for its answers.
void AgentSession::ReadIfRoom() {
  if (ending_) return;
  paused_ = pending_.empty() || !ingest_.Crowded() ? nullptr : shared_from_this();
  if (!paused_) Read();
}

grpc::Status AgentSession::OnMessage() try {
  if (grpc::Status status = CheckUnrevoked(holder_); !status.ok()) return status;
  const uint64_t serial = incoming_.serial();
  if (serial != ++received_) throw Error("message {} came where {} was due", serial, received_);
  if (pending_.size() == Uplink::kWindow) throw Error("over {} messages are unacknowledged", Uplink::kWindow);
  const Batches batches = CheckMessage(incoming_, host_);
  agents_.Note(host_, incoming_.has_health() ? incoming_.mutable_health() : nullptr, batches);
  if (serial == 1 && incoming_.has_had_leader()) agents_.NoteLed(host_, incoming_.first_fence());
  if (serial == 1)
    ledger_.NoteAcknowledged(host_, incoming_.first_acknowledged_span(), incoming_.end_acknowledged_span());
  const bool follows_failure =
      std::ranges::any_of(pending_, [](const Pending& one) { return !one.error.empty(); });
  pending_.push_back(
      {.serial = serial, .received_at = SystemClock().Steady(), .agent_hears = !incoming_.unanswered()});
  if (follows_failure) return grpc::Status::OK;  // it will be sent again
  const Done done = [weak = weak_from_this(), serial](const std::string& error) {
    if (const auto self = weak.lock()) self->OnWritten(serial, error);
  };
  ingest_.Write(batches, done, incoming_.left());
  if (!pending_.empty()) owing_.insert(this);
  return grpc::Status::OK;
} catch (const Error& error) {
  return {grpc::INVALID_ARGUMENT, error.what()};
}

// A failure ends the stream only once the earlier messages are answered, or the agent would send those again.
void AgentSession::OnWritten(uint64_t serial, const std::string& error) {
  Pending& written = pending_[serial - pending_.front().serial];
  written.durable = error.empty();
  written.error = error;
  for (; !pending_.empty() && pending_.front().durable; pending_.pop_front()) {
    acknowledged_ = pending_.front().serial;
    agents_.NoteAcknowledgement();
    if (pending_.front().agent_hears) agents_.NoteServed(host_);
  }
  if (pending_.empty()) owing_.erase(this);
  if (paused_) ReadIfRoom();
  Update();
}

void AgentSession::Update() {
  if (writing_) return;
  if (!ending_ && acknowledged_ == told_acknowledged_ && !pending_.empty() &&
      !pending_.front().error.empty()) {
    paused_.reset();
    ending_.emplace(grpc::UNAVAILABLE, pending_.front().error);
  }
  if (ending_) {
    writing_ = true;
    return stream_.Finish(*ending_, loop_.Tag([self = shared_from_this()](bool) {}));
  }
  const PlanBoard::Posting posting = plans_.For(host_);
  if (acknowledged_ != told_acknowledged_ || posting.plan != told_plan_) Tell(posting);
}

void AgentSession::ShowLife(Micros now) {
  if (pending_.empty() || writing_ || ending_) return;
  if (now - std::max(told_at_, pending_.front().received_at) >= kLifeSignPause) Tell(plans_.For(host_));
}

void AgentSession::Tell(const PlanBoard::Posting& posting) {
  pb::CollectorMessage message;
  message.set_shows_life(true);
  message.set_acknowledged(acknowledged_);
  if (posting.plan && posting.plan != told_plan_) *message.mutable_plan() = *posting.plan;
  message.set_fence(posting.fence);
  message.set_push_serial(posting.serial);
  message.set_fresh_for_us(posting.fresh_for);
  message.set_backlog_us(ingest_.Backlog());
  told_acknowledged_ = acknowledged_;
  told_plan_ = posting.plan;
  told_at_ = SystemClock().Steady();
  writing_ = true;
  stream_.Write(message, loop_.Tag([self = shared_from_this()](bool ok) {
    self->writing_ = false;
    ok ? self->Update() : self->End(grpc::Status::CANCELLED);
  }));
}

void AgentSession::End(grpc::Status status) {
  paused_.reset();
  if (!ending_) ending_ = std::move(status);
  Update();
}

}  // namespace ripplemap
