// A Dependent as bytes. They can be computed again by testing anew, so no release reads another's.
#include <bit>
#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/memory.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/vector.hpp>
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

template <typename Archive>
void serialize(Archive& archive, boost::container::flat_set<ripplemap::ServiceId>& set) {
  std::vector<ripplemap::ServiceId> list(set.begin(), set.end());
  archive(list);
  if (Archive::is_loading::value) set.insert(list.begin(), list.end());
}

}  // namespace cereal

namespace ripplemap {
namespace {

// It rises with each change of what is saved, or of what that means.
constexpr uint32_t kLayout = 22;

template <typename Proto, typename Archive, typename Sums>
void AsProto(Archive& archive, Sums& sums) {
  Proto proto;
  sums.Store(proto);
  archive(proto);
  if (Archive::is_loading::value) sums = Sums(proto);
}

template <typename Archive, typename Sums>
void AsFloats(Archive& archive, Sums& sums) {
  auto floats = std::bit_cast<FloatsOf<Sums>>(sums);
  archive(floats);
  if (Archive::is_loading::value) sums = std::bit_cast<Sums>(floats);
}

}  // namespace

void serialize(auto& archive, Tally& tally) { AsProto<pb::Tally>(archive, tally); }
void serialize(auto& archive, EffectSums& sums) { AsProto<pb::Effect>(archive, sums); }
void serialize(auto& archive, StreamTotals& totals) { AsFloats(archive, totals); }
void serialize(auto& archive, StreamPast& past) { AsFloats(archive, past); }
void serialize(auto& archive, GainCeiling::Counts& counts) {
  archive(cereal::binary_data(&counts, sizeof counts));
}

std::string Dependent::Save() const {
  std::ostringstream bytes;
  cereal::BinaryOutputArchive archive(bytes);
  archive(kLayout, streams_, steps_);
  for (const auto& [service, pair] : pairs_) {
    if (pair.study || pair.bound.high()) archive(service, pair);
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
  archive(loaded.streams_, loaded.steps_, service);
  for (; service != kNoService; archive(service)) archive(loaded.pairs_[service]);
  *this = std::move(loaded);
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace ripplemap
