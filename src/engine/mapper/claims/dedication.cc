#include "engine/mapper/claims/dedication.h"

#include <algorithm>

#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/seen/host_traffic.h"
#include "engine/stats/recompute.h"
#include "plumbing/base/agent_port.h"

namespace ripplemap {
namespace {

// How many connections to ports that are no service's contradict nothing.
struct Allowance {
  double per_s = 0;
  double at_once = 0;

  // Returns whether these pass it.
  bool Add(double connections, double seconds, double& excess) const {
    const double sum = excess + connections - per_s * seconds;
    excess = std::clamp(sum, 0.0, at_once);
    return sum > at_once;
  }
};
// From the host itself, an operator's look. A proof takes hundreds of requests, so these can't carry one.
constexpr Allowance kOwnConnections = {.per_s = 1.0 / 60, .at_once = 5};
// From elsewhere, logins and the scrapes of monitors.
constexpr Allowance kOthersConnections = {.per_s = 0.5, .at_once = 30};

constexpr uint32_t kPortsOfNode = 4;  // in a row, as in pb::Cluster::Node
// A retest would be wasted while a contradiction goes on.
constexpr Micros kCalmBeforeRetest = 5 * kMinute;

// The start of the first span of its evidence.
Micros StartOf(const Claim& claim) {
  return InstantOf(claim.edge().last_confirmed()) - claim.proof_took() - kSpanLength;
}

bool RunsOn(ServiceId service, HostId host, const Catalog& catalog) {
  return std::ranges::count(catalog.ServicesOn(host), service) > 0;
}

// Claims::Confirm() reads no more of a record than this.
pb::TestRecord RecordBehind(const Claim& drives) {
  const pb::Edge& edge = drives.edge();
  pb::TestRecord record;
  record.set_from(edge.from());
  record.set_to(edge.to());
  record.set_experiment(edge.experiment());
  record.set_statistic(edge.statistic());
  record.set_threshold(edge.threshold());
  *record.mutable_concluded() = edge.last_confirmed();
  *record.mutable_opened() = StampOf(InstantOf(edge.last_confirmed()) - drives.proof_took());
  return record;
}

void PublishCall(const Claim& drives, Claims& claims) {
  for (const ClaimKind kind : {ClaimKind::kCalls, ClaimKind::kReaches}) {
    Claim& claim = claims.Confirm(WithKind(drives.key(), kind), RecordBehind(drives));
    claim.mutable_edge()->set_grounds(std::string(kDedicated));
    if (kind != ClaimKind::kCalls) continue;
    *claim.mutable_hosts() = drives.hosts();
    claim.mutable_edge()->set_lag_ms(drives.edge().lag_ms());
  }
}

// Whether it is a fresh `drives` on which no sound call rests yet, and no kernel's test has proved the call.
bool IsNews(const Claim& drives, const Claims& claims) {
  if (KindOf(drives.key()) != ClaimKind::kDrives || drives.has_removal() || drives.edge().stale())
    return false;
  const Claim* call = claims.Published(WithKind(drives.key(), ClaimKind::kCalls));
  return call == nullptr || (call->edge().has_grounds() &&
                             (call->doubted() || call->edge().experiment() != drives.edge().experiment()));
}

void NoteCallers(const pb::HostSummary& summary, pb::MapperState::Dedication& known) {
  for (const pb::HostSummary::Flow& flow : summary.flows()) {
    const FlowKey key = KeyIn(flow);
    if (key.side == Side::kCalls && key.service != kNoService && !key.owner_unknown())
      (*known.mutable_named())[key.service] |= key.CouldBeFrom(known.service());
  }
}

}  // namespace

void Dedications::SetCatalog(const Catalog& catalog, Micros now) {
  const auto earlier = std::exchange(hosts_, {});
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    const std::span<const ServiceId> here = catalog.ServicesOn(id);
    if (!catalog.host(id).dedicated() || here.size() != 1 || !shard_.Has(here.front())) continue;
    if (const auto kept = earlier.find(id);
        kept != earlier.end() && kept->second.known.service() == here.front()) {
      hosts_.insert(*kept);
      continue;
    }
    pb::MapperState::Dedication& known = hosts_[id].known;
    known.set_host(id);
    known.set_service(here.front());
    known.set_declared(std::max(now, InstantOf(catalog.data().applied())));
  }
}

bool Dedications::IsRipplemaps(const Catalog& catalog, HostId id, const pb::HostSummary::Flow& flow) const {
  const auto has_port = [&](const Destination& node) {
    return flow.port() - node.port < kPortsOfNode && catalog.FindHost(node.address, id) == id;
  };
  return !flow.udp() && (flow.port() == kAgentMetricsPort || std::ranges::any_of(node_sockets_, has_port));
}

