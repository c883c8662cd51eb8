#pragma once

#include <array>
#include <cmath>

#include "engine/pulse/slots.h"
#include "proto/evidence.pb.h"

namespace ripplemap {

// A picture of one stream in another service's marked and unmarked slots, for people. No test reads it.
class SlotTimes {
 public:
  void Add(const CallStream& stream, const PulseTrials& trials);

  // How far the two differ, in standard errors.
  float clarity() const { return score_ / std::sqrt(variance_ + 1e-6F); }
  pb::TestRecord::SlotTimes Stored() const;

  void serialize(auto& archive) { archive(marked_, unmarked_, score_, variance_); }

 private:
  static constexpr int kBins = 27;

  std::array<uint32_t, kBins> marked_{};
  std::array<uint32_t, kBins> unmarked_{};
  float score_ = 0;  // of the marks, over what chance would give them
  float variance_ = 0;
};

}  // namespace ripplemap
