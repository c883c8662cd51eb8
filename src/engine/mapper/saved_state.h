// The bytes of a saved mapper. proto/mapper_state.proto has the format.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

std::string EncodeState(pb::MapperState& state, const Catalog& catalog);

// Reads any released format into today's, with one state in `arena` for each shard. A state's changes follow
// it in `saved`, and their claims are appended to its own. Throws Error if any is damaged, in a newer format,
// or from a newer catalog.
std::vector<pb::MapperState*> DecodeStates(std::span<const std::string_view> saved, const Catalog& catalog,
                                           google::protobuf::Arena& arena);

// Whether its conclusions were drawn as this release draws them. If not, decoding has put some in doubt.
bool HasTodaysRules(const pb::MapperState& state);

}  // namespace ripplemap
