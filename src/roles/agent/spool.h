#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "clients/collector/event_loop.h"
#include "clients/collector/uplink.h"
#include "roles/agent/receipt_file.h"

namespace ripplemap {

// The agent's side of its talk with the collectors. It bounds the batches that wait in memory for an
// acknowledgement, and keeps what the collectors said until the agent's thread asks. One thread may use it.
class Spool {
 public:
  // Times are monotonic.
  struct News {
    std::optional<pb::HostPlan> plan;  // if it has changed since the last call
    Micros plan_fresh_until = 0;
    std::optional<Micros> acknowledged_send;
  };

  // The file `led_mark` is made once a leader has been heard from. It lets a later run tell empty servers
  // that their cluster is not new. `receipt` is a ReceiptFile.
  Spool(const std::string& host, const std::string& site, CollectorSet collectors, size_t limit_bytes,
        std::filesystem::path led_mark, std::filesystem::path receipt);

  // Once full() the caller should send only seals, which say what was dropped. At twice the limit even
  // those are discarded, and their spans stay unsealed.
  void Send(std::string batch);
  size_t bytes() const { return uplink_.unacknowledged_bytes(); }
  bool full() const { return bytes() >= limit_bytes_; }

  News TakeNews();
  void SetCollectors(CollectorSet collectors) { uplink_.SetCollectors(std::move(collectors)); }
  void SetHealth(pb::AgentHealth health) { uplink_.SetHealth(std::move(health)); }
  // Returns false if batches are still unacknowledged after `timeout`.
  bool WaitUntilEmpty(Micros timeout) const;

 private:
  Uplink::Listener Listen();

  size_t limit_bytes_;
  const std::filesystem::path led_mark_;
  std::jthread marker_;  // so that the uplink never waits for the disk
  ReceiptFile receipt_;
  std::mutex mutex_;
  News news_;  // by the uplink's clock
  EventLoop loop_;
  Uplink uplink_;
};

}  // namespace ripplemap
