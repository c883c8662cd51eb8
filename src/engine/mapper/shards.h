// Dividing the mapper's work by caller. Each shard is a Mapper with its own MapperOptions::shard.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/analysis.pb.h"

namespace ripplemap {

// What each shard needs of a report. Every part has the host and the span, and every shard must get its part.
std::vector<pb::HostReport> SplitReport(const pb::HostReport& report, uint32_t shards);

// Takes the newest parts for one host, of which there must be at least one. Any shard may be missing.
pb::Briefing MergeBriefings(std::span<const pb::Briefing* const> parts);

}  // namespace ripplemap
