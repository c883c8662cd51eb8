// What ordinary traffic has shown in the last day: who calls whom, and how often. None of it is evidence of a
// call, but its silence is the evidence that a call has gone.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "engine/mapper/exported_datagrams.h"
#include "engine/mapper/former_sockets.h"
#include "engine/mapper/outside_clients.h"
#include "engine/mapper/section.h"
#include "engine/mapper/shard.h"
#include "engine/mapper/socket_clients.h"
#include "engine/mapper/unlisted_sources.h"
#include "engine/span/claim_key.h"
#include "engine/span/message.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// A day, and enough more that a daily job which starts a little late is not missed.
inline constexpr Micros kSilenceToRemove = kDay + 10 * kMinute;

// A host that has sent no summary for this long counts as not reporting.
inline constexpr Micros kLongestUnsummarized = 5 * kMinute;

// pb::HostSummary::Flow, without its counts.
struct FlowKey {
  bool inbound = false;
  ServiceId service = kNoService;
  absl::InlinedVector<ServiceId, 2> owner_services;
  std::string owner_name;
  Address address;
  uint32_t port = 0;
  bool udp = false;

  bool owner_unknown() const { return owner_services.empty() && owner_name.empty(); }
  // kNoService unless the owner is exactly one service.
  ServiceId caller() const { return owner_services.size() == 1 ? owner_services[0] : kNoService; }
  bool CouldBeFrom(ServiceId id) const {
    return owner_unknown() || std::ranges::find(owner_services, id) != owner_services.end();
  }
  friend bool operator<(const FlowKey& a, const FlowKey& b) { return a.Tie() < b.Tie(); }
  auto Tie() const -> std::tuple<const bool&, const ServiceId&, const absl::InlinedVector<ServiceId, 2>&,
                                 const std::string&, const Address&, const uint32_t&, const bool&> {
    return {inbound, service, owner_services, owner_name, address, port, udp};
  }
};

// One host. Its clock is its count of complete spans, so nothing is forgotten while the host goes unheard.
class HostTraffic {
 public:
  struct Flow {
    float requests = 0;  // older ones weigh less
    float holds = 0;
    uint32_t open_connections = 0;
    uint64_t spans = 0;        // the host's, when it last had a request, or a connection that could hide one
    uint64_t sign_spans = 0;   // the same for any sign of it, an idle connection too
    bool unconfirmed = false;  // as in pb::HostSummary::Flow, and the server has not reported it for a day
    uint64_t confirmed_spans =
        sign_spans;           // the host's, when its calls were last known to arrive, or could not be
    HostId server = kNoHost;  // as in pb::HostSummary::Flow
  };
  using Flows = absl::btree_map<FlowKey, Flow>;

  const Flows& flows() const { return flows_; }
  // Calls visit(key, flow) for each flow into `service`, or to it from any owner.
  template <typename Visit>
  void ForEachFlow(bool inbound, ServiceId service, const Visit& visit) const {
    for (auto flow = flows_.lower_bound({.inbound = inbound, .service = service});
         flow != flows_.end() && flow->first.inbound == inbound && flow->first.service == service; ++flow)
      visit(flow->first, flow->second);
  }
  double RequestsPerSecond(const Flow& flow) const { return flow.requests * PerSecond(flow); }
  double HoldsPerSecond(const Flow& flow) const { return flow.holds * PerSecond(flow); }
  double RequestsPerSecondTo(ServiceId service) const;
  // How long the host's complete records have been without the flow.
  Micros Silence(const Flow& flow) const { return static_cast<Micros>(spans - flow.spans) * kSpanLength; }
  // Whether none of its calls has arrived for a day.
  bool HasLapsed(const Flow& flow) const {
    return static_cast<Micros>(spans - flow.confirmed_spans) * kSpanLength >= kSilenceToRemove;
  }
  // Whether any owner has called this socket, while it was no service's.
  bool HasCalled(const Destination& socket) const;
  // Whether its silence is much longer than the flow's rate would explain.
  bool HasStopped(const Flow& flow) const;

  // Returns whether the flow is new, or newly confirmed.
  // `called` tells of a request, counted or not.
  bool Add(FlowKey key, const Flow& counts, bool called);
  // Notes that its datagrams reach the service. Returns the flows that were unconfirmed.
  std::vector<FlowKey> Confirm(ServiceId service);
  // Returns whether any flow went. `is_told` says whether it would be known if a flow's calls arrived.
  bool ForgetOld(const std::function<bool(const FlowKey&)>& is_told);

  SpanId last_span = -1;
  Micros heard = 0;  // when its last report came
  Micros summarized = 0;
  uint32_t tick_us = 0;
  Sensor sensor = Sensor::kConnections;
  uint64_t spans = 0;
  std::vector<pb::HostSummary::Ripple> ripples;  // of this shard's callers

 private:
  double PerSecond(const Flow& flow) const;

