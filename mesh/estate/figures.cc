#include "mesh/estate/figures.h"

#include "mesh/bench/agents.h"
#include "mesh/machines/archive.h"
#include "mesh/score/score.h"
#include "mesh/sim/traffic/portion.h"

namespace ripplemesh::estate {
namespace {

namespace fs = std::filesystem;
using namespace ripplemap;

struct Phase {
  const char* name;
  SpanId from;
  SpanId until;

  bool Has(SpanId span) const { return from <= span && span < until; }
  double seconds() const { return static_cast<double>(SpanStart(until - from)) / kSecond; }
};

std::vector<Phase> PhasesOf(const Timetable& times) {
  std::vector<Phase> phases = {{"cold", 0, times.calm / 2}, {"warm", times.calm / 2, times.calm}};
  if (!times.faults) return phases;
  phases.push_back({"nodes_killed", times.kill(), times.site_loss()});
  phases.push_back({"site_lost", times.site_loss(), times.end()});
  return phases;
}

void Raise(Json& most, double value) { most = std::max(most.is_null() ? 0 : most.get<double>(), value); }

Json LoadIn(const Phase& phase, const Json& portions) {
  Json load = Json::object();
  bench::Agents::Tally tally;
  for (const Json& portion : portions) {
    for (const Json& span : portion["spans"]) {
      // Most of a span's batches leave in the next one.
      if (phase.Has(span["sent_in"].get<SpanId>() + 1)) {
        AddTo(load["failovers"], span["failovers"]);
        Raise(load["sender_wait_max_ms"], span["own_wait_us"].get<double>() / kMillisecond);
        for (const Json& latency : span["latencies_us"]) tally.latencies.push_back(latency);
      }
      if (!phase.Has(span["sent_in"])) continue;
      for (const std::string count : {"requests", "connections", "records", "bytes"})
        AddTo(load[count + "_per_s"], span[count].get<double>() / phase.seconds());
      Raise(load["sender_late_s"], span["late_us"].get<double>() / kSecond);
    }
  }
  std::ranges::sort(tally.latencies);
  load["ack_p50_ms"] = tally.Milliseconds(0.5);
  load["ack_p99_ms"] = tally.Milliseconds(0.99);
  load["ack_max_ms"] = tally.Milliseconds(1);
  return load;
}

Json CostIn(const Phase& phase, const Plan& plan, const Json& nodes) {
  Json cost = {{"cores", 0.0}};
  for (const ClusterNode& node : plan.nodes) {
    if (!nodes.contains(node.name)) continue;
    const Json& used = nodes[node.name];
    const double cores =
        (used["cpu_s"][phase.until].get<double>() - used["cpu_s"][phase.from].get<double>()) /
        phase.seconds();
    AddTo(cost["cores"], cores);
    AddTo(cost[node.role]["cores"], cores);
    Raise(cost[node.role]["busiest_cores"], cores);
    AddTo(cost[node.role]["peak_mib"], used["peak_mib"][phase.until]);
    if (std::ranges::count(used.value("down", std::vector<SpanId>()), phase.from) > 0)
      cost["killed"].push_back(node.name);
  }
  return cost;
}

Json ProgressIn(const Phase& phase, const Json& statuses) {
  Json progress = Json::object();
  for (const Json& status : statuses) {
    if (!phase.Has(status["span"])) continue;
    AddTo(progress["statuses_unanswered"], status.contains("error") ? 1 : 0);
    if (status.contains("error")) continue;
    Raise(progress["detector_lag_max_s"], status["lag_s"]);
    progress["detector_lag_end_s"] = status["lag_s"];
    for (const char* count : {"version", "calls", "depends"}) progress[count] = status[count];
  }
  return progress;
}

std::vector<std::string> Failures(const Plan& plan, const Json& nodes, const Json& portions) {
  std::vector<std::string> failures;
  for (const ClusterNode& node : plan.nodes) {
    if (!nodes.contains(node.name)) {
      failures.push_back(node.name + " left no results");
    } else if (!nodes[node.name]["crashes"].empty()) {
      failures.push_back(node.name + " crashed with the codes " + nodes[node.name]["crashes"].dump());
    }
  }
  if (portions.size() != plan.senders.size())
    failures.push_back(fmt::format("{} of {} portions left results", portions.size(), plan.senders.size()));
  for (const Json& portion : portions) {
    if (portion.contains("error"))
      failures.push_back("portion " + portion["index"].dump() + ": " + portion["error"].get<std::string>());
  }
  return failures;
}

double BusiestServicesConnections(const Json& portions) {
  std::map<std::string, double> counts;
  double most = 0;
  for (const Json& portion : portions) {
    for (const auto& [service, count] : portion.value("connections", decltype(counts)()))
      most = std::max(most, counts[service] += count);
  }
  return most * kSecond / kSpanLength;
}

Json Score(const Scorer& scorer, const fs::path& file, Json& failures) {
  pb::Map map;
  if (!fs::exists(file) || !map.ParseFromString(ReadFile(file))) {
    failures.push_back("the watcher saved no " + file.filename().native());
    return {};
  }
  const MapScore score = scorer.Score(map);
  for (const WrongClaim& claim : score.wrong)
    failures.push_back(fmt::format("false: {} {} {}", claim.edge.from(), claim.edge.kind(), claim.edge.to()));
  return {{"due_recall", score.due_recall.value()},
          {"calls_recall", score.kinds[kCalls].recall.value()},
          {"depends_recall", score.kinds[kDepends].recall.value()},
          {"edges", map.edges_size()},
          {"false_claims", score.FalseClaims()}};
}

}  // namespace

Json SumUp(const Plan& plan, const std::vector<Json>& machines) {
  Json nodes = Json::object();
  Json portions = Json::array();
  Json statuses = Json::array();
  for (const Json& machine : machines) {
    nodes.update(machine["nodes"]);
    portions.insert(portions.end(), machine["portions"].begin(), machine["portions"].end());
    if (machine.contains("statuses")) statuses = machine["statuses"];
  }
  Json sums = {{"seed", plan.seed},
               {"busiest_service_connections_per_s", BusiestServicesConnections(portions)}};
  for (const Phase& phase : PhasesOf(plan.times)) {
    Json& figures = sums[phase.name] = {{"seconds", phase.seconds()}};
    figures.update(LoadIn(phase, portions));
    figures.update(ProgressIn(phase, statuses));
    figures.update(CostIn(phase, plan, nodes));
  }
  uint64_t verified = 0;
  for (const Json& portion : portions) verified += portion.value("records_verified", uint64_t{0});
  sums["records_verified"] = verified;
  sums["failures"] = Failures(plan, nodes, portions);
  return sums;
}

Json Gather(const fs::path& plan_folder, const fs::path& shares) {
  const Plan plan = ReadPlan(plan_folder);
  UnpackShares(shares);
  std::vector<Json> machines;
  fs::path watcher = shares;
  for (const fs::path& file : fs::recursive_directory_iterator(shares)) {
    if (file.filename() != kResultsFile) continue;
    if (machines.emplace_back(Json::parse(ReadFile(file))).contains("statuses")) watcher = file.parent_path();
  }
  Json figures = SumUp(plan, machines);
  const Mesh mesh = ReadMesh(plan_folder);
  figures["links_within_a_portion"] = sim::Divider(mesh, plan.senders.size()).ShareOfLinksKept();
  const Scorer scorer(mesh);
  Json failures = figures["failures"];
  figures["warm"]["map"] = Score(scorer, watcher / kCalmMapFile, failures);
  if (plan.times.faults) figures["site_lost"]["map"] = Score(scorer, watcher / kLastMapFile, failures);
  figures["failures"] = failures;
  return figures;
}

}  // namespace ripplemesh::estate
