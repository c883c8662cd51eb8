// The table that stores a batch's owners.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// Throws Error if an owner is over a limit in batch.h.
std::string EncodeOwners(std::span<const OwnerRecord> owners);
// Throws Error unless `bytes` hold `count` owners.
std::vector<OwnerRecord> DecodeOwners(std::string_view bytes, size_t count);

}  // namespace ripplemap