  Flows flows_;
  size_t idle_addresses_ = 0;
};

class Inventory {
 public:
  // The service, whether by UDP, and whether by IPv4.
  using OutsideKey = std::tuple<ServiceId, bool, bool>;

  explicit Inventory(Shard shard) : shard_(shard) {}

  void Resize(size_t hosts) { hosts_.resize(std::max(hosts_.size(), hosts)); }
  const HostTraffic& host(HostId id) const { return hosts_[id]; }
  HostTraffic& host(HostId id) { return hosts_[id]; }
  size_t host_count() const { return hosts_.size(); }
  // When each (service, client host) was last seen by the server alone.
  const absl::btree_map<std::pair<ServiceId, HostId>, Micros>& silent_clients() const {
    return silent_clients_;
  }
  const absl::btree_map<OutsideKey, OutsideClients>& outside_clients() const { return outside_clients_; }
  const UnlistedSources& unlisted_sources() const { return unlisted_sources_; }
  const SocketClients& socket_clients() const { return socket_clients_; }
  const ExportedDatagrams& exported_datagrams() const { return exported_datagrams_; }
  const FormerSockets& former_sockets() const { return former_sockets_; }
  // The end of the latest span that any host has reported.
  Micros NewestRecord() const;
  // Confirmed ones.
  bool RecordsCalls(HostId client, ServiceId service) const;
  // Whether an agent on each of these hosts would tell of what reaches it.
  bool IsWatched(std::span<const HostId> servers, Micros now) const;
  // Whether unconfirmed calls to the service would have been confirmed by now if they arrived: by its hosts'
  // agents, or if they are datagrams, by the replies that its exporters see.
  bool WouldConfirm(const Catalog& catalog, ServiceId service, bool udp, Micros now) const;
  // Whether datagrams reach the service from addresses outside the catalog, behind which any host may be.
  bool HasUdpOutsiders(ServiceId service) const;
  // Whether the host sends the service datagrams, of which none is seen to arrive.
  bool CallsInVain(const Catalog& catalog, HostId client, ServiceId service, Micros now) const;
  // The hosts that have recorded calls by one of this shard's services, even if it has left them.
  std::vector<HostId> HostsOfCalls(ServiceId caller) const;

  void Absorb(HostId id, const pb::HostSummary& summary, Micros at);
  // Takes who called whom, and counts nothing, so it does no harm to repeat it.
  void AbsorbSightings(HostId id, const pb::HostSummary& sightings, Micros at);
  void ForgetOld(const Catalog& catalog, Micros now);
  // Keeps the clients of this shard's services for whoever gets the sockets that those lose.
  void FollowCatalog(const Catalog& before, const Catalog& after);
  // This shard's sections in which a call, a client or a ripple has appeared since the last call.
  absl::btree_set<SectionKey> TakeNews() { return std::exchange(news_, {}); }

  // The state must have an entry for each host.
  void Store(pb::MapperState& state) const;
  // Keeps what belongs to this shard. Several states may be loaded.
  void Load(const pb::MapperState& state);

 private:
  void Note(SectionKey section);
  void AddFlow(HostId id, const FlowKey& key, const HostTraffic::Flow& counts, bool called);
  void AddTraffic(HostId id, const pb::HostSummary& traffic, Micros at, bool counted);
  void AddReported(HostId id, const pb::HostSummary::Flow& flow, const OutsideClients::Entry& rates,
                   bool counted);
  void AddUnanswered(HostId id, pb::HostSummary::Flow flow, const OutsideClients::Entry& rates, bool counted);
  // Stops listing an outsider as a UDP client.
  void TakeBack(ServiceId service, const Address& sender);
  void CopyClients(const Catalog& catalog, ServiceId service, OutsideClients& clients) const;
  // Whether the client's own records can be trusted to have the calls that a server saw just before `at`.
  bool IsRecording(HostId client, ServiceId service, Micros at) const;
  void ForgetSilence(HostId client, ServiceId service);
  void NoteCalls(HostId id, const FlowKey& key);
  void ReplaceRipples(const pb::HostSummary& summary, HostTraffic& host);
  void AddOutsideClient(ServiceId service, bool udp, const Address& address,
                        const OutsideClients::Entry& entry);

  Shard shard_;
  std::vector<HostTraffic> hosts_;
  absl::btree_map<std::pair<ServiceId, HostId>, Micros> silent_clients_;
  absl::btree_map<OutsideKey, OutsideClients> outside_clients_;
  SocketClients socket_clients_;
  ExportedDatagrams exported_datagrams_;
  FormerSockets former_sockets_;
  UnlistedSources unlisted_sources_;
  absl::btree_set<std::pair<ServiceId, HostId>> callers_;
  absl::btree_set<SectionKey> news_;
};

// Whether the shard needs to know of a flow that `host` reported.
bool Concerns(const pb::HostSummary::Flow& flow, HostId host, Shard shard);

}  // namespace ripplemap
