#include "mesh/bench/proof_watch.h"

#include <algorithm>

#include "engine/mapper/common/timestamps.h"
#include "plumbing/base/clock.h"

namespace ripplemesh::bench {

using namespace ripplemap;

ProofWatch::ProofWatch(std::unique_ptr<Control> control)
    : control_(std::move(control)), thread_(250 * kMillisecond, [this](const std::stop_token&) {
        try {
          Look();
        } catch (const Error&) {
          const std::scoped_lock lock(mutex_);
          ++failures_;
        }
      }) {}

void ProofWatch::Look() {
  const pb::VersionList newest = control_->ListVersions(kNewestVersion, 1);
  if (newest.versions().empty() || newest.versions(0).version() == version_) return;
  const Micros found = SystemClock().Now();
  const std::shared_ptr<const pb::Map> map = control_->GetMap(kNewestVersion);
  const Micros now = SystemClock().Now();
  version_ = map->version();
  Micros oldest = now;
  std::vector<size_t> experiments;
  for (const pb::Edge& edge : map->edges()) {
    const size_t hash = experiments.emplace_back(std::hash<std::string>()(edge.experiment()));
    if (edge.kind() == "calls" && !std::ranges::binary_search(known_, hash))
      oldest = std::min(oldest, InstantOf(edge.last_confirmed()));
  }
  std::ranges::sort(experiments);
  known_ = std::move(experiments);
  const std::scoped_lock lock(mutex_);
  if (oldest == now) return;
  const auto after_span = [&](Micros time) {
    return static_cast<double>(time - SpanStart(SpanOf(oldest))) / kSecond;
  };
  timelines_.push_back({.round_s = after_span(oldest),
                        .saved_s = after_span(InstantOf(map->published())),
                        .found_s = after_span(found),
                        .read_s = after_span(now)});
}

nlohmann::ordered_json ProofWatch::Figures() {
  const std::scoped_lock lock(mutex_);
  nlohmann::ordered_json figures = {{"count", timelines_.size()}, {"failed_reads", failures_}};
  if (timelines_.empty()) return figures;
  const auto mean = [&](double Timeline::*stage) {
    double sum = 0;
    for (const Timeline& timeline : timelines_) sum += timeline.*stage;
    return sum / static_cast<double>(timelines_.size());
  };
  const Timeline worst = std::ranges::max(timelines_, {}, &Timeline::read_s);
  figures["mean_s"] = mean(&Timeline::read_s);
  figures["max_s"] = worst.read_s;
  for (const auto& [name, stage] :
       {std::pair("round_begun", &Timeline::round_s), std::pair("saved", &Timeline::saved_s),
        std::pair("found", &Timeline::found_s)})
    figures[name] = {{"mean_s", mean(stage)}, {"of_slowest_s", worst.*stage}};
  return figures;
}

}  // namespace ripplemesh::bench
