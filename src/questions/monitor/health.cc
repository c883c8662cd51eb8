#include "questions/monitor/health.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <set>

#include "engine/health/call_counts.h"
#include "engine/health/exchanges.h"
#include "questions/monitor/change_words.h"
#include "questions/query/headlines.h"
#include "questions/query/moment.h"
#include "questions/query/unknowns.h"
#include "questions/query/words.h"

namespace ripplemap::monitor {
namespace {

using Figures = pb::Health::Figures;

// Otherwise the latencies too are those of only some of the calls.
bool HasFigures(const pb::CallCounts& counts) {
  return IsSure(counts.requests(), counts.unsure_requests()) &&
         IsSure(counts.requests() + counts.refusals(), counts.unsure_refusals());
}

Figures FiguresOf(const pb::CallCounts& daily) {
  constexpr double kSecondsInDay = 86'400;
  Figures figures;
  figures.set_requests_per_s(static_cast<double>(daily.requests()) / kSecondsInDay);
  if (10 * std::max(daily.doubtful_requests(), daily.other_messages()) > daily.requests()) {
    const uint64_t least = daily.requests() - std::min(daily.requests(), daily.doubtful_requests());
    figures.set_least_requests_per_s(static_cast<double>(least) / kSecondsInDay);
    figures.set_most_requests_per_s(static_cast<double>(daily.requests() + daily.other_messages()) /
                                    kSecondsInDay);
  }
  if (AreRefusalsKnown(daily))
    figures.set_refusals_per_s(static_cast<double>(daily.refusals()) / kSecondsInDay);
  for (const auto& [share, set] : {std::pair(0.5, &Figures::set_p50_ms), std::pair(0.9, &Figures::set_p90_ms),
                                   std::pair(0.99, &Figures::set_p99_ms)}) {
    if (const auto seconds = LatencyInSeconds(daily, share)) (figures.*set)(*seconds * 1000);
  }
  return figures;
}

// These have no need of a name for each call or of every host, so they may be known where the rest is not.
void AddUnanswered(const pb::Change& change, pb::Health::Edge& edge) {
  edge.set_change(change.slight() ? "" : NameOf(change.kind()));
  if (!change.has_now() || change.now().unwatched()) return;
  edge.mutable_now()->set_unanswered_per_s(change.now().unanswered() / kWindowSeconds);
  edge.mutable_now()->set_waiting(Waiting(change.now()));
  edge.mutable_now()->set_oldest_s(change.now().oldest_s());
}

void AddCells(const Figures& figures, std::vector<report::Cell>& row) {
  const auto add = [&](bool known, double value) {
    row.push_back(report::Number(known ? std::optional(value) : std::nullopt));
  };
  add(figures.has_requests_per_s(), figures.requests_per_s());
  if (figures.has_most_requests_per_s()) {
    row.back().text = query::FigureText(figures.requests_per_s(),
                                        {figures.least_requests_per_s(), figures.most_requests_per_s()});
  }
  add(figures.has_refusals_per_s(), figures.refusals_per_s());
  add(figures.has_p50_ms(), figures.p50_ms());
  add(figures.has_p99_ms(), figures.p99_ms());
}

size_t CountBusyCalls(const query::Graph& graph, const pb::HealthRequest& request) {
  const auto busy = [](std::span<const query::Call> calls) -> size_t {
    return std::ranges::count_if(calls, [](const query::Call& call) { return call.calls_per_s.narrow(); });
  };
  if (request.has_service())
    return busy(graph.Callers(request.service())) + busy(graph.Callees(request.service()));
  size_t count = 0;
  for (const ServiceId id : graph.services()) count += busy(graph.Callees(id));
  return count;
}

// What lies behind the rates that are unknown.
void NoteUnknownRates(const query::Graph& graph, const pb::HealthCounts& counts, pb::Health& health) {
  std::set<std::string> failing;
  std::set<std::string> silent;
  std::set<std::string> unsure;
  std::set<std::string> blind;
  for (const pb::HealthCounts::Edge& edge : counts.edges()) {
    const pb::CallCounts& now = edge.now();
    if (edge.failing() && !(edge.has_now() && HasFigures(now) && AreRefusalsKnown(now)))
      failing.insert(graph.name(edge.callee()));
    if (!IsSure(now.requests(), now.unsure_requests())) unsure.insert(graph.name(edge.callee()));
    if (now.blind_periods() + edge.day().blind_periods() > 0) blind.insert(graph.name(edge.callee()));
    for (const HostId host : edge.silent_hosts())
      silent.insert(host < graph.catalog().host_count() ? graph.catalog().host(host).name() : "a new host");
  }
  const auto note = [&](const char* before, const std::set<std::string>& names, const char* after) {
    if (names.empty()) return;
    const std::vector<std::string> list(names.begin(), names.end());
    health.add_notes(before + query::FirstOf(list, list.size(), 5) + after);
  };
  note("Connections to ", failing, " seem to be failing, but the records don't tell whose, or how many.");
  note("Calls from ", silent, " are not being counted: no complete records have come lately.");
  note("Some calls to ", blind,
       " were recorded by agents of 0.4.0 or earlier, which can't time them and miss connections that time "
       "out.");
  note("Some calls to ", unsure,
       " can't be counted: an end's name is in doubt, or flow records show only an open connection.");
}

}  // namespace

pb::HealthCounts NamedCounts(Control& control, const query::Graph& graph, const pb::HealthRequest& request) {
  pb::HealthCounts counts = control.GetHealth(request);
  auto& edges = *counts.mutable_edges();
  const auto unnamed =
      std::remove_if(edges.begin(), edges.end(), [known = graph.catalog().service_count()](const auto& edge) {
        return edge.callee() >= known || (edge.caller() < kOutsideClients && edge.caller() >= known);
      });
  edges.erase(unnamed, edges.end());
  return counts;
}

pb::Health FindHealth(Control& control, const query::Graph& graph, const std::string& service,
                      uint32_t limit) {
  pb::HealthRequest request;
  if (!service.empty()) request.set_service(graph.Require(service));
  request.set_limit(limit);
  const pb::HealthCounts counts = NamedCounts(control, graph, request);
  pb::Health health;
  health.set_service(service);
  health.set_edge_count(counts.edge_count());
  *health.mutable_day_start() =
      google::protobuf::util::TimeUtil::MicrosecondsToTimestamp(counts.day_start_us());
  for (const pb::HealthCounts::Edge& counted : counts.edges()) {
    pb::Health::Edge& edge = *health.add_edges();
    if (counted.caller() != kNoService) edge.set_from(graph.name(counted.caller()));
    edge.set_to(graph.name(counted.callee()));
    if (counted.has_now() && HasFigures(counted.now())) *edge.mutable_now() = FiguresOf(counted.now());
    if (counted.has_day() && HasFigures(counted.day())) *edge.mutable_day() = FiguresOf(counted.day());
    AddUnanswered(counted.change(), edge);
  }
  const auto note_if_any = [&](auto applies, const char* note) {
    if (std::ranges::any_of(health.edges(), applies)) health.add_notes(note);
  };
  if (counts.shards_missing() > 0) {
    health.add_notes("A controller is out of reach, so some edges are missing.");
  } else if (counts.edge_count() < std::max<size_t>(CountBusyCalls(graph, request), 1)) {
    health.add_notes(
        "If counting has only just begun, as after a change of leader, some edges are missing. Calls over "
        "Unix sockets are never counted.");
  }
  NoteUnknownRates(graph, counts, health);
  note_if_any(
      [](const auto& edge) { return !edge.day().has_requests_per_s() || !edge.day().has_refusals_per_s(); },
      "A rate for the day needs five minutes in which all calling hosts were counted, and few calls in "
      "doubt.");
  note_if_any([](const auto& edge) { return edge.now().requests_per_s() > 0 && !edge.now().has_p99_ms(); },
              "A latency is unknown if requests get no reply, as when they time out, if the server's "
              "messages are not shown to be their replies, as after a handshake or in a tight loop, or if "
              "they are too few or in flow records alone.");
  note_if_any(
      [](const auto& edge) { return edge.from().empty(); },
      "A row without a caller has the calls of watched hosts that are not known to be one service's.");
  health.add_notes(
      "A refusal is a connection that failed to open. A goodbye or a one-way message is unanswered too, so "
      "go "
      "by the change. No payload is read, so errors in replies are not "
      "seen.");
  return health;
}

report::Report Describe(const pb::Health& answer) {
  report::Table table = {"Now, and over the day",
                         {"from", "to", "per_s", "refused", "p50_ms", "p99_ms", "day_per_s", "day_refused",
                          "day_p50_ms", "day_p99_ms", "unanswered", "waiting", "oldest_s", "change"}};
  table.detail_columns = {"day_refused", "day_p99_ms"};
  std::vector<std::string> refusing;
  std::vector<std::string> hanging;
  std::vector<std::string> slow;
  for (const pb::Health::Edge& edge : answer.edges()) {
    table.rows.push_back({edge.from(), edge.to()});
    AddCells(edge.now(), table.rows.back());
    AddCells(edge.day(), table.rows.back());
    const Figures& now = edge.now();
    for (const double figure : {now.unanswered_per_s(), now.waiting(), now.oldest_s()})
      table.rows.back().push_back(report::Number(report::If(now.has_waiting(), figure)));
    table.rows.back().emplace_back(edge.change());
    const auto note = [&](bool applies, std::vector<std::string>& names) {
      if (applies && std::ranges::count(names, edge.to()) == 0) names.push_back(edge.to());
    };
    note(now.refusals_per_s() > 0 || edge.change() == NameOf(pb::Change::REFUSED), refusing);
    note(edge.change() == NameOf(pb::Change::UNANSWERED), hanging);
    note(edge.change() == NameOf(pb::Change::SLOW), slow);
  }
  report::Report report = {.tables = {std::move(table)},
                           .unknowns = {answer.notes().begin(), answer.notes().end()}};
  if (!refusing.empty())
    report.summary.push_back(fmt::format("Connections to {} are failing.", report::Names(refusing).text));
  if (!hanging.empty())
    report.summary.push_back(fmt::format("Requests to {} get no answer.", report::Names(hanging).text));
  if (!slow.empty())
    report.summary.push_back(fmt::format("Calls to {} are slower than usual.", report::Names(slow).text));
  if (!hanging.empty() || !slow.empty())
    report.summary.emplace_back("`ripplemap cause` finds where that begins.");
  report.summary.push_back(fmt::format(
      "This lists {} of {}{}. Rates are for each second, and the day began at {}.", answer.edges_size(),
      query::Count(answer.edge_count(), "edge"), answer.service().empty() ? "" : " at " + answer.service(),
      query::TimeText(answer.day_start())));
  return report;
}

}  // namespace ripplemap::monitor
