#pragma once

#include <string_view>
#include <vector>

#include "plumbing/base/error.h"
#include "proto/leader.pb.h"

namespace ripplemap {

inline void AddPiece(std::string_view piece, pb::Pieces& pieces) {
  pieces.mutable_data()->append(piece);
  pieces.add_sizes(piece.size());
}

inline bool IsWellFormed(const pb::Pieces& pieces) {
  size_t sum = 0;
  for (const uint32_t size : pieces.sizes()) sum += size;
  return sum == pieces.data().size();
}

// Views into `pieces`. Throws Error unless it is well formed.
inline std::vector<std::string_view> Split(const pb::Pieces& pieces) {
  if (!IsWellFormed(pieces)) throw Error("the sizes of some messages don't add up");
  std::vector<std::string_view> views;
  views.reserve(pieces.sizes_size());
  std::string_view rest = pieces.data();
  for (const uint32_t size : pieces.sizes()) {
    views.push_back(rest.substr(0, size));
    rest.remove_prefix(size);
  }
  return views;
}

}  // namespace ripplemap
