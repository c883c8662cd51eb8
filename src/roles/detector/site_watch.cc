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

// Every record is on two collectors, so one may be missing.
void SiteWatch::Look() {
  const std::vector<CollectorStatus> all = collectors_.Collectors();
  const size_t reached = std::ranges::count(all, "", &CollectorStatus::error);
  const bool enough = reached > 0 && reached + 1 >= all.size();
  metrics_.SetProblem(part_,
                      enough ? "" : fmt::format("reaches {} of its {} collectors", reached, all.size()));
}

}  // namespace ripplemap::detector
