#include "questions/query/blast_radius.h"

#include <fmt/format.h>

#include <algorithm>
#include <queue>
#include <tuple>

#include "questions/query/call_path.h"
#include "questions/source/map_summary.h"

namespace ripplemap::query {
namespace {

constexpr const char* kDependences[] = {"waits", "calls", "seen"};  // by Standing
constexpr double kShareTolerance = 0.05;
// Around a ring of calls, shares only approach their values.
constexpr int kMostPasses = 100;
constexpr double kSettled = 1e-4;
constexpr NameType kScopes[] = {NameType::kService, NameType::kHost, NameType::kSite};

// The host with this address, unless that is a service's name.
HostId HostAt(const Graph& graph, const std::string& text) {
  const std::optional<Address> address = Address::Parse(text);
  return address && graph.Find(text) == kNoService ? graph.catalog().FindHost(*address) : kNoHost;
}

NameType FindScope(const Graph& graph, const std::string& name, std::optional<NameType> wanted) {
  std::vector<std::string> known;
  for (const NameType scope : kScopes) {
    if (wanted && scope != *wanted) continue;
    const std::vector<std::string> names = NamesOf(graph, scope);
    if (std::ranges::binary_search(names, name)) return scope;
    known.insert(known.end(), names.begin(), names.end());
  }
  throw UnknownName(wanted ? TypeName(*wanted) : "service, host or site", name, known);
}

// What fails.
struct Failure {
  std::vector<double> lost;           // for each service, the share of its instances
  std::vector<const Channel*> calls;  // from surviving hosts, to ports of failed ones that no service lists

  bool Cuts(const Channel& channel) const {
    return channel.to != kNoService ? lost[channel.to] > 0 : std::ranges::binary_search(calls, &channel);
  }
};

Failure FindFailure(const Graph& graph, const std::string& name, NameType scope) {
  Failure failure = {.lost = std::vector<double>(graph.size())};
  if (scope == NameType::kService) {
    failure.lost[graph.Require(name)] = 1;
    return failure;
  }
  const Catalog& catalog = graph.catalog();
  const auto fails = [&](HostId id) {
    return id != kNoHost &&
           (scope == NameType::kHost ? catalog.host(id).name() : catalog.host(id).site()) == name;
  };
  for (const ServiceId id : graph.services()) {
    const auto failed = std::ranges::count_if(graph.HostsOf(id), fails);
    if (failed > 0) failure.lost[id] = static_cast<double>(failed) / graph.HostsOf(id).size();
  }
  for (const Channel& channel : graph.unexplained()) {
    if (channel.to != kNoService || fails(channel.host)) continue;
    const std::optional<Address> server = Address::Parse(channel.traffic->server_address());
    if (server && fails(catalog.FindHost(*server, channel.host))) failure.calls.push_back(&channel);
  }
  return failure;
}

double Either(double a, double b) { return a + (1 - a) * b; }

// One step of a path, from `caller` towards a failed service.
struct Step {
  ServiceId caller;
  Standing standing;
  const pb::Edge* edge = nullptr;
  double calls_per_s = 0;
  bool gap = false;  // it is a `depends` or `reaches` edge
};

// The best path has the strongest weakest step. Then it prefers mapped calls, services that are measured to
// be hit, and few steps.
struct Route {
  Standing standing = Standing::kWaits;
  int gaps = 0;
  int unmeasured = 0;
  int steps = 0;
  double calls_per_s = 0;
  ServiceId next = kNoService;
  bool ends_at_next = false;
  const pb::Edge* leap = nullptr;     // its first step, if that is no call
  const Channel* unlisted = nullptr;  // its only step, if that goes to a port that no service lists
  bool stale = false;

  using Cost = std::tuple<Standing, int, int, int, double>;
  Cost cost() const { return {standing, gaps, unmeasured, steps, -calls_per_s}; }
};

// The share of a service's requests that wait, if each step whose share is unknown is taken by none, or by
// all.
struct Share {
  double least = 0;
  double most = 0;
};

struct Impact {
  const pb::Edge* proof = nullptr;
  std::optional<Route> route;
  bool settled = false;
  Share waiting;

