// Counts of events by their lag after an anchor, from which lag laws are learned.
#pragma once

#include <array>
#include <cstdint>

#include "engine/analyzer/timeline.h"

namespace ripplemap {

// The hold that lag laws are judged for. Each trial is scored with its own.
inline constexpr Offset kNominalHold = 4000;

// Bins are 40 us wide at first, and then grow by about a quarter each.
inline constexpr std::array<Offset, 39> kLagEdges = {
    0,     40,    80,    120,   160,   200,   250,   310,    390,    490,    610,    770,    1000,
    1250,  1580,  2000,  2480,  3000,  3700,  4600,  5700,   7000,   8960,   11264,  14080,  17664,
    22016, 27648, 34560, 43264, 54016, 67584, 84480, 105472, 131840, 164864, 206080, 257536, 321792};
inline constexpr int kLagBins = kLagEdges.size() - 1;
// Lags in the near bins are counted for every anchor, and the others only for some.
inline constexpr int kNearBins = 21;
inline constexpr Offset kNearLag = kLagEdges[kNearBins];
inline constexpr Offset kFarLag = kLagEdges[kLagBins];

inline float LagBinWidth(int bin) { return static_cast<float>(kLagEdges[bin + 1] - kLagEdges[bin]); }

// `lag` must be from 0 up to kFarLag.
inline int LagBin(Offset lag) {
  constexpr Offset kNearStep = 10;
  constexpr Offset kFarStep = 256;
  constexpr auto kTable = []<Offset Step, Offset Until>() {
    std::array<uint8_t, Until / Step> bins{};
    for (size_t i = 0, bin = 0; i < bins.size(); ++i) {
      while (static_cast<Offset>(i + 1) * Step > kLagEdges[bin + 1]) ++bin;
      bins[i] = static_cast<uint8_t>(bin);
    }
    return bins;
  };
  static constexpr auto kNear = kTable.operator()<kNearStep, kNearLag>();
  static constexpr auto kFar = kTable.operator()<kFarStep, kFarLag>();
  return lag < kNearLag ? kNear[lag / kNearStep] : kFar[lag / kFarStep];
}

// Used twice over: for events seen, and for the microseconds watched.
struct LagHistogram {
  std::array<float, kLagBins> bins{};
  // Background, just before the anchor and over a longer time before it.
  float near_flank = 0;
  float far_flank = 0;

  void Scale(float factor) {
    for (float& bin : bins) bin *= factor;
    near_flank *= factor;
    far_flank *= factor;
  }
};

}  // namespace ripplemap
