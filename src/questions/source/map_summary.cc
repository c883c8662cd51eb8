#include "questions/source/map_summary.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "questions/source/tidy_entries.h"

namespace ripplemap {
namespace {

void AddProgress(const pb::Map& map, pb::ClusterStatus::MapSummary& summary) {
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> seen;
  double unproved = 0;
  for (const pb::Unexplained& traffic : map.unexplained()) {
    if (traffic.to().empty() || !traffic.client_address().empty() || traffic.expected()) continue;
    unproved += RateOf(traffic);
    if (!traffic.from().empty() && traffic.from() != traffic.to()) seen.emplace(traffic.from(), traffic.to());
  }
  double proved = 0;
  for (const pb::Edge& edge : map.edges()) {
    if (edge.kind() != "calls") continue;
    proved += RateOf(edge, map);
    seen.erase(std::pair<std::string_view, std::string_view>(edge.from(), edge.to()));
    summary.set_waits(summary.waits() + edge.has_waits());
    summary.set_stale_calls(summary.stale_calls() + edge.stale());
  }
  summary.set_seen(seen.size());
  summary.set_requests_per_s(proved + unproved);
  if (proved + unproved > 0) summary.set_proved_share(proved / (proved + unproved));
}

}  // namespace

double RateOf(const pb::Unexplained& traffic) {
  if (traffic.requests_per_s() > 0)
    return traffic.requests_per_s() * (traffic.share() > 0 ? traffic.share() : 1);
  return traffic.connections_per_s() > 0 ? traffic.connections_per_s() : 0;
}

double RateOf(const pb::Edge& edge, const pb::Map& map) {
  if (edge.calls_per_s() > 0) return edge.calls_per_s();
  const auto requests = map.requests_per_s().find(edge.from());
  return requests == map.requests_per_s().end() ? 0 : edge.calls_per_request() * requests->second;
}

void ShowProgress(const pb::ClusterStatus::MapSummary& summary, Metrics& metrics) {
  for (const auto& [state, count] :
       {std::pair("seen", summary.seen()), std::pair("proved", summary.calls()),
        std::pair("waits", summary.waits()), std::pair("stale", summary.stale_calls())}) {
    metrics
        .Gauge("map_calls", "Calls between services; those that wait or are stale are among the proved",
               {{"state", state}})
        .Set(count);
  }
  metrics.Gauge("map_proved_share", "The share of requests between services that proved calls account for")
      .Set(summary.proved_share());
}

pb::ClusterStatus::MapSummary SummarizeMap(const pb::Map& map) {
  const auto count = [&](const char* kind) { return std::ranges::count(map.edges(), kind, &pb::Edge::kind); };
  pb::ClusterStatus::MapSummary summary;
  summary.set_version(map.version());
  if (map.has_published()) *summary.mutable_published() = map.published();
  summary.set_services(std::ranges::count(map.catalog().services(), false, &pb::Catalog::Service::retired));
  summary.set_calls(count("calls"));
  summary.set_depends(count("depends"));
  if (const auto drives = count("drives")) summary.set_drives(drives);
  summary.set_reaches(count("reaches"));
  summary.set_precedes(count("precedes"));
  summary.set_stale(std::ranges::count(map.edges(), true, &pb::Edge::stale));
  summary.set_unresolved(map.unresolved_size());
  summary.set_unexplained(std::ranges::count(map.unexplained(), false, &pb::Unexplained::expected));
  summary.set_untested(map.untested_size());
  summary.set_false_rate(map.false_rate());
  AddProgress(map, summary);
  return summary;
}

pb::ClusterStatus::MapSummary SummarizeSection(const pb::Map& section) {
  pb::ClusterStatus::MapSummary summary = SummarizeMap(section);
  const auto is_stray = [&](const pb::Unexplained& entry) { return IsStray(entry, section); };
  if (const auto strays = std::ranges::count_if(section.unexplained(), is_stray))
    summary.set_unmerged(strays);
  return summary;
}

void AddSummary(const pb::ClusterStatus::MapSummary& part, pb::ClusterStatus::MapSummary& whole) {
  whole.set_calls(whole.calls() + part.calls());
  whole.set_depends(whole.depends() + part.depends());
  if (part.has_drives()) whole.set_drives(whole.drives() + part.drives());
  whole.set_reaches(whole.reaches() + part.reaches());
  whole.set_precedes(whole.precedes() + part.precedes());
  whole.set_stale(whole.stale() + part.stale());
  whole.set_unresolved(whole.unresolved() + part.unresolved());
  whole.set_unexplained(whole.unexplained() + part.unexplained());
  if (part.has_unmerged()) whole.set_unmerged(whole.unmerged() + part.unmerged());
  whole.set_untested(whole.untested() + part.untested());
  whole.set_seen(whole.seen() + part.seen());
  whole.set_waits(whole.waits() + part.waits());
  whole.set_stale_calls(whole.stale_calls() + part.stale_calls());
  whole.set_false_rate(std::max(whole.false_rate(), part.false_rate()));
  const double proved =
      whole.proved_share() * whole.requests_per_s() + part.proved_share() * part.requests_per_s();
  whole.set_requests_per_s(whole.requests_per_s() + part.requests_per_s());
  if (whole.requests_per_s() > 0) whole.set_proved_share(proved / whole.requests_per_s());
}

}  // namespace ripplemap
