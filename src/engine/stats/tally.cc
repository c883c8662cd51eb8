#include "engine/stats/tally.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "plumbing/base/error.h"

namespace ripplemap {

int LevelOf(double score) {
  // The exponent of this is the base-2 logarithm of the square, rounded to the nearest.
  const double square = score * score * (std::numbers::sqrt2 / (kTopScore * kTopScore));
  const int exponent = static_cast<int>(std::bit_cast<uint64_t>(square) >> 52 & 0x7ff) - 1023;
  const int magnitude = std::clamp(kTopLevel + exponent, 0, kTopLevel);
  return score < 0 ? -magnitude : magnitude;
}

double ScoreOf(int level) {
  if (level == 0) return 0;
  return std::copysign(kTopScore * std::exp2((std::abs(level) - kTopLevel) / 2.0), level);
}

uint32_t CellOf(const Coin& coin, int level) {
  return uint32_t{coin.odds} << 8 | static_cast<uint32_t>(level + kTopLevel) << 1 | (coin.marked ? 1 : 0);
}

void Tally::Add(const Coin& coin, int level, uint64_t count) { AddCell(CellOf(coin, level), count); }

void Tally::Add(const Tally& other) {
  for (const Entry& entry : other.entries_) AddCell(entry.cell, entry.count);
}

void Tally::Check(const pb::Tally& stored) {
  if (stored.cells_size() != stored.counts_size()) {
    throw Error("a tally has {} cells but {} counts", stored.cells_size(), stored.counts_size());
  }
  for (const uint32_t cell : stored.cells()) {
    const Entry entry{cell};
    if (entry.level() > kTopLevel || entry.odds() >= 1) throw Error("a tally has no cell {}", cell);
  }
}

void Tally::Add(const pb::Tally& stored) {
  Check(stored);
  for (int i = 0; i < stored.cells_size(); ++i) AddCell(stored.cells(i), stored.counts(i));
}

void Tally::Store(pb::Tally& out) const {
  for (const Entry& entry : entries_) {
    out.add_cells(entry.cell);
    out.add_counts(entry.count);
  }
}

void Tally::AddCell(uint32_t cell, uint64_t count) {
  auto place = std::ranges::lower_bound(entries_, cell, {}, &Entry::cell);
  if (place == entries_.end() || place->cell != cell) place = entries_.insert(place, {cell, 0});
  place->count += count;
}

}  // namespace ripplemap