  // 0 if it is unknown.
  double share() const {
    return waiting.most - waiting.least <= kShareTolerance * waiting.most ? waiting.most : 0;
  }
};

// The share of the caller's requests that use this edge. Its rate is only a ceiling, since a few requests may
// make all the calls.
Share ShareUsing(const pb::Edge& edge) {
  if (const double share = std::min(edge.waits().share(), 1.0); share > 0)
    return {.least = share, .most = share};
  const double rate = edge.calls_per_request();
  return {.least = 0, .most = rate > 0 ? std::min(rate, 1.0) : 1};
}

// Dijkstra's search, against the calls, from the failed services.
class Spread {
 public:
  Spread(const Graph& graph, const Failure& failure)
      : graph_(graph), lost_(failure.lost), impacts_(graph.size()) {
    for (const ServiceId id : graph.services()) {
      if (lost_[id] == 0) continue;
      FindProofs(id);
      Extend(id, {.ends_at_next = true});
    }
    for (const Channel* call : failure.calls) {
      if (call->from == kNoService || lost_[call->from] == 1 || call->doubt == pb::DIRECTION) continue;
      Take({.caller = call->from, .standing = Standing::kSeen, .calls_per_s = RateOf(*call->traffic)},
           kNoService, {.unlisted = call});
    }
    std::vector<ServiceId> waiting;
    while (!queue_.empty()) {
      const ServiceId id = queue_.top().second;
      queue_.pop();
      Impact& impact = impacts_[id];
      if (std::exchange(impact.settled, true)) continue;
      if (impact.route->standing == Standing::kWaits) waiting.push_back(id);
      Route onward = *impact.route;
      onward.unmeasured += impact.proof == nullptr;
      onward.ends_at_next = false;
      onward.unlisted = nullptr;
      Extend(id, onward);
    }
    for (int pass = 0; pass < kMostPasses && UpdateShares(waiting); ++pass) {
    }
  }

  const Impact& operator[](ServiceId id) const { return impacts_[id]; }

 private:
  void FindProofs(ServiceId failed) {
    for (const Arc& arc : graph_.Incoming(failed)) {
      if (arc.kind == Kind::kPrecedes) continue;
      const pb::Edge*& proof = impacts_[arc.other].proof;
      const auto rank = [](const pb::Edge& edge) {
        return std::tuple(edge.stale(), !edge.has_gain(), -edge.gain(), edge.kind() != "calls");
      };
      if (proof == nullptr || rank(*arc.edge) < rank(*proof)) proof = arc.edge;
    }
  }

  // A request waits if it does so on any path. Returns whether a share grew.
  bool UpdateShares(const std::vector<ServiceId>& services) {
    bool grew = false;
    for (const ServiceId id : services) {
      Share share;
      for (const Call& call : graph_.Callees(id)) {
        if (call.standing != Standing::kWaits) continue;
        const Share step = ShareUsing(*call.edge);
        const Share& onward = impacts_[call.other].waiting;
        share.least = Either(share.least, step.least * Either(onward.least, lost_[call.other]));
        share.most = Either(share.most, step.most * Either(onward.most, lost_[call.other]));
      }
      const Share before = std::exchange(impacts_[id].waiting, share);
      grew |= share.least > before.least * (1 + kSettled) || share.most > before.most * (1 + kSettled);
    }
    return grew;
  }

  void Extend(ServiceId to, const Route& onward) {
    const auto open = [this](ServiceId caller) { return lost_[caller] < 1 && !impacts_[caller].settled; };
    for (const Call& call : graph_.Callers(to)) {
      if (!open(call.other)) continue;
      Take({.caller = call.other,
            .standing = call.standing,
            .edge = call.edge,
            .calls_per_s = call.calls_per_s},
           to, onward);
    }
    for (const Arc& arc : graph_.Incoming(to)) {
      if ((arc.kind != Kind::kReaches && arc.kind != Kind::kDepends) || !open(arc.other)) continue;
      const Standing standing = arc.kind == Kind::kDepends ? Standing::kWaits : Standing::kProved;
      Take({.caller = arc.other, .standing = standing, .edge = arc.edge, .gap = true}, to, onward);
    }
  }

