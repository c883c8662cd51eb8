// Lags of up to a quarter of a second, in bins that widen from 32 µs to 8 ms.
#pragma once

#include <bit>
#include <cstdint>

#include "engine/span/message.h"

namespace ripplemap {

// Each octave has 16 bins, and the first is 512 µs long.
inline constexpr int kBinsPerOctave = 16;
inline constexpr int kFirstOctaveBits = 9;
inline constexpr int kLagBins = 9 * kBinsPerOctave;

constexpr Offset BinStart(int bin) {
  const int octave = 1 << (kFirstOctaveBits + bin / kBinsPerOctave);
  return octave + octave / kBinsPerOctave * (bin % kBinsPerOctave) - (1 << kFirstOctaveBits);
}
constexpr Offset BinWidth(int bin) { return BinStart(bin + 1) - BinStart(bin); }
constexpr Offset BinMiddle(int bin) { return BinStart(bin) + BinWidth(bin) / 2; }

// The bin of a lag that is at least 0, with its place inside the bin as the fraction. A float's exponent is
// the octave and its mantissa is the place in it, so its bits are this number already.
constexpr float BinPosition(Offset lag) {
  constexpr float kFirstOctave = 1 << kFirstOctaveBits;
  constexpr float kBinsPerBit = static_cast<float>(kBinsPerOctave) / (1 << 23);
  const auto bits = [](float value) { return std::bit_cast<int32_t>(value); };
  return static_cast<float>(bits(static_cast<float>(lag) + kFirstOctave) - bits(kFirstOctave)) * kBinsPerBit;
}
constexpr int BinOf(Offset lag) { return static_cast<int>(BinPosition(lag)); }

}  // namespace ripplemap
