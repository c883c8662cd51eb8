#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/span/host_span.h"
#include "proto/evidence.pb.h"

namespace ripplemap {

// Scores are rounded to levels from -kTopLevel to kTopLevel. Level 0 is a score of 0, the top level is
// kTopScore, and each level's score is sqrt(2) times that of the one below.
inline constexpr int kTopLevel = 20;
inline constexpr double kTopScore = 8;
int LevelOf(double score);
double ScoreOf(int level);
// As in Tally::Entry.
uint32_t CellOf(const Coin& coin, int level);

// Trials counted by odds, coin and score level. Every statistic is a function of one tally, and tallies
// add, so evidence from any hosts and spans can be pooled in any order.
class Tally {
 public:
  struct Entry {
    uint32_t cell = 0;  // odds << 8 | (level + kTopLevel) << 1 | marked
    uint64_t count = 0;

    double odds() const { return (cell >> 8) / 65536.0; }
    int level() const { return static_cast<int>((cell & 0xff) >> 1) - kTopLevel; }
    bool marked() const { return (cell & 1) != 0; }
  };

  Tally() = default;
  // Throws Error if `stored` is malformed.
  explicit Tally(const pb::Tally& stored) { Add(stored); }

  // Throws Error if `stored` is malformed.
  static void Check(const pb::Tally& stored);

  void Add(const Coin& coin, int level, uint64_t count = 1);
  void Add(const Tally& other);
  // Throws Error if `stored` is malformed.
  void Add(const pb::Tally& stored);
  void Store(pb::Tally& out) const;

  std::span<const Entry> entries() const { return entries_; }
  bool empty() const { return entries_.empty(); }

 private:
  void AddCell(uint32_t cell, uint64_t count);

  std::vector<Entry> entries_;  // by rising cell
};

}  // namespace ripplemap
