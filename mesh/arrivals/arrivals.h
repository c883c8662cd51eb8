#pragma once

#include <cstdint>
#include <optional>

#include "mesh/arrivals/random.h"
#include "mesh/model/mesh.h"

namespace ripplemesh {

// A signal as a staircase. Two with one seed take the same steps.
class SignalTrack {
 public:
  struct Stair {
    double gain = 1;
    double until_s = 0;
  };

  SignalTrack(std::optional<Signal> signal, uint64_t seed);

  // The stair that `time_s` is on. Times must not go back.
  Stair At(double time_s);

 private:
  Stair Next();

  std::optional<Signal> signal_;
  Random random_;
  Stair stair_;
  bool on_ = true;
};

// How many loops one of `shares` equal parts of a client runs: the users that are dealt to it in turn, or
// one that follows its Arrivals, or none if it has no traffic.
uint32_t LoopsOf(const Client& client, uint32_t share, uint32_t shares);

// When one of `shares` equal parts of a Poisson or periodic client runs its steps. The parts of a
// periodic client take turns.
class Arrivals {
 public:
  Arrivals(const Client& client, uint32_t share, uint32_t shares, SignalTrack signal, uint64_t seed);

  // Seconds from the start of the traffic.
  double Next();

 private:
  SignalTrack signal_;
  Random random_;
  bool periodic_;
  double rate_;
  double time_s_;
  double periods_to_wait_;
};

}  // namespace ripplemesh
