#include "mesh/sim/traffic/pacer.h"

#include <algorithm>

namespace ripplemesh::sim {
namespace {

// Several of the kernel's time slices, so that a probe feels the competition for cores.
constexpr std::chrono::milliseconds kProbePeriod(25);
// Probes cost time and cool the caches, so they grow rarer while all threads pay.
constexpr std::chrono::milliseconds kShortestSettledPeriod(250);
constexpr std::chrono::milliseconds kLongestSettledPeriod(2000);

}  // namespace

Pacer::Pacer(uint32_t parts, uint32_t most_threads) : settled_period_(kShortestSettledPeriod) {
  // One more thread is of use only if it lowers the most parts that any thread has.
  const auto parts_each = [&](uint32_t threads) { return (parts + threads - 1) / threads; };
  choices_.push_back(1);
  for (uint32_t threads = 2; threads <= std::min(parts, most_threads); ++threads) {
    if (parts_each(threads) < parts_each(threads - 1)) choices_.push_back(threads);
  }
  settled_ = probe_ = choices_.size() - 1;
}

void Pacer::Count(std::chrono::nanoseconds run) {
  elapsed_ += run;
  ++runs_;
  if (choices_.size() == 1 || elapsed_ < (probing_ ? kProbePeriod : settled_period_)) return;
  EndPeriod(std::chrono::duration<double>(elapsed_).count() / static_cast<double>(runs_));
  elapsed_ = {};
  runs_ = 0;
}

void Pacer::EndPeriod(double seconds_per_run) {
  if (!probing_) {
    settled_seconds_per_run_ = seconds_per_run;
    // All choices take turns: on a crowded machine the neighbours of a bad one are often just as bad.
    probe_ = (probe_ + 1) % choices_.size();
    if (probe_ == settled_) probe_ = (probe_ + 1) % choices_.size();
    probing_ = true;
    return;
  }
  const bool won = seconds_per_run < settled_seconds_per_run_;
  if (won) settled_ = probe_;
  const bool calm = !won && settled_ == choices_.size() - 1;
  settled_period_ = calm ? std::min(2 * settled_period_, kLongestSettledPeriod) : kShortestSettledPeriod;
  probing_ = false;
}

}  // namespace ripplemesh::sim
