#include "mesh/deploy/map_watcher.h"

#include "formats/mapfile/map_json.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "questions/source/tests_behind.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;

constexpr ripplemap::Micros kPollPeriod = 250 * ripplemap::kMillisecond;
constexpr int kPeriodsForEachRead = 3;

}  // namespace

std::vector<pb::Edge> AddedEdges(const pb::Map& before, const pb::Map& after) {
  std::set<std::array<std::string_view, 3>> known;
  for (const pb::Edge& edge : before.edges()) known.insert({edge.from(), edge.to(), edge.kind()});
  std::vector<pb::Edge> added;
  for (const pb::Edge& edge : after.edges()) {
    if (!known.contains({edge.from(), edge.to(), edge.kind()})) added.push_back(edge);
  }
  return added;
}

MapWatcher::MapWatcher(ripplemap::Control& control, const Mesh& mesh, std::filesystem::path out,
                       const std::vector<uint32_t>& snapshots)
    : control_(control),
      mesh_(mesh),
      out_(std::move(out)),
      snapshots_(snapshots.begin(), snapshots.end()),
      change_times_(ChangeTimes(mesh)),
      scorer_(std::in_place, mesh, 0),
      score_(scorer_->Score(*map_)) {
  Save("map.json");
}

std::vector<pb::Edge> MapWatcher::Poll(double now_s) {
  SaveSnapshotsUpTo(now_s);
  const auto before = map_;
  Count("reads");
  try {
    const pb::VersionList list = control_.ListVersions(ripplemap::kNewestVersion, 1);
    const uint32_t newest = list.versions().empty() ? 0 : list.versions(0).version();
    const ripplemap::Micros began = ripplemap::SystemClock().Steady();
    if (newest > map_->version() && began >= rest_until_) {
      Adopt(control_.GetMap(newest), now_s);
      rest_until_ = began + kPeriodsForEachRead * (ripplemap::SystemClock().Steady() - began);
    }
  } catch (const ripplemap::Unavailable&) {
    Count("unanswered");
  }
  history_["went_back"] = control_.older_answers();
  return map_ == before ? std::vector<pb::Edge>() : AddedEdges(*before, *map_);
}

double MapWatcher::Follow(ripplemap::Micros start, double seconds, const OnPoll& on_poll) {
  while (true) {
    const double now_s = static_cast<double>(ripplemap::SystemClock().Now() - start) / ripplemap::kSecond;
    if (now_s > seconds) break;
    if (!on_poll(now_s, Poll(now_s))) return now_s;
    ripplemap::SleepFor(kPollPeriod);
  }
  SaveSnapshotsUpTo(seconds);
  return seconds;
}

void MapWatcher::SaveEvidence() {
  try {
    const ripplemap::SavedMap saved{*map_, ripplemap::TestsBehind(*map_, control_)};
    ripplemap::WriteFileDurably(out_ / "map.json", ripplemap::ToJson(saved) + "\n");
  } catch (const ripplemap::Unavailable&) {
    Count("unanswered");
  }
}

void MapWatcher::SaveSnapshotsUpTo(double now_s) {
  while (!snapshots_.empty() && *snapshots_.begin() <= now_s) {
    Save(fmt::format("map-{}.json", snapshots_.extract(snapshots_.begin()).value()));
  }
}

void MapWatcher::Adopt(std::shared_ptr<const pb::Map> map, double now_s) {
  map_ = std::move(map);
  Save("map.json");
  if (std::erase_if(change_times_, [&](double at_s) { return at_s <= now_s; }) > 0)
    scorer_.emplace(mesh_, now_s);
  score_ = scorer_->Score(*map_);
  history_["versions"].push_back({{"at_s", now_s},
                                  {"version", map_->version()},
                                  {"edges", map_->edges_size()},
                                  {"due_recall", score_.due_recall.value()},
                                  {"recall", score_.kinds[kCalls].recall.value()},
                                  {"false_claims", score_.FalseClaims()}});
}

void MapWatcher::Save(const std::string& name) const {
  ripplemap::WriteFileDurably(out_ / name, ripplemap::ToJson(*map_) + "\n");
}

void MapWatcher::Count(const std::string& event) { history_[event] = history_[event].get<int>() + 1; }

}  // namespace ripplemesh
