#include "questions/source/map_layers.h"

#include <google/protobuf/arena.h>
#include <tbb/info.h>

#include <algorithm>
#include <map>
#include <memory>

#include "plumbing/tasks/in_parallel.h"
#include "questions/source/packing.h"
#include "questions/source/stored_leases.h"

namespace ripplemap {
namespace {

void ParsePart(const std::vector<std::string>& layers, pb::Map& map) {
  std::map<uint64_t, std::string> sections;
  for (const std::string& packed : layers) {
    pb::MapLayer layer = UnpackLayer(packed);
    for (pb::MapLayer::Section& section : *layer.mutable_sections())
      sections[section.key()] = std::move(*section.mutable_map());
  }
  for (const auto& [key, bytes] : sections) {
    if (!map.MergeFromString(bytes)) throw Error("a stored map is malformed");
  }
}

// Like MergeFrom, but the lists' messages change hands without a copy. Both must have the same arena, or
// none.
void MoveInto(pb::Map& from, pb::Map& to) {
  const google::protobuf::Reflection& reflection = *pb::Map::GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(from, &fields);
  for (const auto* field : fields) {
    if (!field->is_repeated() || field->is_map() || field->message_type() == nullptr) continue;
    std::vector<google::protobuf::Message*> entries(reflection.FieldSize(from, field));
    for (size_t i = entries.size(); i-- > 0;) entries[i] = reflection.UnsafeArenaReleaseLast(&from, field);
    for (auto* entry : entries) reflection.UnsafeArenaAddAllocatedMessage(&to, field, entry);
  }
  to.MergeFrom(from);
}

}  // namespace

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

void AssembleMap(const pb::StoredMap& stored, const FileReader& read, pb::Map& map) {
  std::vector<std::vector<std::string>> layers;
  std::vector<pb::Map*> parts;
  std::vector<std::unique_ptr<pb::Map>> on_heap;
  for (const pb::StoredMap::Part& part : stored.parts()) {
    std::ranges::transform(part.layers(), std::back_inserter(layers.emplace_back()), read);
    parts.push_back(map.New(map.GetArena()));
    if (map.GetArena() == nullptr) on_heap.emplace_back(parts.back());
  }
  // Callers hold locks, so this thread must take no other work while it waits.
  InParallel(parts.size(), tbb::info::default_concurrency(),
             [&](size_t i) { ParsePart(layers[i], *parts[i]); });
  for (pb::Map* part : parts) MoveInto(*part, map);
  if (!map.mutable_catalog()->ParseFromString(Unpack(read(stored.catalog()))))
    throw Error("a stored catalog is malformed");
  if (!stored.leases().empty())
    *map.mutable_catalog() = PublishedCatalog(ReadLeases(stored, read, Catalog(map.catalog())));
  map.set_version(stored.version());
  *map.mutable_published() = stored.published();
  if (stored.has_unread_since()) *map.mutable_unread_since() = stored.unread_since();
}

}  // namespace ripplemap
