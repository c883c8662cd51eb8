#pragma once

#include <cstdint>

#include "proto/config.pb.h"

namespace ripplemap {

// Of a collector whose config gives none.
inline constexpr uint32_t kDefaultRetentionMinutes = 1440;

inline uint32_t RetentionMinutes(const pb::CollectorConfig& collector) {
  return collector.retention_minutes() > 0 ? collector.retention_minutes() : kDefaultRetentionMinutes;
}

}  // namespace ripplemap
