#include "engine/mapper/atlas.h"

#include <cmath>
#include <future>
#include <map>
#include <optional>

#include <set>

#include "engine/mapper/for_each_host.h"
#include "engine/mapper/rounding.h"
#include "engine/mapper/timestamps.h"
#include "engine/span/pool_memory.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr float kLeastMarkableRequestsPerSecond = 50 / 60.0F;
constexpr Micros kLongestStall = kMinute;
constexpr float kLeastShareListed = 0.3F;  // of a channel that some edge does account for

constexpr double kMostOfAnExplainedChannel = 0.99;  // 1 means that no edge accounts for any of it

struct Diagnosis {
  const char* reason;
  const char* remedy;
};
// From the least to the most hopeful. A pair gets the most hopeful that any of its hosts gives it.
constexpr std::array<Diagnosis, 6> kDiagnoses = {{
    {"too few of the calls move with the marks, as with contention",
     "It may be no call. It is tested again after a rest."},
    {"the calls come after the service has answered, so its own caller may make them",
     "Run the service on a host where none of its callers run."},
    {"a neighbour that takes pooled connections may make the calls",
     "Run one instance apart from the suspects, or stop pooling to them for a while."},
    {"an earlier call may come back to a neighbour over a pooled connection",
     "Run one instance on a host that takes no pooled connections."},
    {"a neighbour gets a connection first, and may make the calls",
     "More marks on the suspects, or one instance apart from them."},
    {"the evidence that the calls are the service's own is still too weak", "More time: testing goes on."},
}};
enum DiagnosisIndex : size_t { kContention, kAfterAnswer, kPooledNeighbour, kSibling, kNeighbour, kTesting };

void Diagnose(const Knowledge& known, PairKey pair, const Question& question, pb::Unresolved& out) {
  size_t best = kContention;
  std::set<std::string> suspects;
  for (const HostId host : known.catalog.HostsOf(FirstOf(pair))) {
    const auto links = known.survey.host(host).LinksOf(FirstOf(pair), SecondOf(pair));
    if (links.empty()) continue;
    const auto& pooled = known.PooledSuspects(host, pair);
    for (const ServiceId suspect : pooled) suspects.insert(known.catalog.service(suspect).name());
    for (const LinkSummary& link : links) {
      if (link.refuted() || question.Resting(RouteOf(link), known.now)) continue;
      for (const ServiceId suspect : link.doors()) suspects.insert(known.catalog.service(suspect).name());
      size_t here = kTesting;
      if (!link.clear() && link.behind_sibling()) here = kSibling;
      if (!link.clear() && !link.doors().empty()) here = kNeighbour;
      if (link.clear() && !pooled.empty()) here = kPooledNeighbour;
      if (link.after_answer()) here = kAfterAnswer;
      best = std::max(best, here);
    }
  }
  out.set_reason(kDiagnoses[best].reason);
  out.set_remedy(kDiagnoses[best].remedy);
  suspects.erase(known.catalog.service(FirstOf(pair)).name());
  for (const std::string& name : suspects) out.add_suspects(name);
}

void ListUnresolved(const Knowledge& known, pb::Map& map) {
  const double threshold = known.ledger.ThresholdsFor(known.false_rate, known.claims, Kind::kCalls).ripple;
  for (const auto& [pair, question] : known.ledger.questions()) {
    if (FirstOf(pair) == kNoService || question.ripple() < threshold) continue;
    if (known.claims.Published(Kind::kCalls, pair) != nullptr) continue;
    pb::Unresolved& unresolved = *map.add_unresolved();
    unresolved.set_from(known.catalog.service(FirstOf(pair)).name());
    unresolved.set_to(known.catalog.service(SecondOf(pair)).name());
    unresolved.set_statistic(Rounded(question.ripple()));
    Diagnose(known, pair, question, unresolved);
  }
}

pb::Unexplained& AddUnexplained(const Knowledge& known, HostId client, ServiceId service, pb::Map& map) {
  pb::Unexplained& entry = *map.add_unexplained();
  entry.set_share(1);
  if (service != kNoService) {
    entry.set_to(known.catalog.service(service).name());
    entry.set_port(known.catalog.service(service).port());
  }
  if (client == kNoHost) return entry;
  entry.set_host(known.catalog.host(client).name());
  for (const ServiceId candidate : known.catalog.ServicesOn(client)) {
    if (candidate != service) entry.add_candidates(known.catalog.service(candidate).name());
  }
  return entry;
}

