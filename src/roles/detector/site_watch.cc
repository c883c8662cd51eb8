#include "roles/detector/site_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace ripplemap::detector {
namespace {

constexpr Micros kPause = 250 * kMillisecond;

}  // namespace

SiteWatch::SiteWatch(const std::string& site, CollectorSet collectors, Metrics& metrics)
    : part_("site " + site),
      collectors_(std::move(collectors)),
      metrics_(metrics),
      thread_(kPause, [this](const std::stop_token&) { Look(); }) {}

// Every record is on two machines, so one may be missing.
void SiteWatch::Look() {
  pb::StateRequest request;
  request.set_padded(true);
  const std::vector<CollectorStatus> all = collectors_.Collectors(request);
  const size_t reached = std::ranges::count(all, "", &CollectorStatus::error);
  const auto missing = [](const CollectorStatus& collector) { return !collector.error.empty(); };
  const bool enough = reached > 0 && CountMachines(all, missing) <= 1;
  metrics_.SetProblem(part_,
                      enough ? "" : fmt::format("reaches {} of its {} collectors", reached, all.size()));
}

}  // namespace ripplemap::detector
