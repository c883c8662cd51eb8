#include "questions/monitor/cause.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "engine/health/change.h"
#include "engine/health/exchanges.h"
#include "questions/monitor/cause_search.h"
#include "questions/monitor/change_words.h"
#include "questions/monitor/health.h"
#include "questions/query/call_path.h"
#include "questions/query/headlines.h"
#include "questions/query/moment.h"
#include "questions/query/spread.h"
#include "questions/query/unknowns.h"

namespace ripplemap::monitor {
namespace {

using query::Count;
using query::Graph;

constexpr size_t kNamesShown = 5;
constexpr int kMostPathsSought = 10;
constexpr size_t kMostWeighed = 100;  // culprits
constexpr int kMostHiddenSteps = 3;

std::string FirstOf(const std::vector<std::string>& names) {
  return query::FirstOf(names, names.size(), kNamesShown);
}

pb::HealthCounts EdgesAround(Control& control, const Graph& graph, std::span<const ServiceId> services) {
  pb::HealthRequest request;
  request.mutable_around()->Assign(services.begin(), services.end());
  request.set_limit(kMaxHealthEdges);
  return services.empty() ? pb::HealthCounts() : NamedCounts(control, graph, request);
}

// An edge's failure outlasts its last call. That is no evidence once its server answers others.
void DropOldFailures(Control& control, const Graph& graph, pb::HealthCounts& changed) {
  const auto is_old = [](const ChangedEdge& edge) {
    const pb::Exchanges& now = edge.change().now();
    return IsFailing(edge.change()) && Messages(now) + now.refusals() + now.unanswered() + Waiting(now) == 0;
  };
  std::vector<ServiceId> servers;
  for (const ChangedEdge& edge : changed.edges()) {
    if (is_old(edge)) servers.push_back(edge.callee());
  }
  const pb::HealthCounts around = EdgesAround(control, graph, servers);
  query::ServiceSet answers(graph.size());
  for (const ChangedEdge& edge : around.edges()) {
    if (!IsFailing(edge.change()) && edge.change().now().replies() > 0) answers[edge.callee()] = true;
  }
  for (ChangedEdge& edge : *changed.mutable_edges()) {
    if (is_old(edge) && answers[edge.callee()]) edge.mutable_change()->clear_kind();
  }
}

// Keeps the culprits whose changed calls the service makes, or may wait for.
void KeepThoseBelow(const Graph& graph, ServiceId asked, std::vector<Culprit>& culprits) {
  if (culprits.empty()) return;
  std::vector<double> shares(graph.size());
  shares[asked] = 1;
  const query::Spread spread(graph, {.shares = shares, .towards = query::Towards::kCallees});
  const auto is_below = [&](ServiceId id) { return id == asked || spread.MayWait(id); };
  std::erase_if(culprits, [&](const Culprit& culprit) {
    if (culprit.service == asked || (culprit.kind == pb::Change::STOPPED && is_below(culprit.service)))
      return false;
    return std::ranges::none_of(culprit.affected, is_below, &std::pair<ServiceId, ServiceId>::first);
  });
}

std::vector<ServiceId> PathTo(const Culprit& culprit, ServiceId top) {
  const absl::flat_hash_map<ServiceId, ServiceId> next(culprit.affected.begin(), culprit.affected.end());
  std::vector<ServiceId> path = {top};
  while (path.size() <= next.size() && next.contains(path.back())) path.push_back(next.at(path.back()));
  return path.back() == culprit.service ? path : std::vector<ServiceId>();
}

void Describe(const Graph& graph, const Culprit& culprit, uint32_t limit, pb::Causes::Cause& cause) {
  cause.set_service(graph.name(culprit.service));
  cause.set_change(NameOf(culprit.kind));
  *cause.mutable_since() = google::protobuf::util::TimeUtil::MicrosecondsToTimestamp(
      culprit.evidence.front()->change().since_us());
  cause.set_affected_count(culprit.affected.size());
  for (size_t i = 0; i < std::min<size_t>(culprit.affected.size(), limit); ++i)
    cause.add_affected(graph.name(culprit.affected[i].first));
  cause.set_own_evidence_count(culprit.own_evidence);
  for (size_t i = 0; i < std::min<size_t>(culprit.evidence.size(), limit); ++i) {
    const ChangedEdge& edge = *culprit.evidence[i];
    pb::Causes::Evidence& evidence = *cause.add_evidence();
    if (edge.caller() < kOutsideClients) evidence.set_from(graph.name(edge.caller()));
    evidence.set_to(graph.name(edge.callee()));
    evidence.set_change(NameOf(edge.change().kind()));
    evidence.set_basis(BasisOfWait(FindStep(graph, edge.caller(), edge.callee())));
    evidence.set_text(FiguresOf(edge.change()));
    evidence.set_share(edge.change().share());
  }
}

std::string WhatAils(const Culprit& culprit) {
  switch (culprit.kind) {
    case pb::Change::REFUSED:
      return "connections to it have failed";
    case pb::Change::UNANSWERED:
      return "it has left requests unanswered";
    case pb::Change::SLOW:
      return "it has been slow";
    default:
      if (culprit.is_silent) return "its host has been silent, and what it calls has been idle,";
      return culprit.affected.empty() ? "it has made no calls" : "its caller has got no call through to it";
  }
}

// Whether the server usually feeds the client with work, and has stopped.
bool GivesNoWork(const Graph& graph, const ChangedEdge& edge) {
  const pb::Change& change = edge.change();
  return IsFedByServer(graph, edge) && change.has_now() &&
         change.now().replies() < change.usual().replies() / 2;
}

// Whether a busy edge has no recent records, though its caller's hosts are not known to be silent. A full
// pool sends nothing, so a shard that starts during a hang never hears of it.
bool IsUnheard(const Graph& graph, const ChangedEdge& edge) {
  return !edge.change().has_now() && IsSteady(edge.change()) && edge.caller() < kOutsideClients &&
         std::ranges::none_of(graph.HostsOf(edge.caller()),
                              [&](HostId host) { return graph.IsSilent(host); });
}

// Whether a fault of its server could hold up its caller, and leave no change that counts.
bool MayHideFault(const Graph& graph, const ChangedEdge& edge) {
  const pb::Change& change = edge.change();
  const query::Call* step = FindStep(graph, edge.caller(), edge.callee());
  if (step != nullptr && step->no_delay) return false;
  if (IsUnheard(graph, edge)) return true;
  if (change.unix_socket()) return IsSteady(change) || Messages(change.now()) > 0;
  return change.kind() >= pb::Change::SLOW && !change.slight() && MayAwaitWork(graph, edge);
}

// Adds the services that the records can't tell from a culprit. A frozen broker and its frozen consumer both
// just fall silent, calls over Unix sockets are not timed, and a slow call may be one that awaits work.
class Rivals {
 public:
  Rivals(Control& control, const Graph& graph) : control_(control), graph_(graph) {}

