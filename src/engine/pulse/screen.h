#pragma once

#include <cmath>
#include <vector>

#include "engine/pulse/stream_view.h"

namespace ripplemap {

// All services' trials of one span.
class PulseBoard {
 public:
  explicit PulseBoard(std::vector<PulseTrials> by_service) : trials_(std::move(by_service)) {}

  size_t services() const { return trials_.size(); }
  const PulseTrials& TrialsOf(ServiceId service) const {
    return service < trials_.size() ? trials_[service] : none_;
  }

 private:
  std::vector<PulseTrials> trials_;
  PulseTrials none_;
};

// A cheap sign that one service's pulses reach one stream. It proves nothing: a test of it bets only on later
// coins.
struct Lead {
  float score = 0;
  float variance = 0;
  float marked_weight = 0;
  float marks = 0;

  void Add(const CallStream& stream, float SlotSum::*value, const PulseTrials& trials);
  // The same for SlotSum::score, in a few steps however busy the stream is.
  void Add(const StreamView& view, const PulseTrials& trials);
  // Halves the weight of all that was added.
  void Fade() { *this = {score / 2, variance / 4, marked_weight / 2, marks / 2}; }
  // In standard errors.
  float strength() const { return score / std::sqrt(variance + 1e-6F); }

  void serialize(auto& archive) { archive(score, variance, marked_weight, marks); }

 private:
  void AddTried(double values, double squares, const PulseTrials& trials);
};

}  // namespace ripplemap
