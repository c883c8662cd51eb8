// What ordinary traffic shows: rates, pooled connections and links. None of it is evidence.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <map>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "engine/mapper/pool_history.h"
#include "engine/span/host_span.h"
#include "engine/span/pair.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

using LinkSummary = pb::HostSummary::Link;

// Made in the innermost loops of searches, so not on the heap.
using FewHosts = absl::InlinedVector<HostId, 24>;
// Each of another host.
using HostReports = std::span<const pb::HostReport* const>;

// Whether the link's calls are known only by those that they start together with.
inline bool IsCompanion(const LinkSummary& link) {
  return link.tie() == LinkSummary::BESIDE || link.tie() == LinkSummary::IN_LINE;
}

struct Rate {
  float per_s = 0;
  float holds_per_s = 0;
  float traced_per_s = 0;
  bool path_known = false;  // of a flow: reply trials have timed it
  Micros last_seen = 0;
  uint32_t short_connections = 0;  // of a flow, up to a few
  Micros open_since = 0;           // of open connections: when they were first seen
};

struct OtherKey {
  OtherTraffic::Kind kind = OtherTraffic::Kind::kOpen;
  bool inbound = false;
  ServiceId service = kNoService;
  HostId peer = kNoHost;
  std::string peer_address;
  uint32_t server_port = 0;

  friend auto operator<=>(const OtherKey&, const OtherKey&) = default;
};

// One host. Traffic is remembered for a day after it was last seen.
struct HostView {
  SpanId last_span = -1;
  Micros summarized = 0;
  uint32_t tick_us = 0;
  uint32_t spans_learned = 0;
  absl::btree_map<ServiceId, Rate> instances;
  absl::btree_map<PairKey, Rate> flows;   // by service and server
  absl::btree_map<OtherKey, Rate> other;  // for open connections, `per_s` is their number
  std::vector<LinkSummary> links;         // by caller and callee
  // Connections that stay open, by service and the host at the other end.
  absl::btree_set<PairKey> pooled_in;
  absl::btree_set<PairKey> pooled_out;
  PoolHistory pool_history;

  // Derived from the above, by service.
  absl::flat_hash_map<ServiceId, Rate> channels;
  absl::flat_hash_set<ServiceId> pooled_services;

  Rate RequestsTo(ServiceId service) const;
  // New connections to all of a service's instances.
  Rate CallsTo(ServiceId service) const;
  // ...and to the one on `server`.
  Rate CallsTo(ServiceId service, HostId server) const;
  bool PoolsTo(ServiceId service) const { return pooled_services.contains(service); }
  bool TakesPooledRequests(ServiceId service) const;
  // The hosts of the service's instances to which this host keeps connections open.
  FewHosts PooledInstances(ServiceId service) const;
  // Whether short connections go to a service's instance, beyond those that open a pool.
  bool OpensShortConnections(ServiceId service, HostId server) const;
  std::span<const LinkSummary> LinksOf(ServiceId caller) const;
  std::span<const LinkSummary> LinksOf(ServiceId caller, ServiceId callee) const;
  // Whether the summary is recent enough to act on.
  bool Fresh(Micros now) const;
};

class Survey {
 public:
  void Resize(const Catalog& catalog) { hosts_.resize(std::max(hosts_.size(), catalog.host_count())); }
  const HostView& host(HostId id) const { return hosts_[id]; }
  size_t host_count() const { return hosts_.size(); }
  // Rises whenever a host's view may have changed.
  uint64_t revision() const { return revision_; }

  // The reports' IDs must be in the catalog.
  void Absorb(HostReports reports, const Catalog& catalog);
  void Absorb(const pb::HostReport& report, const Catalog& catalog) { Absorb(std::array{&report}, catalog); }
  // Whether clients here seem always to open new connections beside their pools. If so, the new
  // connections on a channel are a fair sample of its pooled requests.
  bool pools_are_sampled() const { return pools_are_sampled_; }
  void JudgePools();
  // Between two different sites; 0 if not measured yet.
  uint32_t RoundTripUs(const std::string& a, const std::string& b) const;
  bool WantsRoundTrip(const std::string& a, const std::string& b) const;

  void Store(pb::MapperState& state) const;
  void Load(const pb::MapperState& state);

 private:
  void LearnRoundTrips(HostId host, const pb::HostSummary& summary, const Catalog& catalog);

  std::vector<HostView> hosts_;
  uint64_t revision_ = 0;
  bool pools_are_sampled_ = false;
  std::map<std::pair<std::string, std::string>, std::vector<uint32_t>> round_trips_;  // the latest few
};

}  // namespace ripplemap
