#include "clients/collector/report_stream.h"

#include <algorithm>
#include <utility>

#include "clients/collector/uplink.h"
#include "plumbing/base/clock.h"

namespace ripplemap {

ReportStream::ReportStream(EventLoop& loop, Handlers handlers)
    : loop_(loop),
      handlers_(std::move(handlers)),
      answered_sent_at_(SystemClock().Steady()),
      owed_since_(answered_sent_at_) {}

std::shared_ptr<ReportStream> ReportStream::Open(EventLoop& loop, const CollectorLink& collector,
                                                 Handlers handlers) {
  auto stream = std::make_shared<ReportStream>(loop, std::move(handlers));
  stream->stub_ = pb::Collector::NewStub(collector.channel);
  collector.badge.Show(stream->context_);
  stream->call_ = stream->stub_->PrepareAsyncReport(&stream->context_, loop.queue());
  stream->call_->StartCall(loop.Tag([stream](bool ok) {
    if (!ok) return stream->Finish();
    stream->Read();
    stream->OnWritten(true);
  }));
  return stream;
}

bool ReportStream::writable() const { return may_write_ && unanswered_.size() < Uplink::kWindow; }

void ReportStream::Write(pb::AgentMessage& message, Receipt receipt) {
  last_sent_at_ = SystemClock().Steady();
  if (idle() && serial_ > 0) owed_since_ = last_sent_at_;
  message.set_unanswered(unanswered_.size() == serial_);
  message.set_serial(++serial_);
  unanswered_.push_back({serial_, last_sent_at_, receipt});
  may_write_ = false;
  call_->Write(message, loop_.Tag([self = shared_from_this()](bool ok) { self->OnWritten(ok); }));
}

void ReportStream::Close() {
  closed_ = true;
  context_.TryCancel();
}

Micros ReportStream::Silence(Micros now) const { return idle() && serial_ > 0 ? 0 : now - owed_since_; }

Micros ReportStream::Absence(Micros now) const {
  return showed_life_at_ ? std::min(Silence(now), now - *showed_life_at_) : 0;
}

void ReportStream::Read() {
  call_->Read(&incoming_, loop_.Tag([self = shared_from_this()](bool ok) {
    if (!ok) return self->Finish();
    self->OnMessage();
    self->Read();
  }));
}

void ReportStream::OnMessage() {
  if (incoming_.shows_life()) showed_life_at_ = SystemClock().Steady();
  std::optional<Receipt> receipt;
  while (!idle() && unanswered_.front().serial <= incoming_.acknowledged()) {
    receipt = unanswered_.front().receipt;
    answered_sent_at_ = unanswered_.front().at;
    owed_since_ = SystemClock().Steady();
    unanswered_.pop_front();
  }
  if (!closed_) handlers_.on_message(incoming_, receipt);
}

void ReportStream::OnWritten(bool ok) {
  may_write_ = ok;
  if (ok && !closed_) handlers_.on_writable();
}

void ReportStream::Finish() {
  may_write_ = false;
  call_->Finish(&status_, loop_.Tag([self = shared_from_this()](bool) {
    if (!self->closed_) self->handlers_.on_end(self->status_.error_message());
  }));
}

}  // namespace ripplemap
