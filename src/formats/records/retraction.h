#pragma once

#include <cstdint>

namespace ripplemap {

// A seal is final, but an exporter's span can turn out to have lacked records. An empty, incomplete piece
// with this boot then says that none of the span's exported pieces is complete.
inline constexpr uint64_t kRetractionBoot = UINT64_MAX;

}  // namespace ripplemap