void ListUnexplainedCalls(const Knowledge& known, HostId id, pb::Map& map) {
  const HostView& host = known.survey.host(id);
  for (auto flow = host.flows.begin(); flow != host.flows.end();
       flow = host.flows.upper_bound(PairOf(FirstOf(flow->first), kNoHost))) {
    const ServiceId callee = FirstOf(flow->first);
    const float per_s = host.CallsTo(callee).per_s;
    bool any_edge = false;
    float explained = 0;
    for (const ServiceId caller : known.catalog.ServicesOn(id)) {
      const Claim* claim = known.claims.Published(Kind::kCalls, PairOf(caller, callee));
      if (claim == nullptr) continue;
      any_edge = true;
      explained += static_cast<float>(claim->edge().calls_per_request()) * host.RequestsTo(caller).per_s;
    }
    if (any_edge && per_s - explained <= kLeastShareListed * per_s) continue;
    pb::Unexplained& entry = AddUnexplained(known, id, callee, map);
    entry.set_transport("tcp");
    entry.set_connections_per_s(Rounded(per_s - explained));
    if (any_edge) entry.set_share(std::min(Rounded(1 - explained / per_s), kMostOfAnExplainedChannel));
    entry.set_remedy(
        "More time, unless the client is no service (a job or a user), or serves pooled requests.");
  }
}

// Whether connections were only briefly seen to stay open, as in a stall, on a channel that is accounted for
// through its new connections anyway.
bool WasOnlyAStall(const HostView& host, OtherKey key, const Rate& rate) {
  if (key.kind != OtherTraffic::Kind::kOpen || rate.last_seen - rate.open_since >= kLongestStall ||
      PoolRemembered(rate.open_since, rate.last_seen, host.summarized)) {
    return false;
  }
  if (!key.inbound && key.service != kNoService) return host.channels.contains(key.service);
  key.kind = OtherTraffic::Kind::kOutside;
  return host.other.contains(key);
}

void ListOtherTraffic(const Knowledge& known, HostId id, pb::Map& map) {
  // A client in the catalog reports its own traffic, and one entry covers all of a service's instances.
  std::map<std::tuple<OtherTraffic::Kind, bool, ServiceId, std::string, uint32_t>, float> amounts;
  for (const auto& [key, rate] : known.survey.host(id).other) {
    if (key.inbound && (key.peer != kNoHost || key.service == kNoService)) continue;
    if (WasOnlyAStall(known.survey.host(id), key, rate)) continue;
    const bool by_address = key.inbound || key.service == kNoService;
    amounts[{key.kind, key.inbound, key.service, by_address ? key.peer_address : "",
             key.service == kNoService ? key.server_port : 0}] += rate.per_s;
  }
  for (const auto& [key, amount] : amounts) {
    const auto& [kind, inbound, service, address, port] = key;
    pb::Unexplained& entry = AddUnexplained(known, inbound ? kNoHost : id, service, map);
    if (service == kNoService) entry.set_port(port);
    *(inbound ? entry.mutable_client_address() : entry.mutable_server_address()) = address;
    if (kind == OtherTraffic::Kind::kOpen) {
      entry.set_transport("pooled");
      entry.set_open_connections(static_cast<uint32_t>(std::ceil(amount)));
      entry.set_remedy("Requests on open connections can't be marked. Turn pooling off for a while.");
    } else {
      const bool udp = kind == OtherTraffic::Kind::kUdp;
      entry.set_transport(udp ? "udp" : "tcp");
      entry.set_connections_per_s(Rounded(amount));
      entry.set_remedy(udp ? "UDP can't be marked. Check the candidates' settings."
                           : "Add the other end to the catalog.");
    }
  }
}

bool IsUnheard(const Knowledge& known, HostId host) {
  const Micros summarized = known.survey.host(host).summarized;
  return summarized == 0 || summarized < known.now - kDay;
}

void ListUnheardHosts(const Knowledge& known, pb::Map& map) {
  for (HostId host = 0; host < known.catalog.host_count(); ++host) {
    const pb::Catalog::Host& entry = known.catalog.host(host);
    if (!entry.retired() && IsUnheard(known, host)) map.add_unheard_hosts(entry.name());
  }
}

