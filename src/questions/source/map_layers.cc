#include "questions/source/map_layers.h"

#include "questions/source/packing.h"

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
  ids.insert(ids.end(), stored.rates().begin(), stored.rates().end());
  return ids;
}

}  // namespace ripplemap
