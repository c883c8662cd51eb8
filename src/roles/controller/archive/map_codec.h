// The bytes in which a map is stored, before compression. Two versions' bytes differ little.
#pragma once

#include <string>
#include <string_view>

#include "proto/map.pb.h"

namespace ripplemap::controller {

std::string EncodeMap(pb::Map map);
// Also reads format 1, which is a plain Map. Throws Error if the bytes are damaged.
pb::Map DecodeMap(std::string_view bytes);

}  // namespace ripplemap::controller
