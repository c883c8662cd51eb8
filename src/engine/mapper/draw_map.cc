#include "engine/mapper/draw_map.h"
#include "engine/pairing/pairing.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "engine/budget/budget.h"
#include "engine/catalog/budgets.h"
#include "engine/catalog/pods.h"
#include "engine/catalog/renamings.h"
#include "engine/depends/obstacle.h"
#include "engine/mapper/common/rounding.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/gains/dependencies.h"
#include "engine/mapper/plans/planner.h"
#include "engine/mapper/seen/late_leases.h"
#include "engine/mapper/seen/unexplained.h"

namespace ripplemap {
namespace {

// A record clock that ticks more slowly than this cannot tell a held request from one that was not.
constexpr uint32_t kCoarsestTickUs = 2000;

struct Diagnosis {
  std::string reason;
  std::string remedy;
  Obstacle obstacle = Obstacle::kNone;  // if it also bears on the tests of waits
};

Diagnosis Diagnose(const Identities::Doubt& doubt, const Catalog& catalog) {
  const std::string& host = catalog.host(doubt.host()).name();
  const std::string& owner = doubt.what().owner();
  if (doubt.what().kind() == pb::IdentityDoubt::STRANGER) {
    return {
        fmt::format("another workload, {}, has taken its address or port on {}, so nothing is held there or "
                    "proved",
                    owner, host),
        "Put its address or port right in the catalog. If that workload is the service, name its unit, "
        "container or command."};
  }
  if (doubt.what().kind() == pb::IdentityDoubt::UNNAMED) {
    return {
        fmt::format("{} answers for it on {}, but has bound none of its listed sockets", owner, host),
        "If that is the service, name its unit, container or command. `ripplemap catalog discover` drafts "
        "the line."};
  }
  return {
      fmt::format("no process of it has been found on {}, which has guests that the agent can't watch", host),
      "If it runs in a virtual machine, list that as a host with an agent of its own."};
}

std::optional<Diagnosis> DiagnoseLeases(const MapSources& sources, ServiceId service) {
  const Catalog& catalog = sources.catalog;
  const pb::Workload* workload = catalog.WorkloadOf(service);
  if (workload == nullptr) return std::nullopt;
  if (workload->has_budget_ppm() && workload->budget_ppm() == 0) {
    return Diagnosis{
        fmt::format("its source, {}, has it exempt", workload->source()),
        "Its annotation or its rule says so, or its label budget_of names whose exemption it has kept until "
        "it is given a budget. The system's namespaces and Ripplemap's own stay exempt.",
        Obstacle::kExempt};
  }
  if (const std::string_view doubt = catalog.WhyUnvouched(service); !doubt.empty()) {
    return Diagnosis{fmt::format("its source, {}, can't vouch for it: {}", workload->source(), doubt),
                     "Its tests go on once the source is back. Look for that in `ripplemap status`.",
                     Obstacle::kIdentity};
  }
  if (catalog.HostsOf(service).empty())
    return Diagnosis{"it has no instance now", "It is tested while it runs.", Obstacle::kNoRecords};
  if (!IsOnlyWatched(sources.policy, catalog, service)) return std::nullopt;
  return Diagnosis{WhyOnlyWatched(*workload),
                   "Allow holds with `ripplemap budget NAME full`, or by a rule or an annotation.",
                   Obstacle::kOnlyWatched};
}

// `busiest` is the highest rate of requests over the network at one instance.
std::optional<Diagnosis> DiagnoseFewRequests(const MapSources& sources, ServiceId service, double busiest) {
  bool calls = false;
  bool takes_requests = false;
  double over_unix = 0;
  for (const HostId host : sources.catalog.HostsOf(service)) {
    for (const auto& [key, flow] : sources.inventory.host(host).flows()) {
      if (key.side > Side::kRequests) break;
      calls |= key.side == Side::kCalls && key.caller() == service;
      takes_requests |= key.service == service && (key.side == Side::kRequests || !key.path.empty());
      if (key.service == service && !key.path.empty()) over_unix += flow.requests.per_s();
    }
  }
  // A worker, or a server behind a Unix socket, is tested by holds on its callees' replies.
  if (over_unix > busiest || (calls && !takes_requests)) return std::nullopt;
  return Diagnosis{
      "it gets too few requests for one to be delayed within its budget",
      "Send it more requests. Calls that it waits for can still be proved from its callees' budgets.",
      Obstacle::kQuietCallee};
}

Diagnosis DiagnoseNoRecords(const Catalog& catalog, ServiceId service) {
  const std::span<const HostId> hosts = catalog.HostsOf(service);
  if (!hosts.empty() && std::ranges::all_of(hosts, [&](HostId id) { return catalog.host(id).agentless(); })) {
    return {"its hosts have no agent, so its own calls are not recorded",
            "Export its hosts' flows, or declare its calls. The calls to it are tested all the same.",
            Obstacle::kNoRecords};
  }
  return {"no complete records come from its hosts", "Check their agents with `ripplemap status`.",
          Obstacle::kNoRecords};
}

std::optional<Diagnosis> WhyUntested(const MapSources& sources, ServiceId service) {
  if (const Identities::Doubt* doubt = sources.identities.DoubtOf(service, sources.now)) {
    Diagnosis diagnosis = Diagnose(*doubt, sources.catalog);
    if (doubt->what().kind() != pb::IdentityDoubt::NEIGHBOUR) diagnosis.obstacle = Obstacle::kIdentity;
    return diagnosis;
  }
  if (std::optional<Diagnosis> why = DiagnoseLeases(sources, service)) return why;
  const uint32_t budget_ppm = BudgetOf(sources.policy, sources.catalog, service);
  if (budget_ppm == 0)
    return Diagnosis{"an operator has exempted it", "Give it a budget.", Obstacle::kExempt};
  bool reporting = false;
  bool has_messages = false;
  bool timed = false;
  bool names_callers = false;
  bool never_held = !sources.policy.paused();
  bool has_own_clients = false;
  double busiest = 0;
  for (const HostId id : sources.catalog.HostsOf(service)) {
    const HostTraffic& host = sources.inventory.host(id);
    if (host.summarized < sources.now - kLongestUnsummarized) continue;
    reporting = true;
    has_messages |= ShowsAnswers(host.sensor);
    if (host.tick_us > kCoarsestTickUs) continue;
    timed = true;
    names_callers |= host.sensor == Sensor::kOwners;
    busiest = std::max(busiest, host.RequestsPerSecondTo(service));
    has_own_clients |= sources.planner.HasOwnClients(service, id);
    never_held = never_held && host.IsNeverHeld(service, [&](ServiceId callee) {
      return sources.claims.Published(ClaimOf(service, ClaimKind::kCalls, callee)) == nullptr;
    });
  }
  if (!reporting) return DiagnoseNoRecords(sources.catalog, service);
  if (!has_messages) {
    return Diagnosis{
        "flow records show neither which program made a call nor when an answer left, so its calls are "
        "at most proved as `drives`, and what it depends on is unknown",
        "Run the agent on its hosts with its default sensor.", Obstacle::kNoRecords};
  }
  if (!timed) {
    return Diagnosis{"its hosts' timestamps are too coarse to show a delay",
                     "Run the agent on them with its default sensor.", Obstacle::kNoRecords};
  }
  if (!names_callers) {
    return Diagnosis{
        "its hosts' records don't say which program made a call, so its calls are at most proved as `drives`",
        "Run the agent on them with its default sensor.", Obstacle::kNoRecords};
  }
  // With less, minutes may well pass without a trial.
  constexpr double kSureHoldsAMinute = 10;
  const double holds_a_minute = busiest * 60 * budget_ppm / double{kBudgetPpmScale};
  if (never_held && holds_a_minute >= kSureHoldsAMinute && has_own_clients) {
    return Diagnosis{
        "it calls itself, or a server that may pass its calls back, so the requests of those clients and of "
        "all "
        "on their hosts are never delayed",
        "Give it a client on another host, or stop those calls, and list any proxy beside it as a service. "
        "Calls "
        "that it waits for can still be proved from its callees' budgets.",
        Obstacle::kOwnClients};
  }
  if (never_held && holds_a_minute >= kSureHoldsAMinute) {
    return Diagnosis{
        "none of its requests has been delayed for minutes, though it has calls to prove",
        "Look for its hosts in `ripplemap status`. If they are running, the agent can't tell where "
        "its requests begin, and more time won't help. If each message is a whole request, set its "
        "`longest_request` under 100 ms."};
  }
  if (holds_a_minute >= 1) return std::nullopt;
  const auto is_partly_watched = [&](HostId id) { return sources.inventory.host(id).ignores_interfaces; };
  if (RunsInPods(sources.catalog, service) &&
      std::ranges::any_of(sources.catalog.HostsOf(service), is_partly_watched)) {
    return Diagnosis{"few of its requests are seen, and its node has an interface that isn't watched",
                     "Look for its nodes in `ripplemap status`. If that interface is another pod's, send it "
                     "more requests."};
  }
  return DiagnoseFewRequests(sources, service, busiest);
}

// A flow record counts a connection once, so the count says nothing of the requests in a pool.
void AddRequests(const HostTraffic& host, const HostTraffic::Flow& flow, SpanId until, RateSum& sum) {
  sum.Add(flow.requests, until);
  if (host.sensor == Sensor::kConnections && flow.open_connections > 0) sum.AddPool();
}

RateSum RequestsTo(const MapSources& sources, ServiceId service) {
  RateSum sum;
  DistrustUnnamed(sources.catalog, service, sum);
  for (const HostId id : HostsLately(sources.catalog, service)) {
    const HostTraffic& host = sources.inventory.host(id);
    const SpanId until = host.CountedUntil(sources.now);
    sum.AddHost(until);
    if (!host.CountsAll()) sum.AddUncounted();
    host.ForEachFlow(Side::kRequests, service, [&](const FlowKey&, const HostTraffic::Flow& flow) {
      AddRequests(host, flow, until, sum);
    });
    // A request over a Unix socket is recorded only as its caller's call.
    host.ForEachFlow(Side::kCalls, service, [&](const FlowKey& key, const HostTraffic::Flow& flow) {
      if (!key.path.empty()) sum.Add(flow.requests, until);
    });
  }
  return sum;
}

void ListUnlistedListeners(const MapSources& sources, ServiceId service, pb::Map& map) {
  std::set<Destination> sockets;
  for (const HostId host : sources.catalog.HostsOf(service)) {
    sources.inventory.host(host).ForEachFlow(Side::kRequests, service,
                                             [&](const FlowKey& key, const HostTraffic::Flow& flow) {
                                               if (flow.unlisted) sockets.insert(key.socket);
                                             });
  }
  for (const Destination& socket : sockets) {
    pb::UnlistedListener& listener = *map.add_unlisted_listeners();
    listener.set_service(sources.catalog.service(service).name());
    listener.set_address(socket.address.ToString());
    listener.set_port(socket.port);
    listener.set_udp(socket.udp);
  }
}

void ListUnlistedServers(const MapSources& sources, HostId host, pb::Map& map) {
  sources.inventory.host(host).ForEachFlow(Side::kRequests, kNoService, [&](const FlowKey& key, const auto&) {
    pb::UnlistedServer& server = *map.add_unlisted_servers();
    server.set_host(sources.catalog.host(host).name());
    server.set_port(key.socket.port);
    server.set_udp(key.socket.udp);
    server.set_path(key.path);
    server.set_owner(key.owner_name);
    for (const ServiceId id : key.owner_services) server.add_services(sources.catalog.service(id).name());
  });
}

// A relay at one instance is enough. That there is none must show at all of them.
pb::Serving ServingOf(const MapSources& sources, ServiceId service) {
  // A busier server has no long silences, whatever it does.
  constexpr double kMostRequestsPerSecond = 400;
  const std::span<const HostId> hosts = sources.catalog.HostsOf(service);
  pb::Serving serving = pb::SERVING_UNKNOWN;
  bool shown = sources.inventory.IsWatched(hosts, sources.now);
  for (const HostId id : hosts) {
    const HostTraffic& host = sources.inventory.host(id);
    shown &= host.CountsAll() && host.RequestsPerSecondTo(service) < kMostRequestsPerSecond;
    host.ForEachFlow(Side::kRequests, service, [&](const FlowKey&, const HostTraffic::Flow& flow) {
      serving = std::max(serving, flow.leads.serving());
      shown &= flow.leads.serving() != pb::SERVING_UNKNOWN;
    });
  }
  return shown || serving != pb::ALONE ? serving : pb::SERVING_UNKNOWN;
}

void ListService(const MapSources& sources, ServiceId service, pb::Map& map) {
  if (IsGone(sources.catalog, service)) return;
  const std::string& name = sources.catalog.service(service).name();
  if (const pb::Serving serving = ServingOf(sources, service)) (*map.mutable_serving())[name] = serving;
  const RateSum requests = RequestsTo(sources, service);
  (*map.mutable_requests_per_s())[name] = Rounded(requests.per_s());
  if (const auto range = requests.range()) (*map.mutable_request_ranges())[name] = *range;
  ListUnlistedListeners(sources, service, map);
  sources.inventory.unlisted_sources().List(sources.catalog, service, map);
  if (const std::optional<Diagnosis> why = WhyUntested(sources, service)) {
    pb::Untested& untested = *map.add_untested();
    untested.set_service(name);
    untested.set_reason(why->reason);
    untested.set_remedy(why->remedy);
    if (why->obstacle != Obstacle::kNone) untested.set_obstacle(std::string(NameOf(why->obstacle)));
    const bool unvouched =
        sources.catalog.WorkloadOf(service) != nullptr && !sources.catalog.WhyUnvouched(service).empty();
    if (unvouched || sources.identities.DoubtOf(service, sources.now) != nullptr)
      untested.set_unwatched(true);
  }
}

// Calls are counted where their owner is the caller alone. Many that may be another's leave the rate unknown.
void AddRates(const MapSources& sources, ClaimKey key, double requests_per_s, pb::Edge& edge) {
  RateSum calls;
  for (const ServiceId id : {FromOf(key), ToOf(key)}) DistrustUnnamed(sources.catalog, id, calls);
  for (const HostId id : HostsLately(sources.catalog, FromOf(key))) {
    const HostTraffic& host = sources.inventory.host(id);
    const SpanId until = host.CountedUntil(sources.now);
    calls.AddHost(until);
    if (!host.CountsAll()) calls.AddUncounted();
    host.ForEachFlow(Side::kCalls, ToOf(key), [&](const FlowKey& flow_key, const HostTraffic::Flow& flow) {
      if (flow_key.caller() == FromOf(key)) {
        AddRequests(host, flow, until, calls);
      } else if (flow_key.CouldBeFrom(FromOf(key))) {
        calls.AddPossible(flow.requests);
      }
      if (const pb::Lead lead = host.LeadOf(flow_key, flow);
          lead > edge.lead() && flow_key.CouldBeFrom(FromOf(key)))
        edge.set_lead(lead);
    });
  }
  const double calls_per_s = calls.per_s();
  edge.set_calls_per_s(Rounded(calls_per_s));
  if (const auto few = calls.few_calls(); few && calls_per_s == 0) *edge.mutable_few_calls() = *few;
  if (const auto range = calls.range()) *edge.mutable_calls_range() = *range;
  edge.set_calls_per_request(requests_per_s > 0 ? Rounded(calls_per_s / requests_per_s) : 0);
}

void AddWaits(const pb::Edge& test, pb::Edge& call) {
  pb::Edge::Waits& waits = *call.mutable_waits();
  waits.set_experiment(test.experiment());
  waits.set_statistic(test.statistic());
  waits.set_threshold(test.threshold());
  *waits.mutable_last_confirmed() = test.last_confirmed();
  waits.set_stale(test.stale());
  waits.set_share(test.calls_per_request());
  if (test.waits().calls_per_request() > 0) waits.set_calls_per_request(test.waits().calls_per_request());
}

void ListClaims(const MapSources& sources, const Claims& claims, ServiceId service, pb::Map& map) {
  const double requests_per_s = RequestsTo(sources, service).per_s();
  const auto& all = claims.all();
  for (auto entry = all.lower_bound(ClaimOf(service, ClaimKind::kCalls, 0));
       entry != all.end() && FromOf(entry->first) == service; ++entry) {
    const auto& [key, claim] = *entry;
    const bool waits = KindOf(key) == ClaimKind::kWaits;
    // A wait that went with its call is covered by the call's removal.
    if (claim.has_removal() &&
        (!waits || sources.claims.Published(WithKind(key, ClaimKind::kCalls)) != nullptr))
      *map.add_removed() = claim.removal();
    if (claim.has_removal() || waits) continue;
    pb::Edge& edge = *map.add_edges() = claim.edge();
    if (KindOf(key) != ClaimKind::kCalls) continue;
    AddRates(sources, key, requests_per_s, edge);
    if (const Claim* wait = sources.claims.Published(WithKind(key, ClaimKind::kWaits)))
      AddWaits(wait->edge(), edge);
  }
}

// One instance is enough to show a wait. But the samples say nothing of an instance whose sensor follows no
// threads, so with such a one no call counts as ignored.
void ListTraces(const MapSources& sources, ServiceId service, pb::Map& map) {
  const int earlier = map.traces_size();
  sources.dependencies.ListTraces(sources.catalog, service, map);
  const auto is_unfollowed = [&](HostId id) {
    const HostTraffic& host = sources.inventory.host(id);
    return host.summarized >= sources.now - kLongestUnsummarized && host.sensor != Sensor::kOwners;
  };
  if (map.traces_size() == earlier || std::ranges::none_of(sources.catalog.HostsOf(service), is_unfollowed))
    return;
  auto& traces = *map.mutable_traces();
  traces.erase(std::remove_if(traces.begin() + earlier, traces.end(),
                              [](const pb::Trace& trace) { return trace.ignored(); }),
               traces.end());
}

// A service that may call itself spares at least the clients on its own hosts.
bool Spares(const MapSources& sources, ServiceId callee, ServiceId caller) {
  const std::span<const HostId> hosts = sources.catalog.HostsOf(callee);
  return std::ranges::any_of(hosts,
                             [&](HostId host) { return sources.planner.HasOwnClients(callee, host); }) &&
         std::ranges::all_of(sources.catalog.HostsOf(caller),
                             [&](HostId host) { return std::ranges::count(hosts, host) > 0; });
}

}  // namespace

void DrawSection(const MapSources& sources, SectionKey section, pb::Map& map) {
  const uint32_t id = IdOf(section);
  if (section == kHeaderSection) {
    map.set_format(kMapFormat);
    map.set_false_rate(sources.false_rate);
  } else if (section == SectionOfService(id)) {
    ListClaims(sources, sources.claims, id, map);
    ListClaims(sources, sources.dependencies.claims(), id, map);
    ListTraces(sources, id, map);
    sources.dependencies.open_tests().List(sources.catalog, id, std::bind_front(Spares, std::cref(sources)),
                                           map);
    ListUnexplained(sources, section, map);
    ListService(sources, id, map);
  } else {
    const pb::Catalog::Host& host = sources.catalog.host(id);
    if (!host.retired() && !sources.inventory.host(id).IsCurrent(sources.now))
      *(IsUnheard(sources, id) ? map.add_unheard_hosts() : map.add_silent_hosts()) = host.name();
    if (!host.retired() && sources.inventory.host(id).sees_unix) map.add_unix_hosts(host.name());
    if (!host.retired() && sources.inventory.host(id).ignores_interfaces)
      map.add_partly_watched_hosts(host.name());
    if (!host.retired() && sources.inventory.IsWatched({&id, 1}, sources.now))
      map.add_watched_hosts(host.name());
    if (const Micros left = sources.inventory.host(id).ShortOfDay(); left > 0 && !host.retired())
      (*map.mutable_young_hosts())[host.name()] = StampOf(((sources.now + left) / kHour + 1) * kHour);
    if (!host.retired()) ListUnlistedServers(sources, id, map);
    ListUnexplained(sources, section, map);
  }
}

}  // namespace ripplemap
