#pragma once

#include <boost/random/exponential_distribution.hpp>
#include <boost/random/normal_distribution.hpp>
#include <cstdint>
#include <limits>

namespace ripplemesh {

// A SplitMix64 stream. Its state is one word, so that every request can carry a stream of its own, and
// what a request draws does not depend on the order in which requests are simulated.
class Random {
 public:
  using result_type = uint64_t;
  // What a stream that comes straight from the seed is for.
  enum class Purpose : uint64_t { kSignal, kClient, kTicks, kInjector, kTimers = 5 };

  Random() = default;
  explicit Random(uint64_t state) : state_(state) {}
  Random(uint64_t seed, Purpose purpose, uint64_t index)
      : state_(Mix(Mix(Mix(seed) + static_cast<uint64_t>(purpose)) + index)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return Mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t state() const { return state_; }

  Random Fork() { return Random((*this)()); }
  // In [0, bound), for a bound under 2^32.
  uint32_t Below(uint64_t bound) { return static_cast<uint32_t>((((*this)() >> 32) * bound) >> 32); }
  // In [0, 1).
  double Uniform() { return static_cast<double>(static_cast<int64_t>((*this)() >> 11)) * 0x1p-53; }
  double Normal() { return boost::random::normal_distribution<double>()(*this); }
  double Exponential() { return boost::random::exponential_distribution<double>()(*this); }

 private:
  static constexpr uint64_t Mix(uint64_t word) {
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    return word ^ (word >> 31);
  }

  uint64_t state_ = 0;
};

}  // namespace ripplemesh
