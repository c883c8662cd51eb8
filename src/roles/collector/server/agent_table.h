#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "plumbing/base/clock.h"
#include "proto/collector.pb.h"
#include "roles/collector/server/committer.h"
#include "roles/collector/server/overrun_log.h"

namespace ripplemap {

// The last word from each agent that has reported to this collector within the hour. Thread-safe.
class AgentTable {
 public:
  AgentTable(const Clock& clock, OverrunLog& overruns) : clock_(clock), overruns_(overruns) {}

  // `health` is null if the message had none. Its content is taken.
  void Note(const std::string& host, pb::AgentHealth* health, const Batches& batches);
  void NoteLed(const std::string& host, uint64_t first_fence);
  void NoteAcknowledgement() { acknowledged_at_.store(clock_.Steady(), std::memory_order_relaxed); }
  // For an acknowledgement on a stream on which the agent has heard an earlier one.
  void NoteServed(const std::string& host);
  // These four are as in pb::CollectorState.
  pb::CollectorState::Hosts ServedHosts() const;
  std::string led_host() const;
  uint64_t earliest_fence() const { return earliest_fence_; }
  std::optional<Micros> UnacknowledgedFor() const;
  pb::AgentsReply List();
  // How many have been heard from in the last few seconds.
  int CountReporting() const;

 private:
  struct Agent {
    pb::AgentState state;
    Micros heard_at = 0;
    Micros served_until = 0;
    std::map<SpanId, uint64_t> open_spans;  // flows so far
  };

  static void Count(const BatchSummary& batch, Agent& agent);

  const Clock& clock_;
  OverrunLog& overruns_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, Agent> agents_;
  std::string led_host_;
  std::atomic<uint64_t> earliest_fence_ = 0;
  std::atomic<Micros> acknowledged_at_ = 0;
};

}  // namespace ripplemap
