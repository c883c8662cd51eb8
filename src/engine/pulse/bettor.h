#pragma once

#include <array>

#include "engine/stats/tally.h"

namespace ripplemap {

// Bets that a slot's value is higher when it is marked. It learns the value's usual level and the right stake
// as it goes, but only from earlier spans, and a higher value never gets a lower score.
class Bettor {
 public:
  // What is known of one slot, apart from its value.
  struct Context {
    float guide = 0;  // the usual value is taken to be linear in this
    float size = 1;   // the mark's effect and the value's variance grow in proportion to this
  };

  // The first guess of a mark's effect is `effect` over `size`, and counts as that much experience.
  Bettor(double effect, double size) : effect_(effect), marked_size_(size) {}

  // Call Bet() for each of a span's trials, and then EndSpan().
  void Bet(float value, Context context, bool marked);
  void EndSpan(uint16_t odds);

  // The value less its usual level.
  float Residual(float value, Context context) const { return value - level_ - slope_ * context.guide; }
  const Tally& tally() const { return tally_; }

  // Only between spans.
  void serialize(auto& archive) {
    archive(shams_, effect_, marked_size_, level_, slope_, stake_, toll_, tally_);
  }

 private:
  struct Shams {
    double count = 0;
    double size = 0;
    double guides = 0;
    double values = 0;
    double guide_squares = 0;
    double products = 0;
    double value_squares = 0;

    void serialize(auto& archive) {
      archive(count, size, guides, values, guide_squares, products, value_squares);
    }
  };

  void Refit();

  Shams shams_;
  double effect_;
  double marked_size_;
  float level_ = 0;
  float slope_ = 0;
  float stake_ = 0;
  float toll_ = 0;
  std::array<std::array<uint8_t, 2>, 2 * kTopLevel + 1> in_span_{};  // trials by level and coin
  Tally tally_;
};

}  // namespace ripplemap
