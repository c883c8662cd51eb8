#pragma once

#include <algorithm>

#include "engine/span/claim_key.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Whether the mapper needs no more evidence on the claim for now.
inline bool IsSettled(const pb::Briefing& briefing, ClaimKey claim) {
  return std::binary_search(briefing.settled().begin(), briefing.settled().end(), claim);
}

}  // namespace ripplemap
