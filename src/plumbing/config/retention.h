#pragma once

#include <cstdint>

#include "proto/config.pb.h"

namespace ripplemap {

// Of a collector whose config gives none.
inline constexpr uint32_t kDefaultRetentionMinutes = 1440;
inline constexpr uint32_t kDefaultMessageRetentionMinutes = 15;  // longer than a detector's tests look back

inline uint32_t RetentionMinutes(const pb::CollectorConfig& collector) {
  return collector.retention_minutes() > 0 ? collector.retention_minutes() : kDefaultRetentionMinutes;
}

inline uint32_t MessageRetentionMinutes(const pb::CollectorConfig& collector) {
  return collector.message_retention_minutes() > 0 ? collector.message_retention_minutes()
                                                   : kDefaultMessageRetentionMinutes;
}

}  // namespace ripplemap
