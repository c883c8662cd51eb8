// A blob is packed data that is named after its own hash, so it can be neither replaced nor damaged unseen.
#pragma once

#include <string>
#include <string_view>

#include "proto/archive.pb.h"

namespace ripplemap::controller {

inline constexpr std::string_view kCatalogBlob = "catalog";
inline constexpr std::string_view kMapBlob = "map";
inline constexpr std::string_view kReleaseBlob = "release";
inline constexpr std::string_view kStateBlob = "state";
inline constexpr std::string_view kTestsBlob = "tests";

// Packs `plain`, against `base` if given. Throws Error if a controller could not fetch or unpack it.
pb::Blob MakeBlob(std::string_view kind, std::string_view plain, std::string_view base = {});

// Whether it has the form of an ID, and so is safe to use as a path.
bool IsBlobId(std::string_view id);
bool IsIntact(const pb::Blob& blob);

}  // namespace ripplemap::controller
