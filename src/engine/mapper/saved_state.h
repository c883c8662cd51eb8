// The bytes of a saved mapper. proto/mapper_state.proto has the format.
#pragma once

#include <string>
#include <string_view>

#include "engine/catalog/catalog.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

std::string EncodeState(pb::MapperState& state, const Catalog& catalog);

// Reads any released format into today's. Throws Error if `saved` is damaged, in a newer format, or from a
// newer catalog.
void DecodeState(std::string_view saved, const Catalog& catalog, pb::MapperState& state);

}  // namespace ripplemap