  std::vector<Culprit> AddTo(std::vector<Culprit> culprits) {
    std::vector<ServiceId> suspects;
    for (size_t i = 0; i < std::min(culprits.size(), kMostWeighed); ++i)
      suspects.push_back(culprits[i].service);
    for (int step = 0; step < kMostHiddenSteps; ++step) suspects = Fetch(suspects);
    std::vector<Culprit> all;
    for (const Culprit& culprit : culprits) named_.insert(culprit.service);
    for (Culprit& culprit : culprits) {
      if (culprit.kind == pb::Change::STOPPED) {
        AddBrokers(std::move(culprit), all);
      } else {
        AddHiddenServers(std::move(culprit), all);
      }
    }
    return all;
  }

 private:
  struct Edges {
    std::vector<ChangedEdge> out;
    bool answers = false;  // some client as usual
    int idle_clients = 0;
  };

  // Returns the servers that may be their rivals.
  std::vector<ServiceId> Fetch(std::vector<ServiceId> ids) {
    std::erase_if(ids, [this](ServiceId id) { return !edges_.try_emplace(id).second; });
    const absl::flat_hash_set<ServiceId> asked(ids.begin(), ids.end());
    const pb::HealthCounts around = EdgesAround(control_, graph_, ids);
    std::vector<ServiceId> servers;
    for (const ChangedEdge& edge : around.edges()) {
      const pb::Change& change = edge.change();
      if (edge.caller() == edge.callee()) continue;
      if (asked.contains(edge.callee())) {
        edges_[edge.callee()].answers |= change.now().replies() > change.usual().replies() / 2;
        edges_[edge.callee()].idle_clients +=
            GivesNoWork(graph_, edge) && IsSteady(change) && IsIdle(change) ? 1 : 0;
      }
      if (!asked.contains(edge.caller()) || !(MayHideFault(graph_, edge) || GivesNoWork(graph_, edge)))
        continue;
      edges_[edge.caller()].out.push_back(edge);
      servers.push_back(edge.callee());
    }
    return servers;
  }

