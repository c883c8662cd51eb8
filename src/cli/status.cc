#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "cli/question.h"
#include "engine/catalog/budget_share.h"
#include "questions/source/map_summary.h"

namespace ripplemap {
namespace {

using Status = pb::ClusterStatus;

std::string ToTheSecond(google::protobuf::Timestamp time) {
  time.clear_nanos();
  return google::protobuf::util::TimeUtil::ToString(time);
}

std::vector<std::string> Summarize(const Status& status) {
  const Status::MapSummary& map = status.map();
  std::vector<std::string> lines = {
      fmt::format(
          "Version {}{}: {} services; {} calls, {}{} depends, {} reaches and {} precedes edges, {} of "
          "them stale.",
          map.version(), map.has_published() ? " of " + ToTheSecond(map.published()) : "", map.services(),
          map.calls(), map.has_drives() ? fmt::format("{} drives, ", map.drives()) : "", map.depends(),
          map.reaches(), map.precedes(), map.stale()),
      fmt::format("Calls: {} proved ({} waited for, {} stale), and {} more seen.{}", map.calls(), map.waits(),
                  map.stale_calls(), map.seen(),
                  map.has_proved_share()
                      ? fmt::format(" Proved calls carry {} of the traffic between services.",
                                    report::Percent(map.proved_share()).text)
                      : ""),
      fmt::format("Gaps: {} unresolved calls, {} unexplained flows, {} untested services. `ripplemap "
                  "coverage` lists them.",
                  map.unresolved(), map.unexplained(), map.untested())};
  if (status.term() == 0) return lines;
  lines.push_back(fmt::format("Leader: {}. Evidence saved at {}. False rate: {}.",
                              status.leader().empty() ? "none" : status.leader(),
                              ToTheSecond(status.evidence_saved()), map.false_rate()));
  lines.push_back(fmt::format("Holds over 5 ms: {}. Detector lag: {:.1f} s.", status.overruns(),
                              status.detector_lag_s()));
  if (status.problems().empty()) lines.emplace_back("Nothing is paused or refused.");
  return lines;
}

std::string StateOf(const Status::Site& site) {
  if (site.running_unknown()) return "unknown";
  return site.running() ? "running" : "paused";
}

report::Report Describe(const Status& status) {
  report::Table problems{"Problems", {"what", "why"}};
  for (const Status::Problem& problem : status.problems())
    problems.rows.push_back({problem.subject(), problem.reason()});
  report::Table sites{"Sites", {"site", "experiments", "collectors", "agents"}};
  for (const Status::Site& site : status.sites()) {
    sites.rows.push_back({site.name(), StateOf(site),
                          fmt::format("{} of {}{}", site.collectors_reachable(), site.collectors(),
                                      site.one_machine() ? " (one-machine trial)" : ""),
                          fmt::format("{} of {}", site.hosts_reporting(), site.hosts())});
  }
  report::Table detectors{"Detectors", {"detector", "site", "hosts", "records/s", "lag (s)", "tests shed"}};
  for (const Status::Detector& detector : status.detectors()) {
    detectors.rows.push_back({detector.name(), detector.site(), report::Number(detector.hosts()),
                              report::Number(detector.records_per_s()), report::Number(detector.lag_s()),
                              fmt::format("{:.0f}%", 100 * detector.shed())});
  }
  report::Table controllers{"Controllers", {"controller", "site", "has version"}};
  for (const Status::Controller& controller : status.controllers()) {
    controllers.rows.push_back(
        {controller.name(), controller.site(),
         controller.reachable() ? std::to_string(controller.version()) : "out of reach"});
  }
  report::Table budgets{"Smaller budgets", {"service", "budget"}};
  for (const auto& [service, ppm] : status.policy().budget_ppm()) {
    if (ppm == kFullBudgetPpm) continue;
    budgets.rows.push_back({service, ppm == 0 ? "exempt" : fmt::format("{}%", ppm / kPpmPerPercent)});
  }
  std::ranges::sort(budgets.rows, {}, [](const auto& row) { return row.front().text; });
  return {.summary = Summarize(status), .tables = {problems, sites, detectors, controllers, budgets}};
}

void RunStatus(const QuestionOptions& question) {
  const std::unique_ptr<Control> source = question.source.Open();
  Status status;
  if (question.source.maps.empty()) status = source->GetStatus();
  if (!question.source.maps.empty() || question.version != kNewestVersion) {
    *status.mutable_map() = SummarizeMap(*source->GetMap(question.version));
  }
  question.Print(status, Describe(status));
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  auto question = std::make_shared<QuestionOptions>();
  CLI::App* command =
      app.add_subcommand("status", "Show the newest version, and what is paused or refused and why");
  question->AddOptions(*command, {"table", "json"});
  command->callback([question] { RunStatus(*question); });
}

}  // namespace ripplemap
