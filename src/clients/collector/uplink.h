#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "clients/collector/collector_set.h"
#include "clients/collector/event_loop.h"
#include "plumbing/base/time.h"
#include "proto/collector.pb.h"

namespace ripplemap {

// An agent's connection to its site's collectors. It streams batches in order to the host's preferred
// collector. When that one fails or refuses, or is silent for 0.35 s while another is quicker, it moves on
// and sends again what was not acknowledged. When there is nothing to send, it sends two heartbeats a second.
// Thread-safe. It keeps unacknowledged batches in memory, so the caller bounds them by
// unacknowledged_bytes().
class Uplink {
 public:
  // Collectors end a stream that has more unacknowledged messages, or a longer one.
  static constexpr size_t kWindow = 8;
  static constexpr size_t kMaxMessageBytes = 4 << 20;
  static constexpr size_t kMaxHealthBytes = 256 << 10;

  // Each span from `first` to `end` - 1 has an acknowledged batch.
  struct Spans {
    SpanId first;
    SpanId end;

    bool operator==(const Spans&) const = default;
  };

  // Called on the loop's thread, and never after the destructor has returned. Times are by
  // SystemClock().Steady().
  struct Listener {
    // The first `batches` given to Send are durable. So is every batch given to it before `sent_at`, which
    // heartbeats move on too.
    std::function<void(uint64_t batches, Micros sent_at)> on_acknowledged = [](uint64_t, Micros) {};
    // The latest unbroken run of them has changed.
    std::function<void(Spans)> on_spans = [](Spans) {};
    // The plan has changed. Plans from a controller with a lower fencing number than one seen are dropped.
    std::function<void(const pb::HostPlan& plan)> on_plan = [](const pb::HostPlan&) {};
    // The last plan is fresh until then, and no longer. It may move back.
    std::function<void(Micros until)> on_plan_fresh = [](Micros) {};
    // A leader has been heard from, and none had been.
    std::function<void(uint64_t fence)> on_first_leader = [](uint64_t) {};
    std::function<void(const std::string& collector, const std::string& why)> on_failure =
        [](const std::string&, const std::string&) {};
  };

  // `loop` must outlive the uplink, and may serve many. `first_fence` is set if the agent's earlier runs had
  // a leader, and is 0 if they didn't note which. `acknowledged` is from those runs too.
  Uplink(EventLoop& loop, const std::string& host, CollectorSet collectors, Listener listener,
         std::optional<uint64_t> first_fence = {}, Spans acknowledged = {});
  ~Uplink();

  // Throws Error unless `batch` is an intact batch of this host.
  void Send(std::string batch);
  // Moves to the best of these, which must not be empty. Nothing that is unacknowledged is lost.
  void SetCollectors(CollectorSet collectors);
  // Goes out with the next message.
  void SetHealth(pb::AgentHealth health);
  size_t unacknowledged_bytes() const;

 private:
  class Sender;
  std::shared_ptr<Sender> sender_;
};

}  // namespace ripplemap
