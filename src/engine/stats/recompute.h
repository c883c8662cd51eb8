#pragma once

#include <cmath>
#include <cstdint>
#include <string_view>

#include "proto/evidence.pb.h"

namespace ripplemap {

inline constexpr uint32_t kTestRecordFormat = 5;

// The values of TestRecord::grounds.
inline constexpr std::string_view kUnconfirmed = "unconfirmed";
inline constexpr std::string_view kUnawaited = "unawaited";
inline constexpr std::string_view kWithdrawn = "withdrawn";
inline constexpr std::string_view kRetired = "retired";
// That of Edge::grounds.
inline constexpr std::string_view kDedicated = "dedicated";

inline constexpr double kLowestFalseRate = 1e-12;
inline constexpr double kHighestFalseRate = 0.1;

// No claim is published below this. Chance gets a tenth of the false rate, and the rest is for assumptions
// that fail.
inline double LowestThreshold(double false_rate) { return std::log(10 / false_rate); }

// What the next claim must reach, in one of `shards` that has opened and published so many of its kind.
inline double ThresholdAfter(uint64_t opened, uint64_t published, double false_rate, double shards) {
  const double tests_for_each_claim =
      static_cast<double>(opened) / (static_cast<double>(published) + 1 / shards);
  return LowestThreshold(false_rate) + std::log(std::fmax(1, tests_for_each_claim));
}

// Computes a finished test's statistic again, from its tallies alone.
// Throws Error if the record is malformed or in a newer format, if a part misses its threshold, or if a
// `depends` lacks one of its steps or guards.
double RecomputeStatistic(const pb::TestRecord& record);

}  // namespace ripplemap