google::protobuf::RepeatedPtrField<pb::Unexplained> ListUnexplained(const Knowledge& known) {
  std::vector<pb::Map> by_host(known.catalog.host_count());
  ForEachHost(by_host.size(), [&](HostId host) {
    if (IsUnheard(known, host) || known.catalog.host(host).retired()) return;
    ListUnexplainedCalls(known, host, by_host[host]);
    ListOtherTraffic(known, host, by_host[host]);
  });
  google::protobuf::RepeatedPtrField<pb::Unexplained> all;
  for (pb::Map& part : by_host) {
    for (pb::Unexplained& entry : *part.mutable_unexplained()) all.Add(std::move(entry));
  }
  return all;
}

std::optional<Diagnosis> WhyUntested(const Knowledge& known, ServiceId service) {
  if (known.BudgetPpm(service) == 0) return Diagnosis{"an operator has exempted it", "Give it a budget."};
  bool reporting = false;
  bool timed = false;
  bool pooled = false;
  float busiest = 0;
  for (const HostId id : known.catalog.HostsOf(service)) {
    const HostView& host = known.survey.host(id);
    if (!host.Fresh(known.now)) continue;
    reporting = true;
    if (host.tick_us > kCoarsestTickUs && !host.instances.empty()) continue;
    timed = true;
    pooled |= host.TakesPooledRequests(service);
    busiest = std::max(busiest, host.RequestsTo(service).per_s);
  }
  if (!reporting)
    return Diagnosis{"no complete records come from its hosts",
                     "Check their agents with `ripplemap status`."};
  if (!timed)
    return Diagnosis{"its hosts' timestamps are too coarse to show a hold",
                     "Record flows with the agent, or to the millisecond."};
  if (busiest * static_cast<float>(known.BudgetPpm(service)) >=
      kLeastMarkableRequestsPerSecond * Knowledge::kWholeBudgetPpm) {
    return std::nullopt;
  }
  if (pooled) {
    return Diagnosis{"its requests come over connections that stay open",
                     "Have one of its clients turn pooling off for a while."};
  }
  if (busiest == 0) return Diagnosis{"it gets no new connections", "Send it TCP traffic."};
  return Diagnosis{"it gets too few connections for one to be held within its budget",
                   "More traffic. Calls that it waits for can still be found from its callees' budgets."};
}

void ListServices(const Knowledge& known, pb::Map& map) {
  for (ServiceId service = 0; service < known.catalog.service_count(); ++service) {
    if (known.catalog.service(service).retired()) continue;
    const std::string& name = known.catalog.service(service).name();
    double& requests_per_s = (*map.mutable_requests_per_s())[name];
    for (const HostId host : known.catalog.HostsOf(service))
      requests_per_s += known.survey.host(host).RequestsTo(service).per_s;
    requests_per_s = Rounded(requests_per_s);
    if (const std::optional<Diagnosis> why = WhyUntested(known, service)) {
      pb::Untested& untested = *map.add_untested();
      untested.set_service(name);
      untested.set_reason(why->reason);
      untested.set_remedy(why->remedy);
    }
  }
}

}  // namespace

pb::Map DrawMap(const Knowledge& knowledge) {
  auto unexplained = std::async(std::launch::async, [&] { return ListUnexplained(knowledge); });
  pb::Map map;
  map.set_format(kMapFormat);
  *map.mutable_published() = StampOf(knowledge.now);
  map.set_false_rate(knowledge.false_rate);
  *map.mutable_catalog() = knowledge.catalog.data();
  for (const Kind kind : kKinds) {
    for (const auto& [pair, claim] : knowledge.claims.of(kind)) {
      if (claim.has_removal()) {
        *map.add_removed() = claim.removal();
      } else {
        *map.add_edges() = claim.edge();
      }
    }
  }
  ListUnresolved(knowledge, map);
  *map.mutable_unexplained() = unexplained.get();
  ListServices(knowledge, map);
  ListUnheardHosts(knowledge, map);
  return map;
}

uint64_t CoverageFingerprint(const pb::Map& map) {
  uint64_t fingerprint = 0;
  const auto add = [&](const auto&... texts) {
    ((fingerprint = Scatter(fingerprint + std::hash<std::string>()(texts))), ...);
  };
  for (const pb::Unresolved& entry : map.unresolved()) add(entry.from(), entry.to());
  for (const pb::Unexplained& entry : map.unexplained()) {
    if (entry.share() == 1)
      add(entry.host(), entry.client_address(), entry.to(), entry.server_address(), entry.transport());
  }
  for (const pb::Untested& entry : map.untested()) add(entry.service());
  for (const std::string& host : map.unheard_hosts()) add(host);
  return fingerprint;
}

}  // namespace ripplemap
