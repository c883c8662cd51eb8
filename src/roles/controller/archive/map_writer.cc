#include "roles/controller/archive/map_writer.h"

#include <xxhash.h>

#include <utility>

#include "questions/source/current_rates.h"
#include "questions/source/map_layers.h"
#include "questions/source/map_summary.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {

MapWriter::MapWriter(Archive& archive, const pb::StoredMap::Part& part) {
  for (const std::string& id : part.layers()) {
    pb::MapLayer layer = UnpackLayer(archive.Read(id).data());
    const size_t bytes = layer.ByteSizeLong();
    for (pb::MapLayer::Section& section : *layer.mutable_sections()) {
      Section& kept = sections_[section.key()];
      kept = {.stored = std::move(section), .layer = layers_.size()};
    }
    layers_.push_back({.blob = id, .bytes = bytes});
  }
}

void MapWriter::Set(uint64_t key, const pb::Map& section) {
  std::string bytes = section.SerializeAsString();
  if (bytes.empty() && !sections_.contains(key)) return;
  Section& kept = sections_[key];
  if (bytes == kept.stored.map()) return;
  if (!before_.ParseFromString(kept.stored.map())) throw Error("a stored map is malformed");
  const pb::VersionSummary changes = CompareEdges(before_, section);
  changes_.set_added(changes_.added() + changes.added());
  changes_.set_removed(changes_.removed() + changes.removed());
  kept.layer = layers_.size();
  kept.rates_hash = 0;
  kept.stored.set_key(key);
  kept.stored.set_map(std::move(bytes));
  *kept.stored.mutable_summary() = SummarizeSection(section);
  new_bytes_ += kept.stored.ByteSizeLong();
}

// A layer is written again only once those above it outweigh it, or to make room at the top.
size_t MapWriter::LowestToMerge() const {
  const bool full = layers_.size() >= kMostLayers;
  size_t lowest = full ? layers_.size() - 1 : layers_.size();
  size_t above = new_bytes_;
  for (size_t layer = layers_.size(); layer-- > 0; above += layers_[layer].bytes) {
    if (above >= layers_[layer].bytes && (full || layer == 0)) lowest = layer;
  }
  return lowest;
}

pb::VersionSummary MapWriter::Commit(std::vector<pb::Blob>& blobs) {
  if (new_bytes_ == 0) return {};
  const size_t lowest = LowestToMerge();
  if (lowest == 0)
    absl::erase_if(sections_, [](const auto& entry) { return entry.second.stored.map().empty(); });
  pb::MapLayer layer;
  layer.set_format(kLayerFormat);
  for (auto& [key, section] : sections_) {
    if (section.layer < lowest) continue;
    section.layer = lowest;
    *layer.add_sections() = section.stored;
  }
  const std::string plain = layer.SerializeAsString();
  layers_.resize(lowest);
  layers_.push_back({.blob = blobs.emplace_back(MakeBlob(kMapBlob, plain)).id(), .bytes = plain.size()});
  new_bytes_ = 0;
  return std::exchange(changes_, {});
}

pb::StoredMap::Part MapWriter::part() const {
  pb::StoredMap::Part part;
  for (const Layer& layer : layers_) part.add_layers(layer.blob);
  return part;
}

const pb::ClusterStatus::MapSummary& MapWriter::SummaryOf(Section& section, std::string_view rates) {
  if (rates.empty()) return section.stored.summary();
  const uint64_t hash = XXH3_64bits(rates.data(), rates.size());
  if (std::exchange(section.rates_hash, hash) != hash) {
    if (!before_.ParseFromString(section.stored.map())) throw Error("a stored map is malformed");
    ApplyRates(ParseMessage<pb::Map>(rates), before_);
    section.with_rates = SummarizeSection(before_);
  }
  return section.with_rates;
}

pb::ClusterStatus::MapSummary MapWriter::Summary(const RateWriter& rates) {
  pb::ClusterStatus::MapSummary summary;
  for (auto& [key, section] : sections_) AddSummary(SummaryOf(section, rates.Of(key)), summary);
  return summary;
}

}  // namespace ripplemap::controller
