#include "formats/netflow/decode/sampling.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace ripplemap::netflow {
namespace {
using enum Slot;

// IANA's selector algorithms from this one on select by a hash (6 to 8) or by a flow's state (9).
constexpr uint64_t kFirstHashAlgorithm = 6;
constexpr int kIdBits = 31;  // left to the IDs that exporters give
constexpr uint64_t kExcessSamplers = std::numeric_limits<uint64_t>::max();
constexpr uint32_t kPlaceMixer = 0x9e3779b1;

uint32_t OneIn(double packets, double taken) {
  if (!(taken > 0)) return 1;
  return static_cast<uint32_t>(
      std::clamp<double>(std::ceil(packets / taken - 1e-6), 1, std::numeric_limits<int32_t>::max()));
}

uint32_t Sparser(uint32_t a, uint32_t b) {
  return a == kUnknownSampling || b == kUnknownSampling ? kUnknownSampling : std::max(a, b);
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
  return std::max(record.Number(kPacketAlgorithm), record.Number(kFlowAlgorithm)) >= kFirstHashAlgorithm ||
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

bool Samplers::Set(uint64_t sampler, uint32_t one_in) {
  if (all_.size() - all_.count(kExcessSamplers) >= kMost && !all_.contains(sampler))
    sampler = kExcessSamplers;
  const auto [entry, is_new] = all_.emplace(sampler, one_in);
  if (sampler == kExcessSamplers) one_in = Sparser(entry->second, one_in);
  if (std::exchange(entry->second, one_in) == one_in && !is_new) return false;
  sparsest_ = 1;
  for (const auto& known : all_) sparsest_ = Sparser(sparsest_, known.second);
  return true;
}

std::optional<uint32_t> DeclaredSampling(const Record& record) {
  const std::optional<uint32_t> counted = ByCountOrChance(record);
  if (!record.Has(kPacketAlgorithm, kFlowAlgorithm, kHashMax, kSelectedMax) || !SelectsByContent(record))
    return counted;
  return Sparser(counted.value_or(1), ByHashRange(record));
}

uint64_t SamplerOf(const Record& record) {
  if (record.Has(kSampler)) return record.Number(kSampler);
  // Not by the whole scope: a process's ID is new at each start, so its old rate would never be replaced.
  uint32_t place = 0;
  for (const Slot slot : {kLineCard, kObservationPoint, kEgress, kIngress})
    place = place * kPlaceMixer + record.Number(slot);
  const uint64_t kind = (uint64_t{place} << 1) + (SelectsByContent(record) ? 1 : 0);
  return kind << kIdBits;
}

uint32_t SamplingOf(const Record& record, const Samplers& samplers) {
  const std::optional<uint32_t> own = DeclaredSampling(record);
  const auto& known = samplers.all();
  // A record that was made from every packet may still have passed a selection of flows.
  if (own && (*own != 1 || known.empty())) return *own;
  const uint64_t id = record.Number(kSampler);
  if (known.empty()) return id == 0 ? 1 : kUnknownSampling;
  const auto named = record.Has(kSampler) ? known.find(id) : known.end();
  return named == known.end() ? samplers.sparsest() : named->second;
}

}  // namespace ripplemap::netflow
