// What share of the traffic an exporter selects. Each result is 1 in that many, or kUnknownSampling.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "formats/netflow/decode/layout.h"

namespace ripplemap::netflow {

// The selectors of one observation domain, by SamplerOf.
class Samplers {
 public:
  static constexpr size_t kMost = 256;  // any more share one entry, which keeps the sparsest of them

  struct Selector {
    uint32_t one_in = 1;
    uint32_t place = 0;  // by PlaceOf
    Micros described_at = 0;
  };

  // Returns whether a rate changed. A denser rate replaces a sparser one at once only if an ID and a place
  // show that both are of one selector. Otherwise the sparser stands until it has gone unrepeated for
  // kDescriptionLife.
  bool Set(uint64_t sampler, const Selector& selector);

  const std::map<uint64_t, Selector>& all() const { return all_; }
  uint32_t sparsest() const { return sparsest_; }

 private:
  std::map<uint64_t, Selector> all_;
  uint32_t sparsest_ = 1;
};

// Open vSwitch doesn't say that it samples, but counts each sampled packet as that many. So a factor that its
// records' counts and the steps of its bridge's total all share, for longer than chance allows, is its rate.
class CountScale {
 public:
  uint32_t Follow(const Record& record);

 private:
  uint64_t last_total_ = 0;
  uint64_t factor_ = 0;  // of the last `run_` records
  uint64_t run_ = 0;
};

uint32_t Sparser(uint32_t a, uint32_t b);

// Whether the record has any field that tells of sampling.
bool MayDeclareSampling(const Record& record);
// What the record's own fields say, if anything.
std::optional<uint32_t> DeclaredSampling(const Record& record);

// A hash of the interfaces, line card, observation point, process and domain that an options record is about.
uint32_t PlaceOf(const Record& record);
// Which selector an options record describes. Those without an ID all count as one.
uint64_t SamplerOf(const Record& record);

// For a flow. Unless it names a known sampler, any of them may have applied. If there are none, `presumed`
// did.
uint32_t SamplingOf(const Record& record, const Samplers& samplers, uint32_t presumed);

}  // namespace ripplemap::netflow
