#pragma once

#include <cmath>
#include <cstdint>

namespace ripplemap {

// In standard errors. Each verdict is harder to gain than to keep.
inline constexpr float kSignificant = 4;
inline constexpr float kStillSignificant = 3;
inline constexpr float kCertain = 16;  // beyond this, older evidence is forgotten

// A sum of noisy terms.
struct NoisySum {
  float sum = 0;
  float squares = 0;

  void Add(float term) {
    sum += term;
    squares += term * term;
  }
  void Halve() {
    sum /= 2;
    squares /= 2;
  }
  float error() const { return std::sqrt(squares); }
  bool Above(float errors) const { return sum > errors * error(); }
  // `before` is the previous verdict.
  bool Significant(bool before) const { return Above(before ? kStillSignificant : kSignificant); }
};

// Whether a link's calls are more than chance, and whether they still come. Its mass is the calls found
// where the link expects them, less those found in the same way at a time when it expects none.
class Presence {
 public:
  void AddAnchors(float weight) {
    anchors_ += weight;
    recent_.anchors += weight;
  }
  void AddMass(float mass) {
    mass_.Add(mass);
    recent_.mass += mass;
  }
  // Judges again, once a span. Returns whether half of what came before has been forgotten.
  bool Review();

  bool genuine() const { return genuine_; }
  // The calls have stopped.
  bool vanished() const { return vanished_; }
  float anchors() const { return anchors_; }
  const NoisySum& mass() const { return mass_; }
  float relative_error() const { return mass_.sum > mass_.error() ? mass_.error() / mass_.sum : 1; }
  float mass_per_anchor() const { return anchors_ > 0 ? std::fmax(mass_.sum / anchors_, 0.0F) : 0; }

 private:
  void CheckStillThere();

  float anchors_ = 0;
  NoisySum mass_;
  struct {
    uint32_t spans = 0;
    float anchors = 0;
    float mass = 0;
  } recent_;
  bool genuine_ = false;
  bool vanished_ = false;
};

}  // namespace ripplemap
