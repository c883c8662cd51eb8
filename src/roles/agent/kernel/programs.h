#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "plumbing/base/time.h"
#include "roles/agent/kernel/bpf/shared.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/kernel/event_ring.h"
#include "roles/agent/kernel/hooks.h"

struct AgentSkeleton;

namespace ripplemap {

// From now on libbpf's messages, many of them about harmless things, are debug lines of the log.
void SendLibbpfToLog();

// The agent's BPF programs and maps, loaded into the kernel but attached to nothing. Not thread-safe.
class Programs {
 public:
  struct Options {
    int line_ifindex = 0;
    bool record_flows = true;
    // A program that a dead agent left attached, whose budgets, requests and lanes should be used; or 0.
    uint32_t predecessor = 0;
  };
  struct Entries {
    ProgramHandle ingress;
    ProgramHandle egress;
    ProgramHandle line_entry;
    ProgramHandle line_exit;
  };
  // The value of the map `line_state`. The kernel hides the lock.
  struct LineState {
    LineLanes lanes;
    uint32_t lock;
  };

  // Draws a new key for the coins. Throws Error if the kernel refuses the programs.
  explicit Programs(const Options& options);

  // False if there was no predecessor, or its state was out of reach or of another layout.
  bool adopted() const { return adopted_; }
  const Entries& entries() const { return entries_; }

  // Both are shared with the running programs.
  volatile Control& control();
  const volatile Counters& counters() const;

  BpfMap<uint32_t, LineState> line_state() const;
  BpfMap<uint32_t, Instance> budgets() const;
  BpfMap<Tuple, Request> requests() const;
  BpfMap<uint32_t, TrialRule> start_rules() const;
  BpfMap<ReplyRuleKey, TrialRule> reply_rules() const;
  BpfMap<WireAddress, bool> local_addresses() const;
  BpfMap<uint32_t, bool> bare_interfaces() const;

  // Passes on every waiting event, oldest first.
  void ReadEvents(const std::function<void(const Event&)>& visit) { ring_->Read(visit); }
  // A kEventProbe follows when the line lets it out.
  void SendProbe();

 private:
  bool Adopt(uint32_t predecessor);

  std::unique_ptr<AgentSkeleton, void (*)(AgentSkeleton*)> skeleton_;
  std::optional<EventRing> ring_;
  Entries entries_;
  bool adopted_ = false;
};

}  // namespace ripplemap
