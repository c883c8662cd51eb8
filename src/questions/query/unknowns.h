// What the map doesn't know, narrowed to one question.
#pragma once

#include <functional>
#include <limits>
#include <string>
#include <string_view>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::query {

inline constexpr size_t kNoLimit = std::numeric_limits<size_t>::max();
inline constexpr char kUnreadRecords[] =
    "Records are being read again after a restore, so recent calls may be missing.";

// Which entries of the map's lists bear on a question. By default, all.
struct Relevance {
  std::function<bool(const pb::Untested&)> untested = [](const auto&) { return true; };
  std::function<bool(const pb::Unresolved&)> unresolved = [](const auto&) { return true; };
  std::function<bool(const Channel&)> unexplained = [](const auto&) { return true; };
  std::function<bool(HostId)> silent_host = [](HostId) { return true; };
};

// Entries with either end in `services`. Both arguments must outlive the result.
Relevance Touching(const Graph& graph, const ServiceSet& services);

inline constexpr size_t kUnknownsListed = 20;

// Lists the `limit` entries of each sort that matter most, each with what would settle it.
pb::Unknowns FindUnknowns(const Graph& graph, const Relevance& relevance, size_t limit = kUnknownsListed);

// Adds a note that even a brief answer shows.
void Warn(const std::string& text, pb::Unknowns& unknowns);
// For an answer about failures. `unknowns` must be from FindUnknowns.
void NoteFallbacks(pb::Unknowns& unknowns);
// "2 silent hosts (a, b)".
std::string SilentHosts(const pb::Unknowns& unknowns);

// Leaves at most `limit` entries of each sort.
void CutLists(pb::Unknowns& unknowns, size_t limit);

// Names, or addresses for what the catalog lacks.
std::string ClientOf(const pb::Unexplained& traffic);
std::string ServerOf(const pb::Unexplained& traffic);
// The client with its service or program, if that is known: "orders on app1".
std::string CallerOf(const pb::Unexplained& traffic);

// "1 edge", "2 edges".
std::string Count(size_t count, std::string_view noun);

}  // namespace ripplemap::query
