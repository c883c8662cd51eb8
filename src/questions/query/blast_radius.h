#pragma once

#include <optional>
#include <string>

#include "questions/query/names.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {

// Who is hit if a service, a host or a site fails. With no `wanted` type, the name is looked up in that
// order. A host may be given by its address. Lists at most `limit` services. Throws UnknownName.
pb::BlastRadius FindBlastRadius(const Graph& graph, const std::string& asked,
                                std::optional<NameType> wanted = std::nullopt, size_t limit = kNoLimit);

}  // namespace ripplemap::query
