// The file in which `init` names the keys of the nodes that it has removed or moved. A node that has one
// beside its config revokes those keys as it starts, so that an old machine can't boot back into the cluster.
#pragma once

#include <filesystem>
#include <string>

#include "plumbing/pki/revocations.h"

namespace ripplemap {

inline constexpr const char* kRemovedKeysName = "removed-keys.yaml";

std::string FormatRemovedKeys(const RevocationList& keys);
// Empty if the folder has no such file. Throws Error if it is damaged, or of a later release.
RevocationList ReadRemovedKeys(const std::filesystem::path& folder);

}  // namespace ripplemap
