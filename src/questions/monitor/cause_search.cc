#include "questions/monitor/cause_search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "engine/health/change.h"
#include "engine/health/exchanges.h"

namespace ripplemap::monitor {
namespace {

using Services = absl::flat_hash_set<ServiceId>;

// These are fitted, to the shop of tests/stack. journal/finding-a-cause.md has the runs.
// Slow calls account for their caller's trouble if they add this share of the waiting that it has added,
constexpr double kAccountingShare = 1.0 / 3;
// or if they keep this many more of its workers waiting, since a queue can then multiply any delay.
constexpr double kTiedWorkers = 0.5;
constexpr double kWeightOfFailure = 3;
constexpr double kWeightOfStop = 0.01;
constexpr double kLeastFed = 0.5;     // of a service's usual requests
constexpr double kMostStopped = 0.1;  // of its usual calls
// These bound the search through calls that show no change.
constexpr int kMostUnchangedSteps = 2;
constexpr size_t kMostSearched = 500;
constexpr Micros kSameOnset = 3 * kWindow;
constexpr double kMostIdleConsumers = 50;
constexpr float kPushesForEach = 5;  // of a subscriber's own messages

struct LedByServers {
  explicit LedByServers(const query::Graph& graph) {
    for (const pb::Edge& edge : graph.map().edges()) {
      if (edge.lead() == pb::SERVER_LEADS) pairs.emplace(graph.Find(edge.from()), graph.Find(edge.to()));
    }
    for (const query::Channel& channel : graph.unexplained()) {
      if (channel.traffic->lead() == pb::SERVER_LEADS) pairs.emplace(channel.from, channel.to);
    }
  }

