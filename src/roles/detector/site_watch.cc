#include "roles/detector/site_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

namespace ripplemap::detector {
namespace {

// Every detector asks every collector, so this is most of what an idle one does.
constexpr Micros kPause = kSecond;

bool Answers(const CollectorStatus& collector) { return collector.error.empty(); }

// Every record is on two machines, so one may be missing. So may any minority that the rest can't reach
// either, since they then copy new records only to each other.
bool AreEnough(const std::vector<CollectorStatus>& all) {
  const size_t reached = CountMachines(all, Answers);
  const size_t missing = CountMachines(all, std::not_fn(Answers));
  const auto is_cut_only_from_here = [&](const CollectorStatus& collector) {
    return !Answers(collector) && std::ranges::any_of(all, [&](const CollectorStatus& peer) {
      return Answers(peer) && std::ranges::count(peer.state.unreached(), collector.name) == 0;
    });
  };
  return reached > 0 &&
         (missing <= 1 || (missing < reached && std::ranges::none_of(all, is_cut_only_from_here)));
}

}  // namespace

SiteWatch::SiteWatch(const std::string& site, bool foreign, CollectorSet collectors, Metrics& metrics)
    : part_("site " + site),
      foreign_(foreign),
      collectors_(std::move(collectors)),
      metrics_(metrics),
      thread_(kPause, [this](const std::stop_token&) { Look(); }) {}

void SiteWatch::Look() {
  pb::StateRequest request;
  request.set_padded(true);
  const std::vector<CollectorStatus> all = collectors_.Collectors(request);
  const size_t reached = std::ranges::count(all, "", &CollectorStatus::error);
  (metrics_.*(foreign_ ? &Metrics::SetOutsideProblem : &Metrics::SetProblem))(
      part_, AreEnough(all) ? "" : fmt::format("reaches {} of its {} collectors", reached, all.size()));
}

}  // namespace ripplemap::detector
