// The files in which a version is stored.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "proto/controller.pb.h"
#include "proto/map.pb.h"

namespace ripplemap {

inline constexpr uint32_t kLayerFormat = 1;

// Returns the packed content of the file with that ID.
using FileReader = std::function<std::string(const std::string& id)>;

// Throws Error if it is damaged or in a newer format.
pb::MapLayer UnpackLayer(std::string_view packed);

std::vector<std::string> FilesOf(const pb::StoredMap& stored);

}  // namespace ripplemap
