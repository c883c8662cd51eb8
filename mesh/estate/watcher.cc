#include "mesh/estate/watcher.h"

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"

namespace ripplemesh::estate {
namespace {

using namespace ripplemap;

constexpr int kProblemsKept = 5;

Json Ask(Control& control) {
  try {
    const pb::ClusterStatus status = control.GetStatus();
    Json said = {{"lag_s", status.detector_lag_s()}, {"version", status.map().version()},
                 {"calls", status.map().calls()},    {"depends", status.map().depends()},
                 {"leader", status.leader()},        {"problems", Json::array()}};
    for (int i = 0; i < std::min(kProblemsKept, status.problems_size()); ++i)
      said["problems"].push_back(status.problems(i).subject() + ": " + status.problems(i).reason());
    return said;
  } catch (const Error& error) {
    return {{"error", error.what()}};
  }
}

// Nothing else is scored, and the rest of a large map is many times as long.
void SaveEdges(const Run& run, uint32_t version, const char* file) {
  try {
    pb::Map edges;
    *edges.mutable_edges() = run.Connect(2 * kMinute)->GetMap(version)->edges();
    WriteFile(run.results() / file, edges.SerializeAsString());
  } catch (const Error& error) {
    fmt::print(stderr, "Version {} could not be read: {}\n", version, error.what());
  }
}

}  // namespace

Json WatchCluster(const Run& run) {
  const Timetable& times = run.plan.times;
  const auto control = run.Connect(kSpanLength);
  Json statuses = Json::array();
  std::optional<uint32_t> calm_version;
  for (SpanId span = 1; span <= times.end();
       span = SpanOf(SystemClock().Now() + kSecond) - run.first_span + 1) {
    // A second early, so that it is answered before any fault.
    if (!SleepFor(SpanStart(run.first_span + span) - kSecond - SystemClock().Now(), run.stop))
      return statuses;
    Json status = {{"span", span - 1}};
    status.update(Ask(*control));
    fmt::print(stderr, "{}\n", status.dump());
    if (span <= times.calm && status.value("version", 0) > 0)
      calm_version = status["version"].get<uint32_t>();
    statuses.push_back(std::move(status));
  }
  run.SleepUntil(times.end());
  if (calm_version) {
    SaveEdges(run, *calm_version, kCalmMapFile);
  } else {
    WriteFile(run.results() / kCalmMapFile, "");  // no client could have read any edge
  }
  if (times.faults) SaveEdges(run, kNewestVersion, kLastMapFile);
  return statuses;
}

}  // namespace ripplemesh::estate
