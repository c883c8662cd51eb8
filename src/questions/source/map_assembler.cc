#include "questions/source/map_assembler.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>
#include <google/protobuf/arena.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "questions/source/current_rates.h"
#include "questions/source/packing.h"
#include "questions/source/side_by_side.h"
#include "questions/source/stored_leases.h"
#include "questions/source/tidy_entries.h"

namespace ripplemap {
namespace {

using google::protobuf::Arena;
using google::protobuf::FieldDescriptor;

constexpr size_t kManySections = 1000;

void ForgetUnused(auto& cache) {
  absl::erase_if(cache, [](const auto& entry) { return entry.second.expired(); });
}

// A map's tables that have an entry for nearly every service, apart from it.
struct Figures {
  explicit Figures(Arena* arena) : requests_per_s(arena), request_ranges(arena), serving(arena) {}

  void SwapWith(pb::Map& map) {
    requests_per_s.swap(*map.mutable_requests_per_s());
    request_ranges.swap(*map.mutable_request_ranges());
    serving.swap(*map.mutable_serving());
  }

  google::protobuf::Map<std::string, double> requests_per_s;
  google::protobuf::Map<std::string, pb::RateRange> request_ranges;
  google::protobuf::Map<std::string, pb::Serving> serving;
};

void SilenceHosts(pb::Map& map) {
  const std::set<std::string> unheard(map.unheard_hosts().begin(), map.unheard_hosts().end());
  map.clear_silent_hosts();
  for (const pb::Catalog::Host& host : map.catalog().hosts()) {
    if (!host.retired() && !unheard.contains(host.name())) map.add_silent_hosts(host.name());
  }
}

}  // namespace

struct MapAssembler::Layer {
  struct Entry {
    uint64_t key = 0;
    uint64_t hash = 0;
    std::string bytes;
  };

  explicit Layer(std::string_view packed) {
    pb::MapLayer layer = UnpackLayer(packed);
    for (pb::MapLayer::Section& section : *layer.mutable_sections()) {
      const uint64_t hash = XXH3_64bits(section.map().data(), section.map().size());
      entries.push_back({section.key(), hash, std::move(*section.mutable_map())});
    }
  }

  std::vector<Entry> entries;
};

struct MapAssembler::Section {
  Section(const std::string& bytes, const std::string& rates, bool stopped) {
    if (!rest->ParseFromString(bytes)) throw Error("a stored map is malformed");
    TidyEntries(*rest);
    if (!rates.empty()) ApplyRates(ParseMessage<pb::Map>(rates), *rest);
    if (stopped) ForgetRates(*rest);
    for (const pb::Unexplained& entry : rest->unexplained()) {
      if (IsStray(entry, *rest)) strays.push_back(&entry);
    }
    figures.SwapWith(*rest);
    const google::protobuf::Reflection& reflection = *pb::Map::GetReflection();
    std::vector<const FieldDescriptor*> fields;
    reflection.ListFields(*rest, &fields);
    for (const FieldDescriptor* field : fields) {
      if (!field->is_repeated() || field->is_map() || field->message_type() == nullptr) continue;
      for (int left = reflection.FieldSize(*rest, field); left > 0; --left)
        listed.emplace_back(field, reflection.UnsafeArenaReleaseLast(rest, field));
    }
    std::ranges::reverse(listed);
  }

  // The map only points at the lists' messages. It must be on an arena, so that it frees none.
  void LendTo(pb::Map& map) const {
    const google::protobuf::Reflection& reflection = *pb::Map::GetReflection();
    for (const auto& [field, entry] : listed) reflection.UnsafeArenaAddAllocatedMessage(&map, field, entry);
    map.MergeFrom(*rest);
  }

