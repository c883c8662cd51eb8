#include "clients/collector/scout.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/clock.h"

namespace ripplemap {

void Scout::Ask(const CollectorLink& collector, pb::AgentMessage heartbeat, Tell tell) {
  if (waiting() || collector.channel != collector_) Close();
  unsent_ = std::move(heartbeat);
  tell_ = std::move(tell);
  asked_at_ = SystemClock().Steady();
  if (stream_) return Send();
  const auto on_message = [this](const pb::CollectorMessage& message, const auto& receipt) {
    if (!receipt) return;
    const Micros took = SystemClock().Steady() - asked_at_;
    Finish(Answer{.took = took,
                  .delay = took + std::clamp<Micros>(message.backlog_us(), 0, kHour),
                  .has_plan = message.fresh_for_us() > 0});
  };
  const auto on_end = [this](const std::string&) {
    stream_.reset();
    Finish(std::nullopt);
  };
  collector_ = collector.channel;
  stream_ = ReportStream::Open(loop_, collector, {[this] { Send(); }, on_message, on_end});
}

void Scout::Close() {
  if (stream_) std::exchange(stream_, nullptr)->Close();
  collector_ = nullptr;
  tell_ = nullptr;
}

void Scout::Send() {
  if (!unsent_ || !stream_->writable()) return;
  stream_->Write(*unsent_, {});
  unsent_.reset();
}

void Scout::Finish(std::optional<Answer> answer) {
  if (tell_) std::exchange(tell_, nullptr)(answer);
}

}  // namespace ripplemap
