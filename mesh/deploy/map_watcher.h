#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "mesh/deploy/report.h"
#include "mesh/score/score.h"
#include "questions/source/control.h"

namespace ripplemesh {

// The edges of `after` that `before` lacks.
std::vector<ripplemap::pb::Edge> AddedEdges(const ripplemap::pb::Map& before,
                                            const ripplemap::pb::Map& after);

// Follows a cluster's map as any client could, scores each version, and saves the map at chosen times.
// Times are seconds of traffic.
class MapWatcher {
 public:
  // Writes map-SECONDS.json into `out` for each snapshot. `control` and `mesh` must outlive it.
  MapWatcher(ripplemap::Control& control, const Mesh& mesh, std::filesystem::path out,
             const std::vector<uint32_t>& snapshots);

  // Saves the snapshots that were due before `now_s`, then reads the newest version and saves it as
  // map.json. Returns the edges that are new in it. It skips versions of a map so large that reading them all
  // would take over a third of its time. A cluster that does not answer is counted, not thrown.
  std::vector<ripplemap::pb::Edge> Poll(double now_s);

  // Polls until `seconds` after the Unix time `start`, or until `on_poll` returns false. Returns the time
  // at which it stopped.
  using OnPoll = std::function<bool(double now_s, const std::vector<ripplemap::pb::Edge>& added)>;
  double Follow(ripplemap::Micros start, double seconds, const OnPoll& on_poll);

  // Adds the tests behind it to map.json, unless the cluster does not answer.
  void SaveEvidence();

  const ripplemap::pb::Map& map() const { return *map_; }
  const MapScore& score() const { return score_; }
  // The score of each version, when it was first read, and how often a read failed or went back.
  const Json& history() const { return history_; }

 private:
  void Adopt(std::shared_ptr<const ripplemap::pb::Map> map, double now_s);
  void SaveSnapshotsUpTo(double now_s);
  void Save(const std::string& name) const;
  void Count(const std::string& event);

  ripplemap::Control& control_;
  const Mesh& mesh_;
  std::filesystem::path out_;
  std::set<uint32_t> snapshots_;
  std::shared_ptr<const ripplemap::pb::Map> map_ = std::make_shared<ripplemap::pb::Map>();
  std::deque<double> change_times_;
  std::optional<Scorer> scorer_;
  MapScore score_;
  ripplemap::Micros rest_until_ = 0;  // by the steady clock
  Json history_ = {{"reads", 0}, {"unanswered", 0}, {"went_back", 0}, {"versions", Json::array()}};
};

}  // namespace ripplemesh
