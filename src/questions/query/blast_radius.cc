#include "questions/query/blast_radius.h"

#include <algorithm>
#include <queue>
#include <tuple>

namespace ripplemap::query {
namespace {

constexpr NameType kScopes[] = {NameType::kService, NameType::kHost, NameType::kSite};

// The name of the host with this address, or else the text as it is.
std::string NameOfAddress(const Graph& graph, const std::string& text) {
  const std::optional<Address> address = Address::Parse(text);
  const HostId host =
      address && graph.Find(text) == kNoService ? graph.catalog().FindHost(*address) : kNoHost;
  return host == kNoHost ? text : graph.catalog().host(host).name();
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

// For each service, the share of its instances that fail.
std::vector<double> LostShares(const Graph& graph, const std::string& name, NameType scope) {
  std::vector<double> lost(graph.size());
  if (scope == NameType::kService) {
    lost[graph.Require(name)] = 1;
    return lost;
  }
  for (const ServiceId id : graph.services()) {
    const auto failed = std::ranges::count_if(graph.HostsOf(id), [&](HostId on) {
      const pb::Catalog::Host& host = graph.catalog().host(on);
      return (scope == NameType::kHost ? host.name() : host.site()) == name;
    });
    if (failed > 0) lost[id] = static_cast<double>(failed) / graph.HostsOf(id).size();
  }
  return lost;
}

double Either(double a, double b) { return 1 - (1 - a) * (1 - b); }

// The most of a caller's requests that can use this edge; 0 if the map has no rate.
double ShareUsing(const pb::Edge& edge) { return std::clamp(edge.calls_per_request(), 0.0, 1.0); }

// The best path prefers mapped calls, then services that are measured to be hit, then few steps.
struct Route {
  int gaps = 0;
  int unmeasured = 0;
  int steps = 0;
  double share = 0;
  ServiceId next = kNoService;
  bool ends_at_next = false;
  bool stale = false;

  auto cost() const { return std::tuple(gaps, unmeasured, steps, -share); }
};

struct Impact {
  const pb::Edge* proof = nullptr;
  double measured_share = 0;
  std::optional<Route> route;
  bool settled = false;

  double share() const { return measured_share > 0 ? measured_share : route->share; }
};

// Dijkstra's search, against the edges, from the failed services.
class Spread {
 public:
  Spread(const Graph& graph, const std::vector<double>& lost)
      : graph_(graph), lost_(lost), impacts_(graph.size()) {
    for (const ServiceId id : graph.services()) {
      if (lost[id] == 0) continue;
      Measure(id);
      Extend(id, {.share = lost[id], .ends_at_next = true});
    }
    while (!queue_.empty()) {
      const ServiceId id = queue_.top().second;
      queue_.pop();
      Impact& impact = impacts_[id];
      if (std::exchange(impact.settled, true)) continue;
      Route onward = *impact.route;
      onward.unmeasured += impact.proof == nullptr;
      onward.share = Either(impact.share(), lost[id]);
      onward.ends_at_next = false;
      Extend(id, onward);
    }
  }

  const Impact& operator[](ServiceId id) const { return impacts_[id]; }

 private:
  void Measure(ServiceId failed) {
    // A `reaches` edge counts the direct calls too, so a pair's two edges don't add up.
    absl::flat_hash_map<ServiceId, double> shares;
    for (const Arc& arc : graph_.Incoming(failed)) {
      if (arc.kind == Kind::kPrecedes) continue;
      shares[arc.other] = std::max(shares[arc.other], ShareUsing(*arc.edge));
      const pb::Edge*& proof = impacts_[arc.other].proof;
      const bool better = proof == nullptr || std::pair(proof->stale(), proof->kind() != "calls") >
                                                  std::pair(arc.edge->stale(), arc.kind != Kind::kCalls);
      if (better) proof = arc.edge;
    }
    for (const auto& [id, share] : shares) {
      impacts_[id].measured_share = Either(impacts_[id].measured_share, share * lost_[failed]);
    }
  }

  void Extend(ServiceId to, const Route& onward) {
    for (const Arc& arc : graph_.Incoming(to)) {
      Impact& impact = impacts_[arc.other];
      if (arc.kind == Kind::kPrecedes || lost_[arc.other] == 1 || impact.settled) continue;
      Route route = onward;
      route.gaps += arc.kind == Kind::kReaches;
      route.steps += 1;
      route.share *= ShareUsing(*arc.edge);
      route.next = to;
      route.stale |= arc.edge->stale();
      if (impact.route && impact.route->cost() <= route.cost()) continue;
      impact.route = route;
      queue_.emplace(route.cost(), arc.other);
    }
  }

  using Entry = std::pair<std::tuple<int, int, int, double>, ServiceId>;
  const Graph& graph_;
  const std::vector<double>& lost_;
  std::vector<Impact> impacts_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

void DescribeHit(const Graph& graph, const Spread& spread, ServiceId id, pb::BlastRadius::Hit& hit) {
  const Impact& impact = spread[id];
  hit.set_service(graph.name(id));
  hit.set_basis(impact.proof ? "measured" : "possible");
  hit.add_path(graph.name(id));
  for (const Route* route = &*impact.route;; route = &*spread[route->next].route) {
    hit.add_path(graph.name(route->next));
    if (route->ends_at_next) break;
  }
  hit.set_path_has_gaps(impact.route->gaps > 0);
  if (impact.share() > 0) hit.set_share(impact.share());
  if (hit.has_share() && graph.requests_per_s(id) > 0)
    hit.set_requests_per_s(hit.share() * graph.requests_per_s(id));
  if (impact.proof) hit.set_experiment(impact.proof->experiment());
  hit.set_stale(impact.proof ? impact.proof->stale() : impact.route->stale);
}

void DescribeFailure(const Graph& graph, ServiceId id, double share, pb::BlastRadius& answer) {
  pb::BlastRadius::Failed* failed = answer.add_failed();
  failed->set_service(graph.name(id));
  failed->set_share(share);
}

void AddSuspects(const Graph& graph, const std::vector<double>& lost, size_t limit, pb::BlastRadius& answer) {
  ServiceSet suspected(graph.size());
  const auto suspect = [&](ServiceId from, ServiceId to) {
    if (from == kNoService || to == kNoService || lost[to] == 0 || lost[from] == 1 || suspected[from]) return;
    suspected[from] = std::ranges::none_of(
        graph.Outgoing(from), [&](const Arc& arc) { return arc.other == to && arc.kind == Kind::kCalls; });
  };
  for (const Channel& channel : graph.unexplained()) {
    for (const ServiceId client : channel.clients) suspect(client, channel.to);
  }
  for (const pb::Unresolved& ripple : graph.map().unresolved())
    suspect(graph.Find(ripple.from()), graph.Find(ripple.to()));
  for (const ServiceId id : graph.services()) {
    if (!suspected[id]) continue;
    if (answer.suspect_count() < limit) answer.add_suspects(graph.name(id));
    answer.set_suspect_count(answer.suspect_count() + 1);
  }
}

pb::Unknowns UnknownCallers(const Graph& graph, const ServiceSet& hit) {
  const auto in = [&](const std::string& name) { return graph.Contains(hit, name); };
  return FindUnknowns(
      graph,
      {.untested = [&](const auto& entry) { return !in(entry.service()); },
       .unresolved = [&](const auto& entry) { return in(entry.to()); },
       .unexplained = [&](const Channel& channel) { return channel.to != kNoService && hit[channel.to]; }});
}

}  // namespace

pb::BlastRadius FindBlastRadius(const Graph& graph, const std::string& asked, std::optional<NameType> wanted,
                                size_t limit) {
  const std::string name =
      wanted.value_or(NameType::kHost) == NameType::kHost ? NameOfAddress(graph, asked) : asked;
  const NameType scope = FindScope(graph, name, wanted);
  const std::vector<double> lost = LostShares(graph, name, scope);
  const Spread spread(graph, lost);
  pb::BlastRadius answer;
  answer.set_version(graph.map().version());
  answer.set_scope(std::string(TypeName(scope)));
  answer.set_name(name);

  std::vector<ServiceId> affected;
  ServiceSet touched(graph.size());
  for (const ServiceId id : graph.services()) {
    touched[id] = lost[id] > 0 || spread[id].settled;
    if (spread[id].settled) affected.push_back(id);
    if (lost[id] == 0) continue;
    DescribeFailure(graph, id, lost[id], answer);
    for (const Arc& arc : graph.Outgoing(id)) {
      if (arc.kind == Kind::kPrecedes && std::cmp_less(answer.waiting_size(), limit))
        *answer.add_waiting() = *arc.edge;
    }
  }
  std::ranges::stable_sort(affected, {}, [&](ServiceId id) {
    return std::tuple(spread[id].proof == nullptr, -spread[id].share(), spread[id].route->steps);
  });
  answer.set_measured_count(std::ranges::count_if(affected, [&](ServiceId id) { return spread[id].proof; }));
  answer.set_possible_count(affected.size() - answer.measured_count());
  affected.resize(std::min(limit, affected.size()));
  for (const ServiceId id : affected) DescribeHit(graph, spread, id, *answer.add_affected());

  AddSuspects(graph, lost, limit, answer);
  *answer.mutable_unknowns() = UnknownCallers(graph, touched);
  if (scope != NameType::kService) {
    answer.mutable_unknowns()->add_notes(
        "Shares assume that callers spread evenly over instances and don't retry.");
  }
  return answer;
}

}  // namespace ripplemap::query
