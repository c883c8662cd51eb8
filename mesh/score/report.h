// A score as text for people, or as JSON for scripts.
#pragma once

#include <string>

#include "mesh/score/score.h"

namespace ripplemesh {

// Recall and false claims by kind.
std::string FormatScore(const MapScore& score);

// A table of the missed `calls` edges by their traits, and the reasons that the map gives.
std::string FormatMissing(const Scorer& scorer, const MapScore& score);

// A line for each false or stale claim, a line for each missed `calls` edge, and then that table.
std::string FormatDetails(const Scorer& scorer, const MapScore& score);

// All of FormatScore and the misses by trait; with `details`, the lists too.
std::string FormatScoreJson(const Scorer& scorer, const MapScore& score, bool details);

}  // namespace ripplemesh
