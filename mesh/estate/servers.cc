#include "mesh/estate/servers.h"

#include "mesh/machines/plan.h"
#include "roles/cluster/setup.h"

namespace ripplemesh::estate {

namespace fs = std::filesystem;
using namespace ripplemap;

Servers::Servers(const Run& run)
    : run_(run),
      deployment_{.nodes = run.plan.nodes},
      crew_(deployment_, {.cluster = run.data,
                          .scratch = run.data / "scratch",
                          .logs = logs(),
                          .is_here = std::bind_front(&Run::IsHere, &run),
                          .on_machine = [](const std::string&, Crew::Command command) { return command; }}) {
  fs::create_directories(run.data / "nodes");
  for (const ClusterNode& node : run.plan.nodes) {
    if (!run.IsHere(node.address)) continue;
    fs::copy(NodeConfigFile(PlanCluster(run.folder), node.name).parent_path(),
             NodeConfigFile(run.data, node.name).parent_path());
  }
  crew_.StartSystem();
}

bool Servers::IsDown(const ClusterNode& node, SpanId span) const {
  const Timetable& times = run_.plan.times;
  const auto during = [&](SpanId from) {
    return times.faults && from <= span && span < from + Timetable::kOutage;
  };
  if (during(times.site_loss())) return node.site + 1 == run_.plan.sites.size();
  return during(times.kill()) &&
         (node.name == leader_ || node.name == "rm-collector-1" || node.name == "rm-detector-1");
}

void Servers::LearnWhoLeads() {
  if (std::ranges::count(crew_.members(), "controller", &Crew::Member::role) == 0) return;
  try {
    leader_ = run_.Connect(kSpanLength)->GetStatus().leader();
  } catch (const Unavailable& error) {
    fmt::print(stderr, "No leader will be killed here: {}\n", error.what());
  }
}

Json Servers::Follow() {
  Json nodes = Json::object();
  for (SpanId span = 0; span <= run_.plan.times.end(); ++span) {
    run_.SleepUntil(span);
    crew_.RestartEnded();
    for (const ClusterNode& node : run_.plan.nodes) {
      if (!run_.IsHere(node.address)) continue;
      Crew::Member& member = crew_.Find(node.name);
      Json& entry = nodes[node.name];
      entry["cpu_s"].push_back(member.program.usage().cpu_s);
      entry["peak_mib"].push_back(member.program.usage().peak_mib);
      entry["crashes"] = member.restarts;
      if (span == run_.plan.times.calm) entry["metrics"] = ReadMetrics(member);
      if (IsDown(node, span)) {
        entry["down"].push_back(span);
        member.program.Kill();
      } else {
        member.program.Start();
      }
    }
    if (span + 1 == run_.plan.times.kill()) LearnWhoLeads();
  }
  return nodes;
}

}  // namespace ripplemesh::estate
