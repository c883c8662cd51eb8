#include "questions/source/map_layers.h"

#include <map>

#include "questions/source/packing.h"
#include "questions/source/stored_leases.h"

namespace ripplemap {

pb::MapLayer UnpackLayer(std::string_view packed) {
  auto layer = UnpackMessage<pb::MapLayer>(packed);
  if (layer.format() != kLayerFormat)
    throw Error("a stored map is in format {}, and this program reads {}", layer.format(), kLayerFormat);
  return layer;
}

std::vector<std::string> FilesOf(const pb::StoredMap& stored) {
  std::vector<std::string> ids;
  for (const std::string& id : {stored.base(), stored.blob(), stored.catalog()}) {
    if (!id.empty()) ids.push_back(id);
  }
  for (const pb::StoredMap::Part& part : stored.parts())
    ids.insert(ids.end(), part.layers().begin(), part.layers().end());
  ids.insert(ids.end(), stored.leases().begin(), stored.leases().end());
  return ids;
}

void AssembleMap(const pb::StoredMap& stored, const FileReader& read, pb::Map& map) {
  for (const pb::StoredMap::Part& part : stored.parts()) {
    std::map<uint64_t, std::string> sections;
    for (const std::string& id : part.layers()) {
      pb::MapLayer layer = UnpackLayer(read(id));
      for (pb::MapLayer::Section& section : *layer.mutable_sections())
        sections[section.key()] = std::move(*section.mutable_map());
    }
    for (const auto& [key, bytes] : sections) {
      if (!map.MergeFromString(bytes)) throw Error("a stored map is malformed");
    }
  }
  if (!map.mutable_catalog()->ParseFromString(Unpack(read(stored.catalog()))))
    throw Error("a stored catalog is malformed");
  if (!stored.leases().empty())
    *map.mutable_catalog() = PublishedCatalog(ReadLeases(stored, read, Catalog(map.catalog())));
  map.set_version(stored.version());
  *map.mutable_published() = stored.published();
}

}  // namespace ripplemap
