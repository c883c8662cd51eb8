#pragma once

#include "engine/stats/tally.h"

namespace ripplemap {

// Whether holding a reply moves what a link says follows it. Requests are traced through a link only as
// far as this allows, and it is no part of any proof.
class Trust {
 public:
  // Counts a marked trial, whose score is above 0 if it moved.
  void Add(const Coin& coin, float score);

  bool trusted() const { return trusted_; }
  // A lower bar, for where a mistake would soon show.
  bool promising() const { return promising_; }
  bool refuted() const { return refuted_; }

 private:
  Tally marks_;
  uint32_t refutations_ = 0;
  bool promising_ = false;
  bool trusted_ = false;
  bool refuted_ = false;
};

}  // namespace ripplemap
