#include "engine/core/lag_histogram.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "engine/core/times.h"

namespace ripplemap {
namespace {

constexpr size_t kLanes = 4;

// Most runs of lags are short, and a loop for each would mostly pay for its end. So it copies whole blocks
// into one list, and counts that.
class LagCounter {
 public:
  LagCounter(std::array<uint32_t, kLagBins>& counts, uint32_t& ahead, bool forwards)
      : counts_(counts), ahead_(ahead), sign_(forwards ? 0 : -1) {}

  // From `at` to the first `count` of the `times`.
  void Add(Offset at, std::span<const Offset> times, size_t count) {
    for (size_t done = 0; done < count; done += kBlock) {
      if (size_ + kBlock > lags_.size()) Flush();
      std::array<Offset, kBlock> block{};
      if (done + kBlock <= times.size()) {
        std::memcpy(block.data(), &times[done], sizeof block);
      } else {
        std::ranges::copy(times.subspan(done), block.begin());
      }
      for (Offset& time : block) time -= at;
      std::memcpy(&lags_[size_], block.data(), sizeof block);
      size_ += std::min(kBlock, count - done);
    }
  }

  void Flush() {
    const size_t size = std::exchange(size_, 0);
    const Offset sign = sign_;
    for (size_t first = 0; first < size; first += kBlock) {
      for (Offset& lag : std::span(lags_).subspan(first).first<kBlock>()) {
        const Offset signed_lag = (lag ^ sign) - sign;
        const Offset negative = signed_lag >> 31;
        lag = BinOf(signed_lag & ~negative) | negative;
      }
    }
    for (const Offset bin : std::span(lags_).first(size)) ++*(bin < 0 ? &ahead_ : &counts_[bin]);
  }

 private:
  static constexpr size_t kBlock = 16;

  std::array<uint32_t, kLagBins>& counts_;
  uint32_t& ahead_;
  Offset sign_;  // all ones if the lags run backwards
  std::array<Offset, 8 * kBlock> lags_{};
  size_t size_ = 0;
};

}  // namespace

void LagHistogram::Add(std::span<const Offset> inputs, std::span<const Offset> outputs, Offset until,
                       size_t work) {
  inputs = Between(inputs, 0, until);
  outputs = Between(outputs, 0, until);
  for (const bool long_lags : {false, true}) AddRange(inputs, outputs, until, work / 2, long_lags);
}

void LagHistogram::AddRange(std::span<const Offset> inputs, std::span<const Offset> outputs, Offset until,
                            size_t work, bool long_lags) {
  const Offset shortest = long_lags ? BinStart(kFirstLongBin) : -kAhead;
  const Offset longest = BinStart(long_lags ? kLagBins : kFirstLongBin);
  Range& range = ranges_[long_lags];
  if (until <= longest) return;
  if (outputs.empty()) range.inputs += static_cast<double>(inputs.size());
  if (inputs.empty() || outputs.empty()) return;

  // Starting from the rarer side finds the most true pairs for the work.
  const bool forwards = inputs.size() <= outputs.size();
  const auto few = forwards ? Between(inputs, 0, until - longest) : Between(outputs, longest, until);
  const auto many = forwards ? outputs : inputs;
  const double many_per_us = static_cast<double>(many.size()) / until;
  constexpr double kStepsToSearch = 8;
  const double steps =
      static_cast<double>(few.size()) * (kStepsToSearch + many_per_us * (longest - shortest));
  const size_t stride = 1 + static_cast<size_t>(steps) / work;

  const Offset from = forwards ? shortest : 1 - longest;
  const Offset to = forwards ? longest : 1 - shortest;
  LagCounter counter(counts_, ahead_, forwards);
  double samples = 0;
  for (size_t i = std::min(stride, few.size()) / 2; i < few.size();) {
    std::array<Offset, 2 * kLanes> bounds;
    for (size_t lane = 0; lane < kLanes; ++lane) {
      const Offset at = few[std::min(i + lane * stride, few.size() - 1)];
      bounds[2 * lane] = at + from;
      bounds[2 * lane + 1] = at + to;
    }
    CountBeforeEach(many, bounds);
    for (size_t lane = 0; lane < kLanes && i < few.size(); ++lane, i += stride, ++samples) {
      counter.Add(few[i], many.subspan(bounds[2 * lane]), bounds[2 * lane + 1] - bounds[2 * lane]);
      pairs_ += bounds[2 * lane + 1] - bounds[2 * lane];
    }
  }
  counter.Flush();
  if (!long_lags) samples_ += static_cast<uint64_t>(samples);
  range.chance_per_us += samples * many_per_us;
  range.inputs += samples * static_cast<double>(inputs.size()) /
                  static_cast<double>(forwards ? inputs.size() : outputs.size());
}

void LagHistogram::Fade() {
  for (uint32_t& count : counts_) count -= count / 2;
  for (Range& range : ranges_) range = {range.inputs / 2, range.chance_per_us / 2};
  ahead_ /= 2;
  pairs_ /= 2;
}

// Outputs above chance tell less the wider they are spread, by the square of that width over the hold.
double LagHistogram::Promise() const {
  constexpr int kRun = kBinsPerOctave / 2;
  constexpr double kHold = 2500;
  constexpr double kByChance = 1;  // in the root of a count, this is two standard errors
  double promise = 0;
  for (int first = 0; first < kLagBins; first += kRun) {
    uint32_t count = 0;
    for (int i = 0; i < kRun; ++i) count += counts_[first + i];
    const Range& range = ranges_[first >= kFirstLongBin];
    const double end = BinStart(first + kRun);
    const double chance = range.chance_per_us * (end - BinStart(first));
    if (count <= chance + kByChance) continue;
    const double excess = count + chance - 2 * std::sqrt(count * chance) - kByChance;
    promise += std::max(excess, 0.0) * kHold * kHold / (range.inputs * (kHold * kHold + end * end / 4));
  }
  return promise;
}

double LagHistogram::OutputsPerUs() const {
  return ranges_[0].inputs > 0 ? ranges_[0].chance_per_us / ranges_[0].inputs : 0;
}

}  // namespace ripplemap
