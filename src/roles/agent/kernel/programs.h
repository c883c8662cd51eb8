#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/span/message.h"
#include "plumbing/base/time.h"
#include "roles/agent/kernel/bpf/shared.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/kernel/event_ring.h"
#include "roles/agent/kernel/hooks.h"

struct AgentSkeleton;
struct bpf_object;

namespace ripplemap {

// From now on libbpf's messages, many of them about harmless things, are debug lines of the log.
void SendLibbpfToLog();

// The agent's BPF programs and maps, loaded into the kernel but attached to nothing. Not thread-safe.
class Programs {
 public:
  struct Options {
    std::array<int, kLaneCount + 1> lane_ifindexes{};
    Sensor sensor = Sensor::kOwners;
    // A program that a dead agent left attached, whose accounts and lanes should be used; or 0.
    uint32_t predecessor = 0;
  };
  struct Entries {
    ProgramHandle ingress;
    ProgramHandle egress;
    ProgramHandle line_entry;
    ProgramHandle line_exit;
  };

  // Draws a new key for the coins. Throws Error if the kernel refuses the programs.
  explicit Programs(const Options& options);

  // False if there was no predecessor, or its state was out of reach or of another layout.
  bool adopted() const { return adopted_; }
  const Entries& entries() const { return entries_; }
  const bpf_object* object() const;

  // Both are shared with the running programs.
  volatile Control& control();
  const volatile Counters& counters() const;

  BpfMap<uint32_t, LineState> line_state() const;
  BpfMap<uint32_t, Instance> instances() const;
  BpfMap<CreditKey, Balance> credits() const;
  BpfMap<Listener, uint32_t> listeners() const;
  BpfMap<RuleKey, TrialRule> rules() const;
  BpfMap<WireAddress, bool> spared_clients() const;
  BpfMap<CreditKey, bool> own_clients() const;
  BpfMap<uint32_t, Terms> terms() const;
  BpfMap<WireAddress, bool> local_addresses() const;
  BpfMap<uint32_t, bool> bare_interfaces() const;

  // The owner ID of a TCP connection's client on this host, or 0 if it has sent nothing that tells.
  uint32_t OwnerOfClient(const Tuple& ends) const;

  // Makes each flow look up its instance and its rules again, with its next payload.
  void RefreshRules() { control().rules_version = control().rules_version + 1; }

  // Has the kernel report which datagrams pass the firewall of the calling thread's network namespace, until
  // the result is closed.
  Descriptor WatchDeliveries() const;
  // The same for the datagrams that the firewall drops.
  Descriptor WatchDrops() const;
  // And for the connections that fail to open.
  std::array<Descriptor, 3> WatchFailures() const;

  // Has the kernel count the calls over Unix sockets, until the result is closed. Nothing if it can't.
  std::optional<Descriptor> WatchUnixCalls() const;

  EventRing& events() { return *ring_; }
  // A kEventProbe follows when the line lets it out.
  void SendProbe();
  // Any thread in the network namespace may call this.
  void EndOverdueHolds();
  // Whether no other thread wants the calling thread's CPU. Any thread may call this.
  bool IsAloneOnCpu() const;
  // By the kernel's monotonic clock.
  Micros LastProbeSent() const;

 private:
  bool Adopt(uint32_t predecessor);

  std::unique_ptr<AgentSkeleton, void (*)(AgentSkeleton*)> skeleton_;
  std::optional<EventRing> ring_;
  std::vector<Descriptor> flow_pieces_;
  Entries entries_;
  bool adopted_ = false;
};

}  // namespace ripplemap
