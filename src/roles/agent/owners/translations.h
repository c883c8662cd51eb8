#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "formats/records/batch.h"
#include "proto/plan.pb.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/kernel/open_connections.h"

namespace ripplemap {

// A socket, and another name by which clients reach it.
using Alias = std::pair<ListenerRecord, ListenerRecord>;

// Follows the host's NAT for its containers, so that records name both ends as the catalog and the other host
// know them. It learns from traffic, and never reads the rules. Not thread-safe.
class Translations {
 public:
  using Sink = std::function<void(const Event&)>;

  // `programs` must be loaded, and outlive this. `sink` gets the renamed events.
  Translations(const bpf_object* programs, Sink sink);

  // Tells which names the catalog has. Throws Error if a socket in it is malformed.
  void SetPlan(const pb::HostPlan& plan);
  const pb::HostPlan& plan() const { return plan_; }

  // Renames an event, or drops it if its packet was only passing through the host. Until a packet has passed
  // NAT, nobody knows what will become of it. So such an event waits for one of its flow that has passed.
  // Each flow's events keep their order.
  void Add(Event event);
  // Ends the waits that could make an event miss its span's seal. Call it before each seal, at the least.
  void Poll(Micros now);
  // Ends all waits.
  void Flush();
  // Gives the host's own calls the servers that they really reach.
  void Rename(OpenConnections& open);

  // The containers' sockets that have been reached through an address of the host, or one in the plan.
  std::set<Alias> Published() const;
  // Whether ForKernel() has changed since the last call.
  bool TakeChange() { return std::exchange(changed_, false); }
  // The plan with the sockets that the programs see in place of the published ones.
  pb::HostPlan ForKernel() const;

 private:
  using Key = std::array<uint32_t, sizeof(TranslationKey) / sizeof(uint32_t)>;

  struct RecentFlow {
    Micros since = 0;  // the time of its first event
    bool settled = false;
    std::optional<Translation> translation;  // once it is settled
    std::vector<Event> waiting;
  };

  static Key KeyOf(const Tuple& tuple, bool udp);
  std::optional<Translation> Find(const Key& key, uint64_t at_ns = UINT64_MAX) const;
  void AddEnd(Event event);
  void Settle(RecentFlow& flow, const std::optional<Translation>& translation);
  void Deliver(Event event, const std::optional<Translation>& found);
  void ForgetFlowsBefore(Micros time);
  void Learn(const Alias& alias, uint32_t link);
  void ForgetEndedContainers();
  ListenerRecord CatalogName(const ListenerRecord& socket) const;

  BpfMap<TranslationKey, TranslationHistory> translations_;
  BpfMap<WireAddress, bool> local_addresses_;
  BpfMap<uint32_t, ContainerLink> container_links_;
  Sink sink_;
  absl::flat_hash_map<Key, RecentFlow> flows_;
  Micros next_sweep_ = 0;
  std::map<uint64_t, Endpoints> open_;  // by socket cookie; the kernel soon forgets an idle one
  pb::HostPlan plan_;
  std::set<ListenerRecord> planned_;
  std::map<Alias, uint32_t> published_;  // with the interface to the container
  bool changed_ = false;
};

}  // namespace ripplemap