  const Edges& EdgesOf(ServiceId id) const {
    static const Edges kNone;
    const auto found = edges_.find(id);
    return found == edges_.end() ? kNone : found->second;
  }

  // The same evidence, blamed on a server of the culprit's. In a ring, that server is among the affected.
  static Culprit Below(const Culprit& culprit, ServiceId server) {
    Culprit rival = culprit;
    rival.service = server;
    rival.evidence.resize(rival.own_evidence);
    std::erase_if(rival.affected, [&](const auto& step) { return step.first == server; });
    rival.affected.emplace(rival.affected.begin(), culprit.service, server);
    return rival;
  }

  // `tied` has the culprit first, and `leader` is the place of the likeliest.
  void AddTied(std::vector<Culprit> tied, size_t leader, std::string_view why, std::vector<Culprit>& all) {
    const ServiceId shown = tied.front().service;
    std::vector<std::string> servers;
    for (const Culprit& rival : std::span(tied).subspan(1)) servers.push_back(graph_.name(rival.service));
    const auto since = google::protobuf::util::TimeUtil::MicrosecondsToTimestamp(
        tied.front().evidence.front()->change().since_us());
    const std::string doubt =
        fmt::format("It shows at {}: {} since about {}. {}.", graph_.name(shown), WhatAils(tied.front()),
                    query::TimeText(since), fmt::format(fmt::runtime(why), FirstOf(servers)));
    std::swap(tied.front(), tied[leader]);
    for (Culprit& one : tied) {
      for (const Culprit& other : tied) {
        if (other.service != one.service) one.rivals.push_back(other.service);
      }
      if (!one.rivals.empty()) one.doubt = doubt;
      if (one.service == shown || named_.insert(one.service).second) all.push_back(one);
    }
  }

  // A broker is the likelier if several of its clients have fallen idle, or if one still waits for its word.
  void AddBrokers(Culprit culprit, std::vector<Culprit>& all) {
    std::vector<Culprit> tied = {std::move(culprit)};
    size_t leader = 0;
    for (const ChangedEdge& edge : EdgesOf(tied[0].service).out) {
      const Edges& broker = EdgesOf(edge.callee());
      if (!tied[0].affected.empty() || !GivesNoWork(graph_, edge) || broker.answers) continue;
      if (broker.idle_clients > 1 || Waiting(edge.change().now()) > 0) leader = tied.size();
      tied.push_back(Below(tied[0], edge.callee()));
    }
    AddTied(std::move(tied), leader, "It gets no work from {}, and either may have stopped", all);
  }

  void AddHiddenServers(Culprit culprit, std::vector<Culprit>& all) {
    std::vector<Culprit> tied = {std::move(culprit)};
    bool all_unix = true;
    for (size_t next = 0; next < tied.size() && tied[0].kind != pb::Change::REFUSED; ++next) {
      for (const ChangedEdge& edge : EdgesOf(tied[next].service).out) {
        if (!MayHideFault(graph_, edge) || std::ranges::count(tied, edge.callee(), &Culprit::service) > 0)
          continue;
        if (IsUnheard(graph_, edge) && EdgesOf(edge.callee()).answers) continue;
        tied.push_back(Below(tied[next], edge.callee()));
        all_unix &= edge.change().unix_socket();
      }
    }
    AddTied(
        std::move(tied), 0,
        all_unix
            ? "The calls to {} go over Unix sockets, and are not timed"
            : "The calls to {} may hold it up, but their records are missing or could be those of a consumer",
        all);
  }