  absl::flat_hash_set<std::pair<ServiceId, ServiceId>> pairs;
};

bool IsLedByServer(const query::Graph& graph, const ChangedEdge& edge) {
  return graph.Derived<LedByServers>().pairs.contains(std::pair(edge.caller(), edge.callee()));
}

bool IsFromService(const ChangedEdge* edge) { return edge->caller() < kOutsideClients; }
bool IsConfirmed(const ChangedEdge* edge) { return edge->change().windows() >= kWindowsToConfirm; }

// How many more requests are waiting at a time.
double AddedWaiting(const pb::Change& change) {
  const double added_s = std::max(MeanWaitInSeconds(change.now()) - MeanWaitInSeconds(change.usual()), 0.0);
  // Requests that overlap on a connection share one wait.
  return added_s * std::max<double>(Answers(change.now()), change.now().requests()) / kWindowSeconds +
         change.overdue();
}

// What a service's own calls must add to account for the trouble of those to it.
double NeededToAccount(std::span<const ChangedEdge* const> into) {
  double added = 0;
  for (const ChangedEdge* edge : into) {
    if (IsFailing(edge->change())) return kTiedWorkers;
    added += AddedWaiting(edge->change());
  }
  return std::min(kAccountingShare * added, kTiedWorkers);
}

// A call that no answer waits for can still hold a worker.
bool Accounts(const pb::Change& change, double needed, bool awaited) {
  return (awaited && IsFailing(change)) || AddedWaiting(change) >= (awaited ? needed : kTiedWorkers);
}

// A client that dies leaves its open requests unanswered, though its server answers all that it can.
bool MayBeCallersDeath(const pb::Change& change) {
  return change.kind() == pb::Change::UNANSWERED && change.overdue() == 0 &&
         change.now().replies() >= change.now().unanswered() / 2;
}

void SortByGravity(std::vector<const ChangedEdge*>& edges) {
  std::ranges::stable_sort(edges, std::greater<>(),
                           [](const ChangedEdge* edge) { return GravityOf(edge->change()); });
}

// Whether it is the call of another that the server feeds, so that its stop starves nobody.
bool IsConsumers(const query::Graph& graph, const ChangedEdge& edge) {
  return edge.change().kind() == pb::Change::STOPPED && IsFedByServer(graph, edge);
}

struct Requests {
  double now = 0;
  double usual = 0;
};

}  // namespace

const query::Call* FindStep(const query::Graph& graph, ServiceId from, ServiceId to) {
  if (from >= kOutsideClients) return nullptr;
  const std::span<const query::Call> steps = graph.StepsFrom(from);
  const auto found = std::ranges::find(steps, to, &query::Call::other);
  return found == steps.end() ? nullptr : &*found;
}

bool MayAwaitWork(const query::Graph& graph, const ChangedEdge& edge) {
  const pb::Change& change = edge.change();
  const bool piles_up = Waiting(change.now()) + change.now().unanswered() >=
                        std::max<double>(change.usual().requests() / 2, kMostIdleConsumers);
  return IsLedByServer(graph, edge) && !piles_up;
}

bool IsFedByServer(const query::Graph& graph, const ChangedEdge& edge) {
  const pb::Exchanges& usual = edge.change().usual();
  return usual.replies() > kPushesForEach * usual.requests() || IsLedByServer(graph, edge);
}

CauseSearch::CauseSearch(const query::Graph& graph, const pb::HealthCounts& changed) : graph_(graph) {
  Services refusing;
  for (const ChangedEdge& edge : changed.edges()) {
    if (edge.change().kind() == pb::Change::REFUSED) refusing.insert(edge.callee());
  }
  for (const ChangedEdge& edge : changed.edges()) {
    const pb::Change::Kind kind = edge.change().kind();
    if (kind == pb::Change::NONE || (refusing.contains(edge.caller()) && MayBeCallersDeath(edge.change())))
      continue;
    const bool stopped = kind == pb::Change::STOPPED;
    if (!stopped && kind != pb::Change::REFUSED && MayAwaitWork(graph, edge)) continue;
    (nodes_[edge.callee()].*(stopped ? &Node::stopped_into : &Node::into)).push_back(&edge);
    if (IsFromService(&edge) && edge.caller() != edge.callee())
      (nodes_[edge.caller()].*(stopped ? &Node::stopped_out : &Node::out)).push_back(&edge);
  }
  for (auto& [id, node] : nodes_) SortByGravity(node.into);
  for (auto& [id, node] : nodes_) {
    if (node.into.empty()) continue;
    node.below = FindBelow(id, node);
    if (node.below.empty()) node.below = FindFurtherBelow(id, node);
    for (const ServiceId below : node.below) nodes_.at(below).above.push_back(id);
  }
}

const CauseSearch::Node& CauseSearch::NodeOf(ServiceId id) const {
  static const Node kUnchanged;
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? kUnchanged : found->second;
}

std::vector<ServiceId> CauseSearch::FindBelow(ServiceId id, const Node& node) const {
  const double needed = NeededToAccount(node.into);
  std::vector<ServiceId> below;
  for (const ChangedEdge* edge : node.out) {
    const query::Call* step = FindStep(graph_, id, edge->callee());
    if (Accounts(edge->change(), needed, step == nullptr || !step->no_delay)) below.push_back(edge->callee());
  }
  return below;
}

// Some calls can't show a wait, as over a Unix socket or after TLS 1.3's tickets. So this follows the map's
// steps past them, to a change that began at about the same time.
std::vector<ServiceId> CauseSearch::FindFurtherBelow(ServiceId id, const Node& node) const {
  const double needed = NeededToAccount(node.into);
  const Micros since = node.into.front()->change().since_us();
  std::vector<ServiceId> below;
  std::vector<std::pair<ServiceId, int>> queue = {{id, 0}};
  Services reached = {id};
  for (size_t next = 0; next < queue.size(); ++next) {
    const auto [caller, steps] = queue[next];
    for (const query::Call& step : graph_.StepsFrom(caller)) {
      if (reached.size() == kMostSearched) return below;
      if (step.no_delay || !reached.insert(step.other).second) continue;
      if (steps + 1 < kMostUnchangedSteps) queue.emplace_back(step.other, steps + 1);
      for (const ChangedEdge* edge : NodeOf(step.other).out) {
        const pb::Change& change = edge->change();
        const query::Call* last = FindStep(graph_, step.other, edge->callee());
        if (!change.slight() && change.since_us() >= since - kSameOnset && edge->callee() != id &&
            Accounts(change, needed, last == nullptr || !last->no_delay))
          below.push_back(edge->callee());
      }
    }
  }
  return below;
}

// Of services that wait for each other in a ring, and for nothing else, one stands for all.
std::vector<ServiceId> CauseSearch::Bottoms() const {
  std::vector<ServiceId> bottoms;
  Services accounted;
  const auto add = [&](ServiceId bottom) {
    bottoms.push_back(bottom);
    accounted.insert(bottom);
    for (std::vector<ServiceId> open = {bottom}; !open.empty();) {
      const Node& node = NodeOf(open.back());
      open.pop_back();
      for (const ServiceId above : node.above) {
        if (accounted.insert(above).second) open.push_back(above);
      }
    }
  };
  for (const auto& [id, node] : nodes_) {
    if (!node.into.empty() && node.below.empty()) add(id);
  }
  for (const auto& [id, node] : nodes_) {
    if (node.into.empty() || accounted.contains(id)) continue;
    ServiceId in_ring = id;
    for (Services passed; passed.insert(in_ring).second;) in_ring = NodeOf(in_ring).below.front();
    add(in_ring);
  }
  return bottoms;
}

Culprit CauseSearch::Gather(ServiceId bottom) const {
  const Edges& own = NodeOf(bottom).into;
  Culprit culprit = {.service = bottom, .kind = own.front()->change().kind(), .own_evidence = own.size()};
  Services accounted = {bottom};
  Services listed = {bottom};
  std::vector<ServiceId> queue = {bottom};
  for (size_t next = 0; next < queue.size(); ++next) {
    const ServiceId id = queue[next];
    const auto list = [&](ServiceId caller) {
      if (listed.insert(caller).second) culprit.affected.emplace_back(caller, id);
    };
    for (const ChangedEdge* edge : NodeOf(id).into) {
      culprit.evidence.push_back(edge);
      const pb::Change& change = edge->change();
      culprit.weight += IsFailing(change) ? kWeightOfFailure : change.slight() ? 0 : change.share();
      if (IsFromService(edge)) list(edge->caller());
    }
    for (const ServiceId above : NodeOf(id).above) {
      list(above);
      if (accounted.insert(above).second) queue.push_back(above);
    }
  }
  // Where the services above have several faults below them, the gravest leads.
  culprit.weight *= 1 + GravityOf(own.front()->change());
  return culprit;
}

std::vector<ServiceId> CauseSearch::MayHaveStopped() const {
  std::vector<ServiceId> ids;
  const auto is_grave = [](const ChangedEdge* edge) { return !edge->change().slight(); };
  for (const auto& [id, node] : nodes_) {
    if (std::ranges::any_of(node.stopped_out, IsConfirmed) && std::ranges::none_of(node.into, is_grave) &&
        std::ranges::none_of(node.out, is_grave) && std::ranges::none_of(node.stopped_into, IsFromService))
      ids.push_back(id);
  }
  return ids;
}

void CauseSearch::AddStopped(ServiceId id, const Edges& edges, std::vector<Culprit>& culprits) const {
  const Node& node = NodeOf(id);
  Requests taken;
  Requests made;
  ServiceId unheard = kNoService;
  for (const ChangedEdge* edge : edges) {
    const pb::Change& change = edge->change();
    if (!IsSteady(change)) continue;
    if (!change.has_now()) {
      if (!IsFromService(edge) || edge->caller() == id) return;
      unheard = edge->caller();
    }
    Requests& sum = edge->caller() == id ? made : taken;
    sum.now += change.now().requests();
    sum.usual += change.usual().requests();
  }
  const auto add = [&](ServiceId service, const Edges& evidence) {
    if (std::ranges::count(culprits, service, &Culprit::service) > 0) return;
    Culprit& culprit =
        culprits.emplace_back(Culprit{service, pb::Change::STOPPED, evidence, evidence.size()});
    culprit.weight = kWeightOfStop * static_cast<double>(evidence.size());
    culprit.is_silent = service == unheard;
    if (service != id) culprit.affected.emplace_back(id, service);
  };
  if (unheard != kNoService) {
    if (made.now <= kMostStopped * made.usual && NodeOf(unheard).into.empty()) add(unheard, node.stopped_out);
    return;
  }
  const bool is_worker = taken.usual == 0;
  const bool is_fed = !is_worker && taken.now >= kLeastFed * taken.usual;
  // No record shows that a connection to a Unix socket has failed.
  const auto over_unix = std::ranges::find_if(
      node.stopped_out, [](const ChangedEdge* edge) { return edge->change().unix_socket(); });
  if (is_fed && over_unix != node.stopped_out.end()) return add((*over_unix)->callee(), {*over_unix});
  if (made.now > kMostStopped * made.usual) return;

  // A worker has nothing to do if those who send to its servers have stopped, or if those servers are
  // troubled.
  const auto is_starved = [&](const ChangedEdge* edge) {
    const Node& server = NodeOf(edge->callee());
    const auto is_anothers = [&](const ChangedEdge* other) {
      return other->caller() != id && !other->change().slight() && !IsConsumers(graph_, *other);
    };
    return std::ranges::any_of(server.stopped_into, is_anothers) ||
           std::ranges::any_of(server.into, is_anothers);
  };
  if (is_worker ? std::ranges::any_of(edges, is_starved) : !is_fed && node.stopped_into.empty()) return;
  Edges evidence = node.stopped_into;
  evidence.insert(evidence.end(), node.stopped_out.begin(), node.stopped_out.end());
  add(id, evidence);
}

std::vector<Culprit> CauseSearch::Find(const pb::HealthCounts& around) const {
  std::vector<Culprit> culprits;
  for (const ServiceId bottom : Bottoms()) {
    Culprit culprit = Gather(bottom);
    if (std::ranges::any_of(culprit.evidence, IsConfirmed)) culprits.push_back(std::move(culprit));
  }
  absl::flat_hash_map<ServiceId, Edges> edges;
  for (const ChangedEdge& edge : around.edges()) {
    if (edge.caller() == edge.callee()) continue;
    edges[edge.caller()].push_back(&edge);
    edges[edge.callee()].push_back(&edge);
  }
  for (const ServiceId id : MayHaveStopped()) {
    if (edges.contains(id)) AddStopped(id, edges[id], culprits);
  }
  std::ranges::stable_sort(culprits, std::greater<>(), &Culprit::weight);
  return culprits;
}

}  // namespace ripplemap::monitor
