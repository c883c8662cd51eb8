// Dividing the mapper's work by caller. Each shard is a Mapper with its own MapperOptions::shard.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "proto/analysis.pb.h"

namespace ripplemap {

// What each shard needs of a report. Every part has the host and the span, and every shard must get its part.
std::vector<pb::HostReport> SplitReport(pb::HostReport report, uint32_t shards);

// From the shards' newest Briefings for one host, serialized end to end. Throws Error if they are malformed.
pb::Briefing JoinBriefings(const std::string& bytes);

}  // namespace ripplemap
