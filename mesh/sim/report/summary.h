// What a simulation showed, as text for people or as JSON.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "mesh/sim/loop/simulation.h"
#include "mesh/sim/report/scoreboard.h"

namespace ripplemesh::sim {

// How things stood at one time.
struct Checkpoint {
  double seconds = 0;
  uint32_t version = 0;
  Share due_recall;
  Share own_due_recall;
  std::array<MapScore::OfKind, kKinds.size()> kinds;
  std::array<Share, kLeastGains.size()> depends_recall;
  // Holds since the previous checkpoint, over 2% of the requests that injectors saw since then.
  double budget_used = 0;
  uint64_t holds = 0;  // since the start
};

struct Summary {
  const Scorer& scorer;
  const MapScore& score;  // at the end
  const History& history;
  const std::vector<Checkpoint>& timeline;
  const SimulationOptions& options;
  const SimulationResult& result;
};

double BudgetUsed(const TrafficCounters& from, const TrafficCounters& to);

// What holds added to users' requests, in milliseconds.
struct AddedDelay {
  double mean = 0;
  double one_in_1000 = 0;  // the 99.9th percentile, rounded up
  double worst = 0;
};
AddedDelay AddedDelayOf(const TrafficCounters& counters);

std::string TimelineHeading();
std::string FormatCheckpoint(const Checkpoint& checkpoint);
// Leaves out the timeline.
std::string FormatSummary(const Summary& summary);
std::string FormatSummaryJson(const Summary& summary);

}  // namespace ripplemesh::sim
