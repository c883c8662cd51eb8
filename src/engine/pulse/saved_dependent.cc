// A Dependent as bytes. They can be computed again by testing anew, so no release reads another's.
#include <absl/container/fixed_array.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <bit>
#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/memory.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <sstream>

#include "engine/pulse/dependent.h"
#include "plumbing/base/error.h"

namespace cereal {

template <typename Archive, std::derived_from<google::protobuf::Message> Proto>
void serialize(Archive& archive, Proto& proto) {
  std::string bytes = proto.SerializeAsString();
  archive(bytes);
  if (Archive::is_loading::value && !proto.ParseFromString(bytes))
    throw ripplemap::Error("a part is malformed");
}

}  // namespace cereal

namespace ripplemap {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// It rises with each change of what is saved, or of what that means.
constexpr uint32_t kLayout = 20;
constexpr float kFaintestSaved = 1;  // strength of a lead

// For sums that are numbers and nothing else. Many have yet to get any.
template <typename Sums>
void AsBytes(auto& archive, Sums& sums) {
  using Bytes = std::array<char, sizeof sums>;
  bool any = std::bit_cast<Bytes>(sums) != Bytes{};
  archive(any);
  if (any) archive(cereal::binary_data(&sums, sizeof sums));
}

}  // namespace

void save(auto& archive, const Tally& tally) {
  constexpr size_t kLongestEntry = 15;
  absl::FixedArray<uint8_t, 4096> bytes(kLongestEntry * tally.entries().size());
  uint8_t* end = bytes.data();
  uint32_t last = 0;
  for (const auto& [cell, count] : tally.entries()) {
    end = CodedOutputStream::WriteVarint32ToArray(cell - std::exchange(last, cell), end);
    end = CodedOutputStream::WriteVarint64ToArray(count, end);
  }
  const uint32_t size = end - bytes.data();
  archive(size, cereal::binary_data(bytes.data(), size));
}

void load(auto& archive, Tally& tally) {
  uint32_t size = 0;
  archive(size);
  std::vector<uint8_t> bytes(size);
  archive(cereal::binary_data(bytes.data(), size));
  CodedInputStream in(bytes.data(), static_cast<int>(size));
  Tally::Entry entry;
  for (uint32_t step = 0; in.ReadVarint32(&step) && in.ReadVarint64(&entry.count);) {
    entry.cell += step;
    tally.Add({.odds = static_cast<uint16_t>(entry.cell >> 8), .marked = entry.marked()}, entry.level(),
              entry.count);
  }
}

void serialize(auto& archive, EffectSums& sums) { AsBytes(archive, sums); }
void serialize(auto& archive, StreamTotals& totals) { AsBytes(archive, totals); }
void serialize(auto& archive, StreamPast& past) { AsBytes(archive, past); }
void serialize(auto& archive, GainCeiling& ceiling) { AsBytes(archive, ceiling); }

std::string Dependent::Save() const {
  std::ostringstream bytes;
  cereal::BinaryOutputArchive archive(bytes);
  archive(kLayout, streams_, steps_, faded_);
  const auto has_lead = [](const auto& route) { return route.second.lead.strength() >= kFaintestSaved; };
  for (const auto& [service, pair] : pairs_) {
    if (pair.study || pair.bound.high() || std::ranges::any_of(pair.routes, has_lead)) archive(service, pair);
  }
  archive(kNoService);
  return std::move(bytes).str();
}

bool Dependent::Load(std::string_view bytes) try {
  std::istringstream in{std::string(bytes)};
  cereal::BinaryInputArchive archive(in);
  uint32_t layout = 0;
  archive(layout);
  if (layout != kLayout) return false;
  Dependent loaded(id_);
  ServiceId service = kNoService;
  archive(loaded.streams_, loaded.steps_, loaded.faded_, service);
  for (; service != kNoService; archive(service)) archive(loaded.pairs_[service]);
  *this = std::move(loaded);
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace ripplemap
