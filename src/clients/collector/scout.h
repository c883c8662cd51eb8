#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "clients/collector/report_stream.h"

namespace ripplemap {

// Asks a collector how long batches would wait there, with a heartbeat on a stream of its own. Use it only on
// the loop's thread, and Close it before it is destroyed.
class Scout {
 public:
  struct Answer {
    Micros took = 0;
    Micros delay = 0;       // that, plus the backlog that it reported
    bool has_plan = false;  // a fresh one, for this host
  };
  // Nothing if the collector refused.
  using Tell = std::function<void(std::optional<Answer> answer)>;

  explicit Scout(EventLoop& loop) : loop_(loop) {}

  // Gives up any question that is open. Asking the same collector again costs it no new stream.
  void Ask(const CollectorLink& collector, pb::AgentMessage heartbeat, Tell tell);
  bool waiting() const { return tell_ != nullptr; }
  void Close();

 private:
  void Send();
  void Finish(std::optional<Answer> answer);

  EventLoop& loop_;
  std::shared_ptr<grpc::Channel> collector_;
  std::shared_ptr<ReportStream> stream_;
  std::optional<pb::AgentMessage> unsent_;
  Tell tell_;
  Micros asked_at_ = 0;
};

}  // namespace ripplemap
