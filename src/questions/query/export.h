// The map for other graph tools. Each export holds the edges of the given kinds, and says what it lacks.
#pragma once

#include <span>
#include <string>

#include "questions/query/graph.h"

namespace ripplemap::query {

inline const std::vector<std::string> kExportKinds = {"calls",   "drives",  "seen",    "declared",
                                                      "depends", "reaches", "precedes"};
inline const std::vector<std::string> kDefaultExportKinds = {"calls", "drives", "seen", "declared"};
inline const std::vector<std::string> kExportFormats = {"dot", "graphml", "backstage", "csv"};

// Each throws Error for a kind that is not one of kExportKinds.
std::string ToDot(const Graph& graph, std::span<const std::string> kinds);
std::string ToGraphMl(const Graph& graph, std::span<const std::string> kinds);
// Backstage has no place for a doubt, so it gets only the confirmed and the declared calls between two
// services.
std::string ToBackstage(const Graph& graph, std::span<const std::string> kinds);
// One row for each edge, as a CMDB imports them.
std::string ToEdgeCsv(const Graph& graph, std::span<const std::string> kinds);

struct Export {
  std::string text;
  std::string media_type;
};
// `format` is one of kExportFormats.
Export ExportAs(const std::string& format, const Graph& graph, std::span<const std::string> kinds);

}  // namespace ripplemap::query
