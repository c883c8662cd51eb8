#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/ranking.pb.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {

inline const std::vector<std::string> kRankedLists = {"all", "services", "hosts", "sites", "entry-points"};
inline const std::vector<std::string> kRankingSorts = {"rank",  "hit",      "waiting", "entry-points",
                                                       "users", "requests", "callers", "callees",
                                                       "hosts", "name",     "group"};

struct RankingQuestion {
  std::string list = "all";
  std::string sort = "rank";  // the worst loss or the highest figure first, and names from A
  bool reverse = false;
  // These three leave rows out.
  std::string match;  // a part of the name, in any case
  bool single_points = false;
  std::optional<std::string> group;  // only for services
  std::string by;                    // as in grouping.h, or a label's key. By default the usual label
  size_t limit = kNoLimit;           // of each list
};

// Throws UnknownName.
pb::Ranking RankByLoss(const Graph& graph, const RankingQuestion& question);

}  // namespace ripplemap::query
