#include "mesh/bench/proof_watch.h"

#include <algorithm>
#include <numeric>

#include "engine/mapper/timestamps.h"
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
  if (oldest < now) delays_s_.push_back(static_cast<double>(now - SpanStart(SpanOf(oldest))) / kSecond);
}

nlohmann::ordered_json ProofWatch::Figures() {
  const std::scoped_lock lock(mutex_);
  nlohmann::ordered_json figures = {{"count", delays_s_.size()}, {"failed_reads", failures_}};
  if (delays_s_.empty()) return figures;
  figures["mean_s"] = std::reduce(delays_s_.begin(), delays_s_.end()) / static_cast<double>(delays_s_.size());
  figures["max_s"] = std::ranges::max(delays_s_);
  return figures;
}

}  // namespace ripplemesh::bench