  Control& control_;
  const Graph& graph_;
  absl::flat_hash_map<ServiceId, Edges> edges_;
  absl::flat_hash_set<ServiceId> named_;
};

// What the unchanged edges around the first culprit add, for or against.
void Weigh(const Graph& graph, const Culprit& first, const pb::HealthCounts& around, pb::Causes& answer) {
  std::vector<std::string> served;
  std::vector<std::string> silent;
  for (const ChangedEdge& edge : around.edges()) {
    const pb::Change& change = edge.change();
    if (edge.caller() == first.service && GivesNoWork(graph, edge))
      silent.push_back(graph.name(edge.callee()));
    if (edge.callee() == first.service && edge.caller() < kOutsideClients &&
        change.kind() == pb::Change::NONE &&
        Answers(change.now()) >= std::max(Answers(change.usual()) / 2, kWindowSeconds))
      served.push_back(graph.name(edge.caller()));
  }
  if (first.kind == pb::Change::STOPPED) {
    if (silent.empty() || !first.rivals.empty()) return;
    return answer.add_summary(
        fmt::format("It gets no work from {}, so a part of that may be at fault.", FirstOf(silent)));
  }
  if (!served.empty()) {
    answer.add_summary(
        fmt::format("It answers {} as usual, so only some of its instances, requests or network "
                    "paths may be at fault.",
                    FirstOf(served)));
  }
}

void Summarize(const Graph& graph, const std::vector<Culprit>& culprits, pb::Causes& answer) {
  const Culprit& first = culprits.front();
  pb::Causes::Cause one;
  Describe(graph, first, 1, one);
  const auto is_rival = [&](ServiceId id) { return std::ranges::count(first.rivals, id) > 0; };
  if (first.rivals.empty()) {
    answer.add_summary(fmt::format("The likeliest cause is {}: {} since about {}.", one.service(),
                                   WhatAils(first), query::TimeText(one.since())));
  } else {
    std::vector<std::string> tied = {one.service()};
    for (const ServiceId id : first.rivals) tied.push_back(graph.name(id));
    answer.add_summary(
        fmt::format("The records can't tell whether the cause is {}.", absl::StrJoin(tied, " or ")));
    answer.add_summary(first.doubt);
  }
  std::vector<std::string> affected;
  for (const bool entry : {true, false}) {
    for (const auto& [id, next] : first.affected) {
      if (graph.IsEntryPoint(id) == entry && !is_rival(id))
        affected.push_back(graph.name(id) + (entry ? " (an entry point)" : ""));
    }
  }
  if (!affected.empty()) answer.add_summary(fmt::format("It affects {}.", FirstOf(affected)));
  std::vector<std::string> others;
  for (const Culprit& other : std::span(culprits).subspan(1)) {
    if (!is_rival(other.service) && std::ranges::count(other.rivals, first.service) == 0)
      others.push_back(graph.name(other.service));
  }
  if (!others.empty())
    answer.add_summary(fmt::format("It does not account for the changes at {}.", FirstOf(others)));
}

void AddNotes(const Graph& graph, const pb::HealthCounts& changed, bool stops_unread, pb::Causes& answer) {
  std::vector<std::string> gaps;
  if (changed.shards_missing() > 0) gaps.emplace_back("the edges of a controller that is out of reach");
  std::vector<std::string> silent(graph.map().silent_hosts().begin(), graph.map().silent_hosts().end());
  if (!silent.empty()) {
    gaps.push_back(fmt::format("the calls of {} ({})", Count(silent.size(), "silent host"), FirstOf(silent)));
  } else if (changed.unheard_edges() > 0) {
    gaps.push_back(Count(changed.unheard_edges(), "edge") + " with no recent records");
  }
  if (changed.young_edges() > 0)
    gaps.push_back(Count(changed.young_edges(), "edge") + " with under two minutes of past");
  if (changed.edge_count() > kMaxHealthEdges)
    gaps.push_back(fmt::format("the {} edges that changed least", changed.edge_count() - kMaxHealthEdges));
  if (stops_unread) gaps.emplace_back("the calls that have stopped, which are too many");
  gaps.emplace_back("errors inside replies");
  answer.add_notes(
      fmt::format("Not judged: {}; and servers outside the catalog.", absl::StrJoin(gaps, "; ")));
  answer.add_notes("A service that waits for an outside server, a disk or a lock is named itself.");
  answer.add_notes("Of two faults on one path, only the deeper one is named.");
  answer.add_notes(
      "A change shows within about 40 s. One that lasts for an hour becomes usual, unless nothing answers.");
}

}  // namespace

pb::Causes FindCauses(Control& control, const Graph& graph, const std::string& service, uint32_t limit) {
  const ServiceId asked = service.empty() ? kNoService : graph.Require(service);
  pb::HealthRequest request;
  request.set_changed(true);
  request.set_limit(kMaxHealthEdges);
  pb::HealthCounts changed = NamedCounts(control, graph, request);
  DropOldFailures(control, graph, changed);
  const CauseSearch search(graph, changed);
  pb::HealthCounts around = EdgesAround(control, graph, search.MayHaveStopped());
  const bool stops_unread = around.edge_count() > kMaxHealthEdges || around.shards_missing() > 0;
  if (stops_unread) around.Clear();
  std::vector<Culprit> culprits = Rivals(control, graph).AddTo(search.Find(around));
  if (asked != kNoService) KeepThoseBelow(graph, asked, culprits);

  pb::Causes answer;
  answer.set_version(graph.map().version());
  answer.set_service(service);
  answer.set_cause_count(culprits.size());
  answer.set_judged_edge_count(changed.judged_edges());
  for (size_t i = 0; i < std::min<size_t>(culprits.size(), limit); ++i) {
    const Culprit& culprit = culprits[i];
    pb::Causes::Cause& cause = *answer.add_causes();
    Describe(graph, culprit, limit, cause);
    const ServiceId furthest = culprit.affected.empty() ? culprit.service : culprit.affected.back().first;
    std::vector<ServiceId> path = PathTo(culprit, asked == kNoService ? furthest : asked);
    if (path.empty() && i < kMostPathsSought)
      path = query::ShortestCallPath(graph, asked, culprit.service, query::Standing::kSeen);
    for (const ServiceId id : path) cause.add_path(graph.name(id));
  }
  if (!culprits.empty()) {
    Summarize(graph, culprits, answer);
    if (changed.judged_edges() == 0)
      answer.add_summary("No records have come for 40 s, so this may be out of date.");
    Weigh(graph, culprits[0], EdgesAround(control, graph, {&culprits[0].service, 1}), answer);
  } else if (changed.judged_edges() == 0) {
    answer.add_summary("No cause can be named: no call has both two minutes of past and recent records.");
  } else if (changed.unheard_edges() > 0) {
    answer.add_summary(
        fmt::format("No call {}is failing among those with recent records, but {} without any may be stuck.",
                    service.empty() ? "" : fmt::format("at or below {} ", service),
                    Count(changed.unheard_edges(), "usually busy edge")));
  } else {
    answer.add_summary(fmt::format("No call {}is failing or much slower than in its own past.",
                                   service.empty() ? "" : fmt::format("at or below {} ", service)));
  }
  AddNotes(graph, changed, stops_unread, answer);
  return answer;
}

report::Report Describe(const pb::Causes& answer) {
  const std::vector<std::string> columns = {"cause", "from", "to", "change", "wait", "evidence"};
  report::Table causes = {"Causes, the likeliest first", {"cause", "change", "since", "affected", "path"}};
  report::Table own = {"Evidence", columns};
  report::Table above = {.title = "Changes that they account for", .columns = columns, .detail = true};
  for (const pb::Causes::Cause& cause : answer.causes()) {
    causes.rows.push_back({cause.service(), cause.change(), query::TimeText(cause.since()),
                           std::to_string(cause.affected_count()), absl::StrJoin(cause.path(), " -> ")});
    for (uint32_t place = 0; const pb::Causes::Evidence& edge : cause.evidence()) {
      (place++ < cause.own_evidence_count() ? own : above)
          .rows.push_back({cause.service(), edge.from().empty() ? "(other clients)" : edge.from(), edge.to(),
                           edge.change(), edge.basis(), edge.text()});
    }
  }
  report::NoteCut(answer.cause_count(), causes);
  return {.summary = {answer.summary().begin(), answer.summary().end()},
          .tables = {std::move(causes), std::move(own), std::move(above)},
          .unknowns = {answer.notes().begin(), answer.notes().end()}};
}

}  // namespace ripplemap::monitor
