#pragma once

#include <array>

#include "engine/pulse/screen.h"
#include "proto/evidence.pb.h"

namespace ripplemap {

// A picture of one stream in another service's marked and unmarked slots, for people. No test reads it.
class SlotTimes {
 public:
  void Add(const CallStream& stream, const PulseTrials& trials);

  // How far the two differ, in standard errors.
  float clarity() const { return lead_.strength(); }
  pb::TestRecord::SlotTimes Stored() const;

  void serialize(auto& archive) { archive(marked_, unmarked_, lead_); }

 private:
  static constexpr int kBins = 27;

  std::array<uint32_t, kBins> marked_{};
  std::array<uint32_t, kBins> unmarked_{};
  Lead lead_;
};

}  // namespace ripplemap