// Another program could take the service's work if the host calls a socket of its own that is no service's,
// or if such ports are busy.
bool Dedications::ShowsAnotherServer(const Catalog& catalog, HostId id, const pb::HostSummary& summary) {
  double own = 0;
  double others = 0;
  bool has_pool = false;  // which may carry any number of requests
  for (const pb::HostSummary::Flow& flow : summary.flows()) {
    if (flow.service() != kNoService || IsRipplemaps(catalog, id, flow)) continue;
    if (flow.inbound()) {
      others += flow.doubt() == pb::CONFIRMED ? flow.requests() : 0;
    } else if (const Address server = AddressIn(flow.address());
               !flow.path().empty() || server.IsLoopback() || catalog.FindHost(server, id) == id) {
      own += flow.requests();
      has_pool |= flow.open_connections() > 0;
    }
  }
  Host& host = hosts_.at(id);
  const double seconds = summary.spans() * kSpanSeconds;
  const bool calls_itself = kOwnConnections.Add(own, seconds, host.own_excess);
  const bool is_busy = kOthersConnections.Add(others, seconds, host.others_excess);
  return has_pool || calls_itself || is_busy;
}

void Dedications::Absorb(const Catalog& catalog, HostId id, const pb::HostSummary& summary, Micros at) {
  const auto host = hosts_.find(id);
  if (host == hosts_.end()) return;
  pb::MapperState::Dedication& known = host->second.known;
  summarized_.insert(known.service());
  known.set_checked(at);
  NoteCallers(summary, known);
  if (!summary.dedicated()) {
    // Its detector has yet to hear of the declaration, so this shard may lack some of the flows.
    known.set_declared(std::max(known.declared(), at));
  } else if (static_cast<Sensor>(summary.sensor()) != Sensor::kOwners &&
             ShowsAnotherServer(catalog, id, summary)) {
    known.set_contradicted(at);
  }
}

const pb::MapperState::Dedication* Dedications::Find(HostId id, ClaimKey key) const {
  const auto host = hosts_.find(id);
  if (host == hosts_.end() || host->second.known.service() != FromOf(key)) return nullptr;
  const pb::MapperState::Dedication& known = host->second.known;
  const auto named = known.named().find(ToOf(key));
  return named == known.named().end() || named->second ? &known : nullptr;
}

// That the service has left a host says nothing against the evidence from there.
bool Dedications::Upholds(ClaimKey key, const Claims& claims, const Catalog& catalog) const {
  const Claim* drives = claims.Published(WithKind(key, ClaimKind::kDrives));
  const Claim* call = claims.Published(WithKind(key, ClaimKind::kCalls));
  return drives != nullptr && call != nullptr && std::ranges::all_of(drives->hosts(), [&](HostId id) {
           const pb::MapperState::Dedication* known = Find(id, key);
           return known != nullptr ? known->contradicted() <= StartOf(*call)
                                   : !RunsOn(FromOf(key), id, catalog);
         });
}

Dedications::Support Dedications::SupportOf(const Claim& drives, const Catalog& catalog) const {
  Support support = drives.hosts().empty() ? Support::kNone : Support::kWhole;
  for (const HostId id : drives.hosts()) {
    const pb::MapperState::Dedication* known = Find(id, drives.key());
    if (known == nullptr && RunsOn(FromOf(drives.key()), id, catalog)) return Support::kNone;
    if (known != nullptr && (known->checked() < InstantOf(drives.edge().last_confirmed()) ||
                             known->checked() < known->contradicted() + kCalmBeforeRetest))
      return Support::kNone;
    if (known == nullptr || std::max(known->declared(), known->contradicted()) > StartOf(drives))
      support = Support::kAfterRetest;
  }
  return support;
}

void Dedications::Publish(const Catalog& catalog, Claims& claims) {
  for (const ServiceId service : std::exchange(summarized_, {})) {
    std::vector<Claim> news;
    for (auto entry = claims.all().lower_bound(ClaimOf(service, ClaimKind::kCalls, 0));
         entry != claims.all().end() && FromOf(entry->first) == service; ++entry) {
      if (IsNews(entry->second, claims)) news.push_back(entry->second);
    }
    for (const Claim& drives : news) {
      const Support support = SupportOf(drives, catalog);
      if (support == Support::kWhole) PublishCall(drives, claims);
      if (support == Support::kAfterRetest) claims.Retest(drives.key());
    }
  }
}

void Dedications::Store(pb::MapperState& state) const {
  for (const auto& [id, host] : hosts_) *state.add_dedications() = host.known;
}

void Dedications::Load(std::span<pb::MapperState* const> states, Micros newest_record) {
  for (auto& [id, host] : hosts_) host.known.set_declared(std::max(host.known.declared(), newest_record));
  for (const pb::MapperState* state : states) {
    for (const pb::MapperState::Dedication& known : state->dedications()) {
      const auto host = hosts_.find(known.host());
      if (host != hosts_.end() && host->second.known.service() == known.service()) host->second.known = known;
    }
  }
}

}  // namespace ripplemap
