#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "engine/span/message.h"
#include "formats/records/column.h"

namespace ripplemap {

// Gives coins small numbers, so that a sham costs a bit or two: 0 for no trial, or else 1 + 2 × a place in a
// list of (odds, hold) + the outcome. `held_us` is no part of the number.
class CoinCodes {
 public:
  CoinCodes() = default;
  // Reads a list of at most `limit` entries.
  CoinCodes(ColumnReader& in, size_t limit) : rules_(in.Get(in.GetCount(limit))) {}

  uint32_t Encode(const Coin& coin) {
    if (!coin.flipped()) return 0;
    const uint32_t rule = uint32_t{coin.odds} << 16 | coin.hold_us;
    const auto [entry, added] = places_.try_emplace(rule, rules_.size());
    if (added) rules_.push_back(rule);
    return 1 + 2 * entry->second + coin.marked;
  }

  // Throws Error if the list has no such coin.
  Coin Decode(uint64_t code) const {
    if (code == 0) return {};
    if ((code - 1) / 2 >= rules_.size()) throw Error("a batch refers to an entry that it doesn't have");
    const uint64_t rule = rules_[(code - 1) / 2];
    const Coin coin = {.odds = static_cast<uint16_t>(rule >> 16),
                       .hold_us = static_cast<uint16_t>(rule),
                       .marked = code % 2 == 0};
    if (!coin.flipped()) throw Error("a batch has a trial with no odds");
    return coin;
  }

  void Put(ColumnWriter& out) const {
    out.Put({rules_.size()});
    out.Put(rules_);
  }

 private:
  Column rules_;
  absl::flat_hash_map<uint32_t, uint32_t> places_;
};

}  // namespace ripplemap
