#pragma once

#include <cstdint>

#include "proto/evidence.pb.h"

namespace ripplemap {

inline constexpr uint32_t kTestRecordFormat = 2;

// Computes a finished test's statistic again, from its tallies alone.
// Throws Error if the record is malformed or in a newer format, or if a part misses its threshold.
double RecomputeStatistic(const pb::TestRecord& record);

}  // namespace ripplemap
