#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <optional>
#include <set>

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
  // `programs` must be loaded, and outlive this.
  explicit Translations(const bpf_object* programs);

  // Tells which names the catalog has. Throws Error if a socket in it is malformed.
  void SetPlan(const pb::HostPlan& plan);
  const pb::HostPlan& plan() const { return plan_; }

  // Returns false for a packet that was only passing through the host: it is some other end's to report.
  bool Rename(Event& event);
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

  bool RenameFromClient(Event& event);
  std::optional<Translation> Find(const Tuple& tuple, const Event& event);
  void Learn(const Alias& alias, uint32_t link);
  void ForgetEndedContainers();
  ListenerRecord CatalogName(const ListenerRecord& socket) const;

  BpfMap<TranslationKey, Translation> translations_;
  BpfMap<WireAddress, bool> local_addresses_;
  BpfMap<uint32_t, ContainerLink> container_links_;
  absl::flat_hash_map<Key, std::optional<Translation>> cache_;
  uint64_t cached_ns_ = 0;
  std::map<uint64_t, Endpoints> open_;  // by socket cookie; the kernel soon forgets an idle one
  pb::HostPlan plan_;
  std::set<ListenerRecord> planned_;
  std::map<Alias, uint32_t> published_;  // with the interface to the container
  bool changed_ = false;
};

}  // namespace ripplemap