  Arena arena;
  pb::Map* rest = Arena::CreateMessage<pb::Map>(&arena);
  Figures figures{&arena};  // LendTo leaves them out
  std::vector<std::pair<const FieldDescriptor*, google::protobuf::Message*>> listed;
  std::vector<const pb::Unexplained*> strays;
};

struct MapAssembler::Version {
  absl::flat_hash_map<std::string, std::shared_ptr<const Layer>> layers;
  std::vector<std::shared_ptr<const Section>> sections;
  std::shared_ptr<const pb::Catalog> catalog;
  Arena arena;
};

void MapAssembler::ReadLayers(const pb::StoredMap& stored, const FileReader& read, Version& version) {
  std::vector<std::pair<std::string, std::string>> files;
  const auto find = [&](const std::string& id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    version.layers[id] = layers_[id].lock();
    if (!version.layers[id]) files.emplace_back(id, read(id));
  };
  for (const pb::StoredMap::Part& part : stored.parts()) {
    for (const std::string& id : part.layers()) find(id);
  }
  for (const std::string& id : stored.rates()) find(id);
  std::vector<std::shared_ptr<const Layer>> unpacked(files.size());
  ForEachInPieces(files.size(), 1, [&](size_t i) { unpacked[i] = std::make_shared<Layer>(files[i].second); });
  for (size_t i = 0; i < files.size(); ++i)
    layers_[files[i].first] = version.layers[files[i].first] = unpacked[i];
}

void MapAssembler::ParseSections(const pb::StoredMap& stored, Version& version) {
  constexpr size_t kSectionsAtOnce = 64;
  const auto newest_in = [&](const auto& ids) {
    absl::btree_map<uint64_t, const Layer::Entry*> entries;
    for (const std::string& id : ids) {
      for (const Layer::Entry& entry : version.layers.at(id)->entries) entries[entry.key] = &entry;
    }
    return entries;
  };
  struct Missing {
    size_t place;
    const Layer::Entry& section;
    const Layer::Entry& rates;
  };
  const bool stopped = stored.has_stopped_since();
  const Layer::Entry none{.hash = stopped ? 1U : 0U};
  const auto all_rates = newest_in(stored.rates());
  std::vector<Missing> missing;
  for (const pb::StoredMap::Part& part : stored.parts()) {
    for (const auto& [key, section] : newest_in(part.layers())) {
      const auto found = all_rates.find(key);
      const Layer::Entry& rates = stopped || found == all_rates.end() ? none : *found->second;
      if (!version.sections.emplace_back(sections_[{section->hash, rates.hash}].lock()))
        missing.push_back({version.sections.size() - 1, *section, rates});
    }
  }
  ForEachInPieces(missing.size(), kSectionsAtOnce, [&](size_t i) {
    version.sections[missing[i].place] =
        std::make_shared<Section>(missing[i].section.bytes, missing[i].rates.bytes, stopped);
  });
  for (const Missing& parsed : missing)
    sections_[{parsed.section.hash, parsed.rates.hash}] = version.sections[parsed.place];
}

std::shared_ptr<const pb::Catalog> MapAssembler::ReadCatalog(const pb::StoredMap& stored,
                                                             const FileReader& read) {
  auto& kept = catalogs_[fmt::format("{} {}", stored.catalog(), fmt::join(stored.leases(), " "))];
  if (auto catalog = kept.lock()) return catalog;
  const auto catalog = std::make_shared<pb::Catalog>(UnpackMessage<pb::Catalog>(read(stored.catalog())));
  if (!stored.leases().empty()) *catalog = PublishedCatalog(ReadLeases(stored, read, Catalog(*catalog)));
  kept = catalog;
  return catalog;
}

std::shared_ptr<const pb::Map> MapAssembler::Assemble(const pb::StoredMap& stored, const FileReader& read) {
  const auto version = std::make_shared<Version>();
  {
    const absl::MutexLock lock(&mutex_);
    ForgetUnused(layers_);
    ForgetUnused(catalogs_);
    ReadLayers(stored, read, *version);
    ParseSections(stored, *version);
    if (sections_.size() > 3 * version->sections.size()) ForgetUnused(sections_);
    version->catalog = ReadCatalog(stored, read);
  }
  pb::Map* map = Arena::CreateMessage<pb::Map>(&version->arena);
  absl::flat_hash_set<const pb::Unexplained*> strays;
  const auto lend = [&] {
    for (const auto& section : version->sections) {
      section->LendTo(*map);
      strays.insert(section->strays.begin(), section->strays.end());
    }
  };
  // Filling these tables takes longer than all of the lists. They are filled apart, since a merge writes to
  // every table.
  Figures figures(&version->arena);
  const auto gather = [&](auto table) {
    return [table, &figures, &version] {
      for (const auto& section : version->sections) {
        for (const auto& [service, figure] : section->figures.*table) (figures.*table)[service] = figure;
      }
    };
  };
  SideBySide(
      version->sections.size() > kManySections,
      {lend, gather(&Figures::requests_per_s), gather(&Figures::request_ranges), gather(&Figures::serving)});
  figures.SwapWith(*map);
  if (!strays.empty()) {
    DropRepeatedStrays(strays, *map);
    TidyEntries(*map);
  }
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): callers get the map as const.
  map->unsafe_arena_set_allocated_catalog(const_cast<pb::Catalog*>(version->catalog.get()));
  map->set_version(stored.version());
  *map->mutable_published() = stored.published();
  if (stored.has_unread_since()) *map->mutable_unread_since() = stored.unread_since();
  if (stored.has_stopped_since()) {
    *map->mutable_stopped_since() = stored.stopped_since();
    SilenceHosts(*map);
  }
  return {version, map};
}

}  // namespace ripplemap
