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
#include "roles/agent/owners/process_tree.h"

namespace ripplemap {

// Follows the host's NAT for its containers, so that records name both ends as the catalog and the other host
// know them. A call that the host leads back to a sidecar of its own is named by the socket that was dialed.
// It learns from traffic, and never reads the rules. Not thread-safe.
class Translations {
 public:
  using Sink = std::function<void(const Event&)>;

  // `programs` must be loaded, and outlive this. `sink` gets the renamed events.
  Translations(const bpf_object* programs, Sink sink);

  bool IsOfHost(const Address& address) const;

  // Tells which names the catalog has. Throws Error if a socket in it is malformed.
  void SetPlan(const pb::HostPlan& plan);
  const pb::HostPlan& plan() const { return plan_; }
  // Whether the plan has the socket. Either may stand for every address.
  bool IsPlanned(const ListenerRecord& socket) const;

  // Renames an event, or drops it if its packet was only passing through the host. Until a packet has passed
  // NAT, nobody knows what will become of it. So such an event waits for one of its flow that has passed.
  // Each flow's events keep their order.
  void Add(Event event);
  // Ends the waits that could make an event miss its span's seal. Call it before each seal, at the least.
  void Poll(Micros now);
  // Ends all waits.
  void Flush();
  // Gives the host's own calls the servers that they really reach, and its redirected clients the listed ones
  // that they dialed. Call it in the host's network namespace.
  void Rename(OpenConnections& open);

  // The sockets behind these interfaces that have been reached through an address of the host, or one in the
  // plan. A container keeps them for a while after its end, for its last records.
  std::set<Alias> PublishedBy(const std::set<uint32_t>& links) const;
  // When a call of the host's own to this listed socket was last led to the same port on loopback, or 0.
  Micros LastLoopedBack(const ListenerRecord& dialed) const;
  // Whether, since the last call, an event was read so late that its translation may have been forgotten.
  // `stored` is Counters::translations.
  bool TakeDoubt(uint64_t stored);
  // Whether ForKernel() has changed since the last call.
  bool TakeChange() { return std::exchange(changed_, false); }
  // The plan with the sockets that the programs see in place of the published ones.
  pb::HostPlan ForKernel() const;

 private:
  using Key = std::array<uint32_t, sizeof(TranslationKey) / sizeof(uint32_t)>;

  struct RecentFlow {
    Micros since = 0;                  // the time of its first event
    std::optional<uint32_t> sequence;  // of its SYN
    bool settled = false;
    std::optional<Translation> translation;  // once it is settled
    std::vector<Event> waiting;
  };

  struct Publication {
    uint32_t link = 0;  // the interface to the container
    Micros last_used = 0;
  };

  // Of a socket whose callers the host leads back to itself.
  struct Loop {
    Micros first_dialed = 0;
    Micros last_dialed = 0;
    Micros last_served = 0;        // at the same port
    Micros last_passed = 0;        // when a call from the host really went there, as a sidecar's does
    std::optional<Event> waiting;  // the last request that has not been reported as a call to it

    bool IsPassedOn() const;
  };

  static Key KeyOf(const Tuple& tuple, bool udp);
  // The one in force at that time.
  std::optional<Translation> Find(const Key& key, uint64_t at_ns);
  // The same, for one of the flow's events. It must be no later than `at_ns`.
  std::optional<Translation> FindFor(const Event& event, uint64_t at_ns);
  void RenameInbound(OpenConnections& open);
  void AskWhatWasDialed(const OpenConnections& open);
  void AddEnd(Event event);
  void Settle(RecentFlow& flow, const std::optional<Translation>& translation);
  void Deliver(Event event, const std::optional<Translation>& found);
  void DeliverLooped(Event event, const Translation& translation);
  // Whether a call is looped to a socket on a loopback address that the plan lacks.
  bool IsLedToUnlisted(const Translation& translation, bool udp) const;
  // Whether it is then known only by the socket that it dialed.
  bool GoesByDialed(const Translation& translation, bool udp) const;
  void ForgetFlowsBefore(Micros time);
  void Learn(const Alias& alias, const Publication& use);
  void ForgetEndedContainers(Micros now);
  void ForgetLostNames(Micros now);
  // Of several published names that the catalog lacks, it gives the one that was dialed.
  ListenerRecord CatalogName(const ListenerRecord& socket, const ListenerRecord& dialed) const;

  BpfMap<TranslationKey, TranslationHistory> translations_;
  BpfMap<WireAddress, bool> local_addresses_;
  BpfMap<uint32_t, ContainerLink> container_links_;
  Sink sink_;
  absl::flat_hash_map<Key, RecentFlow> flows_;
  Micros next_sweep_ = 0;
  std::map<uint64_t, Endpoints> open_;         // by socket cookie; the kernel soon forgets an idle one
  std::map<uint64_t, ListenerRecord> dialed_;  // the same, for inbound ones
  Micros next_listing_ = 0;                    // of the connection tracker
  pb::HostPlan plan_;
  std::set<ListenerRecord> planned_;
  std::map<Alias, Publication> published_;
  std::multimap<Micros, std::pair<Alias, uint32_t>> ended_;  // by when its link went
  std::map<ListenerRecord, Loop> loops_;
  bool doubt_ = false;
  uint64_t stored_ = 0;
  bool changed_ = false;
};

}  // namespace ripplemap