  void Take(const Step& step, ServiceId to, Route route) {
    Impact& impact = impacts_[step.caller];
    route.standing = std::max(route.standing, step.standing);
    if (impact.route && impact.route->standing < route.standing) return;
    route.gaps += step.gap;
    route.steps += 1;
    route.calls_per_s = step.calls_per_s;
    route.next = to;
    route.leap = step.gap ? step.edge : nullptr;
    route.stale |= step.edge != nullptr && (step.edge->stale() || step.edge->waits().stale());
    if (impact.route && impact.route->cost() <= route.cost()) return;
    impact.route = route;
    queue_.emplace(route.cost(), step.caller);
  }

  using Entry = std::pair<Route::Cost, ServiceId>;
  const Graph& graph_;
  const std::vector<double>& lost_;
  std::vector<Impact> impacts_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

void DescribeHit(const Graph& graph, const Spread& spread, ServiceId id, pb::BlastRadius::Hit& hit) {
  const Impact& impact = spread[id];
  hit.set_service(graph.name(id));
  hit.set_dependence(kDependences[static_cast<size_t>(impact.route->standing)]);
  hit.set_basis(impact.proof ? "measured" : "possible");
  hit.add_path(graph.name(id));
  for (const Route* route = &*impact.route;; route = &*spread[route->next].route) {
    if (route->leap != nullptr) {
      const std::vector<ServiceId> calls =
          route->leap->has_gain()
              ? ShortestCallPath(graph, graph.Find(route->leap->from()), route->next, Standing::kSeen)
              : std::vector<ServiceId>();
      for (size_t i = 1; i + 1 < calls.size(); ++i) hit.add_path(graph.name(calls[i]));
      if (calls.empty()) hit.set_path_has_gaps(true);
    }
    hit.add_path(route->unlisted ? ServerOf(*route->unlisted->traffic) : graph.name(route->next));
    if (route->unlisted || route->ends_at_next) break;
  }
  hit.set_calls_per_s(impact.route->calls_per_s);
  if (impact.share() > 0) hit.set_share(impact.share());
  if (hit.has_share() && graph.requests_per_s(id) > 0)
    hit.set_requests_per_s(hit.share() * graph.requests_per_s(id));
  if (impact.proof) hit.set_experiment(impact.proof->experiment());
  if (impact.proof && impact.proof->has_gain()) {
    hit.set_gain(impact.proof->gain());
    hit.set_gain_low(impact.proof->gain_low());
    hit.set_gain_high(impact.proof->gain_high());
  }
  hit.set_stale(impact.route->stale);
}

void AddAffected(const Graph& graph, const Spread& spread, std::vector<ServiceId> affected, size_t limit,
                 pb::BlastRadius& answer) {
  std::ranges::stable_sort(affected, {}, [&](ServiceId id) {
    const Impact& impact = spread[id];
    return std::tuple(impact.route->standing, impact.proof == nullptr, -impact.share(), impact.route->steps);
  });
  const auto count = [&](Standing standing) {
    return std::ranges::count(affected, standing, [&](ServiceId id) { return spread[id].route->standing; });
  };
  answer.set_waits_count(count(Standing::kWaits));
  answer.set_calls_count(count(Standing::kProved));
  answer.set_seen_count(count(Standing::kSeen));
  answer.set_measured_count(std::ranges::count_if(affected, [&](ServiceId id) { return spread[id].proof; }));
  answer.set_possible_count(affected.size() - answer.measured_count());
  affected.resize(std::min(limit, affected.size()));
  for (const ServiceId id : affected) DescribeHit(graph, spread, id, *answer.add_affected());
}

// Whether nothing on the map comes from it or goes to it, so that its process may never have been found.
ServiceSet FindSilent(const Graph& graph) {
  ServiceSet silent(graph.size());
  for (const ServiceId id : graph.services()) {
    silent[id] = graph.requests_per_s(id) == 0 && graph.Incoming(id).empty() && graph.Outgoing(id).empty() &&
                 graph.UnexplainedInto(id).empty();
  }
  for (const Channel& channel : graph.unexplained()) {
    if (channel.from != kNoService) silent[channel.from] = false;
  }
  return silent;
}

// Goes on from the services that are hit, through traffic whose caller is in doubt. Nearest first.
std::vector<ServiceId> FindSuspects(const Graph& graph, const Failure& failure,
                                    const std::vector<ServiceId>& affected) {
  const std::vector<double>& lost = failure.lost;
  std::vector<std::vector<ServiceId>> ripples(graph.size());
  for (const pb::Unresolved& ripple : graph.map().unresolved()) {
    if (const ServiceId to = graph.Find(ripple.to()); to != kNoService)
      ripples[to].push_back(graph.Find(ripple.from()));
  }
  std::vector<ServiceId> queue;
  std::ranges::copy_if(graph.services(), std::back_inserter(queue),
                       [&](ServiceId id) { return lost[id] > 0; });
  ServiceSet named(graph.size());
  for (const ServiceId id : queue) named[id] = lost[id] == 1;
  for (const ServiceId id : affected) named[id] = true;
  queue.insert(queue.end(), affected.begin(), affected.end());

  const size_t known = queue.size();
  size_t unnamed = graph.services().size() - std::count(named.begin(), named.end(), true);
  const auto suspect = [&](ServiceId id) {
    if (id == kNoService || named[id]) return;
    named[id] = true;
    --unnamed;
    queue.push_back(id);
  };
  const ServiceSet silent = FindSilent(graph);
  const auto suspect_clients = [&](const Channel* channel) {
    if (channel->doubt == pb::DIRECTION) return;
    std::ranges::for_each(channel->clients, suspect);
    if (!channel->IsFromNoService() || channel->host == kNoHost) return;
    for (const ServiceId id : graph.catalog().ServicesOn(channel->host)) {
      if (silent[id]) suspect(id);
    }
  };
  std::ranges::for_each(failure.calls, suspect_clients);
  for (size_t i = 0; i < queue.size() && unnamed > 0; ++i) {
    const ServiceId to = queue[i];
    std::ranges::for_each(graph.UnexplainedInto(to), suspect_clients);
    std::ranges::for_each(ripples[to], suspect);
    if (lost[to] > 0) std::ranges::for_each(graph.MaybeInto(to), suspect_clients);
    if (i < known) continue;
    for (const Arc& arc : graph.Incoming(to)) {
      if (arc.kind != Kind::kPrecedes) suspect(arc.other);
    }
  }
  return {queue.begin() + known, queue.end()};
}

void AddSuspects(const Graph& graph, std::vector<ServiceId> suspects, size_t limit, pb::BlastRadius& answer) {
  answer.set_suspect_count(suspects.size());
  suspects.resize(std::min(limit, suspects.size()));
  for (const ServiceId id : suspects) answer.add_suspects(graph.name(id));
}

void AddOtherClients(const Graph& graph, const Failure& failure, size_t limit, pb::BlastRadius& answer) {
  for (const Channel& channel : graph.unexplained()) {
    if (!failure.Cuts(channel) || !channel.IsFromNoService()) continue;
    answer.set_other_client_count(answer.other_client_count() + 1);
    if (answer.other_client_count() > limit) continue;
    const pb::Unexplained& traffic = *channel.traffic;
    pb::BlastRadius::OtherClient& client = *answer.add_other_clients();
    client.set_client(ClientOf(traffic));
    client.set_owner(traffic.owner());
    client.set_to(ServerOf(traffic));
    client.set_requests_per_s(RateOf(traffic));
  }
}

void NoteUndirected(const Graph& graph, const Failure& failure, pb::Unknowns& unknowns) {
  const auto undirected = [&](const Channel& channel) {
    return channel.doubt == pb::DIRECTION && failure.Cuts(channel);
  };
  const auto busiest = std::ranges::find_if(graph.unexplained(), undirected);
  if (busiest == graph.unexplained().end()) return;
  unknowns.add_notes(fmt::format("{} of unknown direction: the other end, such as {}, may be a client too.",
                                 Count(std::ranges::count_if(graph.unexplained(), undirected), "flow"),
                                 CallerOf(*busiest->traffic)));
}

void AddFailure(const Graph& graph, ServiceId id, double share, size_t limit, pb::BlastRadius& answer) {
  answer.set_failed_count(answer.failed_count() + 1);
  if (answer.failed_count() <= limit) {
    pb::BlastRadius::Failed* failed = answer.add_failed();
    failed->set_service(graph.name(id));
    failed->set_share(share);
  }
  for (const Arc& arc : graph.Outgoing(id)) {
    if (arc.kind == Kind::kPrecedes && std::cmp_less(answer.waiting_size(), limit))
      *answer.add_waiting() = *arc.edge;
  }
}

pb::Unknowns UnknownCallers(const Graph& graph, const Failure& failure, const ServiceSet& hit) {
  const auto in = [&](const std::string& name) { return graph.Contains(hit, name); };
  return FindUnknowns(graph, {.untested = [&](const auto& entry) { return !in(entry.service()); },
                              .unresolved = [&](const auto& entry) { return in(entry.to()); },
                              .unexplained =
                                  [&](const Channel& channel) {
                                    return channel.to != kNoService ? hit[channel.to] : failure.Cuts(channel);
                                  }});
}

}  // namespace

pb::BlastRadius FindBlastRadius(const Graph& graph, const std::string& asked, std::optional<NameType> wanted,
                                size_t limit) {
  const HostId host = wanted.value_or(NameType::kHost) == NameType::kHost ? HostAt(graph, asked) : kNoHost;
  const std::string name = host == kNoHost ? asked : graph.catalog().host(host).name();
  const NameType scope = host == kNoHost ? FindScope(graph, name, wanted) : NameType::kHost;
  const Failure failure = FindFailure(graph, name, scope);
  const std::vector<double>& lost = failure.lost;
  const Spread spread(graph, failure);
  pb::BlastRadius answer;
  answer.set_version(graph.map().version());
  answer.set_scope(std::string(TypeName(scope)));
  answer.set_name(name);

  std::vector<ServiceId> affected;
  ServiceSet touched(graph.size());
  for (const ServiceId id : graph.services()) {
    touched[id] = lost[id] > 0 || spread[id].settled;
    if (spread[id].settled) affected.push_back(id);
    if (lost[id] == 1) AddFailure(graph, id, lost[id], limit, answer);
  }
  answer.set_down_count(answer.failed_count());
  for (const ServiceId id : graph.services()) {
    if (lost[id] > 0 && lost[id] < 1) AddFailure(graph, id, lost[id], limit, answer);
  }
  AddSuspects(graph, FindSuspects(graph, failure, affected), limit, answer);
  AddAffected(graph, spread, std::move(affected), limit, answer);
  AddOtherClients(graph, failure, limit, answer);

  *answer.mutable_unknowns() = UnknownCallers(graph, failure, touched);
  NoteUndirected(graph, failure, *answer.mutable_unknowns());
  answer.mutable_unknowns()->add_notes(
      "A delay shows who waits, not who has a fallback: a service that waits may survive, and one that is "
      "not "
      "shown to wait may still fail.");
  if (scope != NameType::kService) {
    answer.mutable_unknowns()->add_notes(
        "Shares assume that callers spread evenly over instances and don't retry.");
    answer.mutable_unknowns()->add_notes(
        "A call to a port that no service lists is known only if its client's host recorded it.");
  }
  return answer;
}

}  // namespace ripplemap::query
