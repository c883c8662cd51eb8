#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <utility>

#include "mesh/model/field.h"
#include "mesh/score/report.h"
#include "mesh/sim/report/summary.h"

namespace ripplemesh::sim {
namespace {

constexpr int kSummaryFormat = 2;

Json ListOf(const auto& items, const auto& describe) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(describe(item));
  return list;
}

Json DescribeCheckpoint(const Checkpoint& checkpoint) {
  Json json = {{"seconds", checkpoint.seconds},
               {"version", checkpoint.version},
               {"due_recall", checkpoint.due_recall.value()},
               {"own_due_recall", checkpoint.own_due_recall.value()},
               {"holds", checkpoint.holds},
               {"budget_used", checkpoint.budget_used}};
  for (const Kind kind : kKinds) {
    const MapScore::OfKind& score = checkpoint.kinds[kind];
    json[std::string(kKindNames[kind])] = {{"recall", score.recall.value()},
                                           {"own_recall", score.own_recall.value()},
                                           {"published", score.false_claims.whole},
                                           {"false", score.false_claims.part},
                                           {"stale", score.stale}};
  }
  json["depends"]["recall_by_gain"] = ListOf(checkpoint.depends_recall, std::mem_fn(&Share::value));
  return json;
}

Json DescribeIncident(const Incident& incident) {
  const ripplemap::pb::Edge& edge = incident.edge;
  return {{"seconds", incident.seconds},     {"from", edge.from()},  {"to", edge.to()}, {"kind", edge.kind()},
          {"experiment", edge.experiment()}, {"ties", incident.ties}};
}

Json DescribeHistory(const History& history) {
  Json json = {{"versions", history.versions}};
  for (const Kind kind : kKinds) {
    const KindHistory& counts = history.kinds[kind];
    json[std::string(kKindNames[kind])] = {{"published", counts.claims},
                                           {"false", counts.false_claims},
                                           {"worst_false_rate", counts.worst_false_rate},
                                           {"true_edges_removed", counts.true_edges_removed}};
  }
  json["false_claims"] = ListOf(history.false_claims, DescribeIncident);
  json["true_edges_removed"] = ListOf(history.true_edges_removed, DescribeIncident);
  return json;
}

Json DescribeChange(const Mesh& mesh, const Change& change) {
  return {{"from", mesh.services[change.edge.from].name},
          {"to", mesh.services[change.edge.to].name},
          {"change", change.appeared ? "appeared" : "vanished"},
          {"at_s", change.at_s},
          {"due", change.edge.due},
          {"calls_per_s", change.edge.requests},
          {"was_in_map", change.was_in_map},
          {"noticed_after_s", change.noticed_s ? Json(*change.noticed_s - change.at_s) : Json()}};
}

Json DescribeHolds(const TrafficCounters& counters) {
  const AddedDelay delay = AddedDelayOf(counters);
  return {{"total", counters.holds()},
          {"budget_used", BudgetUsed({}, counters)},
          {"request_trials", counters.trials[kRequestIn]},
          {"request_holds", counters.marks[kRequestIn]},
          {"reply_trials", counters.trials[kReplyOut]},
          {"reply_holds", counters.marks[kReplyOut]},
          {"waited_behind", counters.waited_behind},
          {"overruns", counters.timers.overruns},
          {"time_at_rest", counters.timers.share_at_rest()},
          {"user_delay_ms", {{"mean", delay.mean}, {"p999", delay.one_in_1000}, {"worst", delay.worst}}},
          {"user_requests", counters.runs()},
          {"user_requests_held_once", counters.runs_held_once},
          {"user_requests_held_more", counters.runs_held_more}};
}

Json DescribeEdges(const Mesh& mesh, const std::vector<CallTraffic>& calls, double seconds) {
  std::map<std::pair<uint32_t, uint32_t>, CallCounters> edges;
  for (const CallTraffic& call : calls) {
    if (call.caller == ripplemap::kNoService || call.counters.made == 0) continue;
    edges[{call.caller, call.callee}] += call.counters;
  }
  return ListOf(edges, [&](const auto& edge) {
    const CallCounters& counters = edge.second;
    const auto made = static_cast<double>(counters.made);
    const double mean = counters.lag_sum_ms / made;
    return Json{{"from", mesh.services[edge.first.first].name},
                {"to", mesh.services[edge.first.second].name},
                {"connections_per_s", static_cast<double>(counters.connections) / seconds},
                {"lag_mean_ms", mean},
                {"lag_sd_ms", std::sqrt(std::max(0.0, counters.lag_square_sum / made - mean * mean))}};
  });
}

}  // namespace

std::string FormatSummaryJson(const Summary& summary) {
  const Mesh& mesh = summary.scorer.mesh();
  const SimulationResult& result = summary.result;
  const Json json = {{"format", kSummaryFormat},
                     {"mesh", mesh.name},
                     {"seconds", summary.options.seconds},
                     {"seed", summary.options.traffic.seed},
                     {"placebo", summary.options.traffic.placebo},
                     {"score", Json::parse(FormatScoreJson(summary.scorer, summary.score, false))},
                     {"timeline", ListOf(summary.timeline, DescribeCheckpoint)},
                     {"all_versions", DescribeHistory(summary.history)},
                     {"changes", ListOf(summary.history.changes,
                                        [&](const Change& change) { return DescribeChange(mesh, change); })},
                     {"holds", DescribeHolds(result.counters)},
                     {"wall_s",
                      {{"total", result.wall.total},
                       {"traffic", result.wall.traffic},
                       {"analyzers", result.wall.analyzers},
                       {"mapper", result.wall.mapper},
                       {"scoring", result.wall.scoring}}},
                     {"traffic",
                      {{"connections", result.counters.connections},
                       {"requests", result.counters.calls},
                       {"edges", DescribeEdges(mesh, result.calls, summary.options.seconds)}}}};
  return json.dump(1) + "\n";
}

}  // namespace ripplemesh::sim
