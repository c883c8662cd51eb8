#include "formats/netflow/decode/sampling.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

namespace ripplemap::netflow {
namespace {
using enum Slot;

// IANA's selector algorithms from this one on select by a property (5), a hash (6 to 8) or a flow's state
// (9).
constexpr uint64_t kFirstContentAlgorithm = 5;
constexpr uint64_t kExcessSamplers = std::numeric_limits<uint64_t>::max();
constexpr uint64_t kUnnamedSamplers = kExcessSamplers - 1;
constexpr uint32_t kPlaceMixer = 0x9e3779b1;

uint32_t OneIn(double packets, double taken) {
  if (!(taken > 0)) return 1;
  return static_cast<uint32_t>(
      std::clamp<double>(std::ceil(packets / taken - 1e-6), 1, std::numeric_limits<int32_t>::max()));
}

std::optional<uint32_t> ByCountOrChance(const Record& record) {
  if (!record.Has(kSamplingInterval, kTaken, kPopulation, kProbability)) return std::nullopt;
  const auto number = [&](Slot slot) { return static_cast<double>(record.Number(slot)); };
  if (record.Has(kSamplingInterval)) return OneIn(number(kSamplingInterval), 1);
  if (record.Has(kTaken)) {
    if (!record.Has(kSkipped)) return OneIn(number(kTaken), 1);
    return OneIn(number(kTaken) + number(kSkipped), number(kTaken));
  }
  if (record.Has(kPopulation)) return OneIn(number(kPopulation), number(kSampleSize));
  return OneIn(1, record.Real(kProbability));
}

// One template may describe selectors of several kinds, with zeros in the fields that don't apply.
bool SelectsByContent(const Record& record) {
  return std::max(record.Number(kPacketAlgorithm), record.Number(kFlowAlgorithm)) >= kFirstContentAlgorithm ||
         record.Number(kHashMax) != 0 || record.Number(kSelectedMax) != 0;
}

// Of several selected ranges only the last is read, which can only understate the share.
uint32_t ByHashRange(const Record& record) {
  const uint64_t min = record.Number(kHashMin);
  const uint64_t max = record.Number(kHashMax);
  const uint64_t first = std::max(min, record.Number(kSelectedMin));
  const uint64_t last = std::min(max, record.Number(kSelectedMax));
  if (max <= min || last < first || !record.Has(kSelectedMax)) return kUnknownSampling;
  if (first == min && last == max) return 1;
  return std::max(2U, OneIn(static_cast<double>(max - min) + 1, static_cast<double>(last - first) + 1));
}

}  // namespace

uint32_t Sparser(uint32_t a, uint32_t b) {
  return a == kUnknownSampling || b == kUnknownSampling ? kUnknownSampling : std::max(a, b);
}

bool Samplers::Set(uint64_t sampler, const Selector& selector) {
  if (all_.size() - all_.count(kExcessSamplers) >= kMost && !all_.contains(sampler))
    sampler = kExcessSamplers;
  const auto [entry, is_new] = all_.emplace(sampler, selector);
  Selector& known = entry->second;
  if (known.described_at == 0) known.described_at = selector.described_at;  // it was read from disk
  const bool replaces = (sampler < kUnnamedSamplers && known.place == selector.place) ||
                        selector.described_at - known.described_at > kDescriptionLife;
  if (!replaces && Sparser(known.one_in, selector.one_in) != selector.one_in) return false;
  if (std::exchange(known, selector).one_in == selector.one_in && !is_new) return false;
  sparsest_ = 1;
  for (const auto& [id, other] : all_) sparsest_ = Sparser(sparsest_, other.one_in);
  return true;
}

uint32_t CountScale::Follow(const Record& record) {
  constexpr uint64_t kBitsOfEvidence = 32;  // 32 records for 1 in 2, and 6 for 1 in 64
  const uint64_t total = record.Number(kTotalPackets);
  const uint64_t last = std::exchange(last_total_, total);
  const uint64_t step = std::max(total, last) - std::min(total, last);
  factor_ = std::gcd(std::gcd(factor_, step), std::gcd(record.Number(kPackets), record.Number(kOctets)));
  if (factor_ <= 1) factor_ = run_ = 0;
  if (factor_ == 0 || ++run_ * (std::bit_width(factor_) - 1) < kBitsOfEvidence) return 1;
  return OneIn(static_cast<double>(factor_), 1);
}

bool MayDeclareSampling(const Record& record) {
  return record.Has(kSamplingInterval, kTaken, kPopulation, kProbability, kPacketAlgorithm, kFlowAlgorithm,
                    kHashMax, kSelectedMax);
}

std::optional<uint32_t> DeclaredSampling(const Record& record) {
  if (record.Has(kChainedSelectors)) return kUnknownSampling;
  const std::optional<uint32_t> counted = ByCountOrChance(record);
  if (!record.Has(kPacketAlgorithm, kFlowAlgorithm, kHashMax, kSelectedMax) || !SelectsByContent(record))
    return counted;
  return Sparser(counted.value_or(1), ByHashRange(record));
}

uint32_t PlaceOf(const Record& record) {
  uint32_t place = 0;
  for (const Slot slot : {kDomain, kProcess, kLineCard, kObservationPoint, kEgress, kIngress})
    place = place * kPlaceMixer + record.Number(slot);
  return place;
}

uint64_t SamplerOf(const Record& record) {
  return record.Has(kSampler) ? record.Number(kSampler) : kUnnamedSamplers;
}

uint32_t SamplingOf(const Record& record, const Samplers& samplers, uint32_t presumed) {
  const std::optional<uint32_t> own = DeclaredSampling(record);
  const auto& known = samplers.all();
  // A record that was made from every packet may still have passed a selection of flows.
  if (own && *own != 1) return *own;
  const uint64_t id = record.Number(kSampler);
  if (known.empty()) return own || id == 0 ? presumed : kUnknownSampling;
  const auto named = record.Has(kSampler) ? known.find(id) : known.end();
  return named == known.end() ? samplers.sparsest() : named->second.one_in;
}

}  // namespace ripplemap::netflow
