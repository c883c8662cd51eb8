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

  // Returns whether anything changed.
  bool Set(uint64_t sampler, uint32_t one_in);

  const std::map<uint64_t, uint32_t>& all() const { return all_; }
  uint32_t sparsest() const { return sparsest_; }

 private:
  std::map<uint64_t, uint32_t> all_;
  uint32_t sparsest_ = 1;
};

// What the record's own fields say, if anything.
std::optional<uint32_t> DeclaredSampling(const Record& record);

// Which selector an options record describes. Those without an ID are told apart by place and by kind,
// so that one which takes everything can't hide another.
uint64_t SamplerOf(const Record& record);

// For a flow. Unless it names a known sampler, any of them may have applied.
uint32_t SamplingOf(const Record& record, const Samplers& samplers);

}  // namespace ripplemap::netflow
