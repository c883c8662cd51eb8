// Signs, from ordinary traffic, of whether events that keep close in time have to do with each other.
#pragma once

#include "engine/analyzer/offset.h"
#include "engine/analyzer/presence.h"

namespace ripplemap {

// Whether companions keep in step with the lead call while its gap from an earlier moment varies. The calls
// of a neighbour that is set off by that moment, and works about as long, fit another request's gap just as
// well.
class Pace {
 public:
  // That of the latest lead call with a companion, or kNever.
  Offset other_gap() const { return other_gap_; }
  // One lead call, with the chance of a companion beside it and beside where the other gap would put it.
  void Add(Offset gap, float beside, float beside_other);
  void Halve() {
    in_step_.Halve();
    sightings_ /= 2;
  }

  float sightings() const { return sightings_; }
  bool kept() const;

 private:
  Offset other_gap_ = kNever;
  float sightings_ = 0;
  NoisySum in_step_;
};

// Whether a request goes on at a steadier time after a call's end than after its start. If it doesn't wait
// for the call, and only takes about as long, it is the other way round.
class Steadiness {
 public:
  void Add(Offset duration, Offset after_end);
  void Halve() { steadier_.Halve(); }

  bool after_end() const;

 private:
  Offset duration_ = kNever;  // of the call before
  Offset after_end_ = 0;
  NoisySum steadier_;
};

// Whether calls start on the ticks of a timer, which a neighbour might share.
class Beat {
 public:
  void Add(Offset arrival, Offset start, float weight);
  // Offsets can't be compared from span to span.
  void EndSpan() { start_ = kNever; }

  bool found() const;

 private:
  Offset arrival_ = kNever;  // of the call before
  Offset start_ = kNever;
  float weights_ = 0;
  NoisySum beat_;
};

}  // namespace ripplemap
