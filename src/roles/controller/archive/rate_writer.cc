#include "roles/controller/archive/rate_writer.h"

#include <utility>

#include "questions/source/current_rates.h"
#include "questions/source/map_layers.h"
#include "roles/controller/archive/blob.h"

namespace ripplemap::controller {

RateWriter::RateWriter(Archive& archive, std::string blob) : blob_(std::move(blob)) {
  if (blob_.empty()) return;
  const pb::MapLayer layer = UnpackLayer(archive.Read(blob_).data());
  for (const pb::MapLayer::Section& section : layer.sections()) sections_[section.key()] = section.map();
}

void RateWriter::Set(uint64_t key, const pb::Map& section) {
  const std::string rates = RatesOf(section).SerializeAsString();
  changed_ |= std::exchange(sections_[key], rates) != rates;
}

std::string_view RateWriter::Of(uint64_t key) const {
  const auto found = sections_.find(key);
  return found == sections_.end() ? std::string_view() : found->second;
}

std::string RateWriter::Commit(std::vector<pb::Blob>& blobs) {
  if (!std::exchange(changed_, false)) return blob_;
  pb::MapLayer layer;
  layer.set_format(kLayerFormat);
  for (const auto& [key, rates] : sections_) {
    pb::MapLayer::Section& section = *layer.add_sections();
    section.set_key(key);
    section.set_map(rates);
  }
  blob_ = sections_.empty() ? "" : blobs.emplace_back(MakeBlob(kStateBlob, layer.SerializeAsString())).id();
  return blob_;
}

namespace {

// A leader writes a head every 30 s, and a host is silent after 90 s.
bool HasStopped(const pb::Head& head, Micros now) { return now / kSecond - head.written().seconds() > 90; }

}  // namespace

pb::StoredMap WithCurrentRates(const pb::Head& head) {
  pb::StoredMap stored = head.map();
  for (const pb::SavedShard& shard : head.shards()) {
    if (!shard.rates().empty()) stored.add_rates(shard.rates());
  }
  return stored;
}

pb::StoredMap CurrentMapAt(const pb::Head& head, Micros now) {
  pb::StoredMap stored = WithCurrentRates(head);
  if (HasStopped(head, now)) *stored.mutable_stopped_since() = head.written();
  return stored;
}

std::string RatesId(const pb::Head& head, Micros now) {
  if (HasStopped(head, now)) return "stopped";
  constexpr size_t kDigits = 8;  // of each blob's hash
  std::string id;
  for (const pb::SavedShard& shard : head.shards()) {
    if (shard.rates().size() >= kDigits) id += shard.rates().substr(shard.rates().size() - kDigits);
  }
  return id;
}

}  // namespace ripplemap::controller
