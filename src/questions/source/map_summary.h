#pragma once

#include "plumbing/metrics/metrics.h"
#include "proto/controller.pb.h"
#include "proto/map.pb.h"

namespace ripplemap {

pb::ClusterStatus::MapSummary SummarizeMap(const pb::Map& map);
// The sections' summaries add up to the map's, unless the sum has `unmerged`.
pb::ClusterStatus::MapSummary SummarizeSection(const pb::Map& section);
// Adds in the summary of a part of the map, which has other callers. Leaves the version, time and services.
void AddSummary(const pb::ClusterStatus::MapSummary& part, pb::ClusterStatus::MapSummary& whole);

// Sets the gauges that tell how much of the traffic is proved.
void ShowProgress(const pb::ClusterStatus::MapSummary& summary, Metrics& metrics);

// Requests a second that the entry or the edge accounts for, or new connections where no more is recorded. 0
// if the map doesn't tell.
double RateOf(const pb::Unexplained& traffic);
double RateOf(const pb::Edge& edge, const pb::Map& map);

}  // namespace ripplemap
