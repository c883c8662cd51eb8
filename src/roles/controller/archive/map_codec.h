// The bytes in which 0.2.0 stored a map, before compression.
#pragma once

#include <string_view>

#include "proto/map.pb.h"

namespace ripplemap::controller {

// Format 1 is a plain Map, and format 2 a MapParts. Throws Error if the bytes are damaged.
pb::Map DecodeMap(std::string_view bytes);

}  // namespace ripplemap::controller
