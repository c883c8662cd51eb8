#include "questions/query/saved_maps.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "engine/catalog/catalog.h"

namespace ripplemap::query {

void ReplaceCatalog(pb::Map& map, pb::Catalog catalog) {
  const Catalog own(map.catalog());
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (own.host_count() > 0 && own.FindHost(host.name()) == kNoHost) map.add_unheard_hosts(host.name());
  }
  *map.mutable_catalog() = std::move(catalog);
}

void RequireOneMapEach(const pb::Map& a, const pb::Map& b) {
  google::protobuf::util::MessageDifferencer differencer;
  // A version may be saved with the rates of a later time.
  for (const auto* type : {pb::Map::descriptor(), pb::Edge::descriptor(), pb::Unexplained::descriptor()}) {
    for (const char* name : {"requests_per_s", "connections_per_s", "calls_per_s", "calls_per_request",
                             "few_calls", "request_ranges", "requests_range", "calls_range"}) {
      if (const auto* field = type->FindFieldByName(name)) differencer.IgnoreField(field);
    }
  }
  if (a.version() == b.version() && !differencer.Compare(a, b))
    throw Error("two different maps are both version {}", a.version());
}

SavedMaps::SavedMaps(std::vector<pb::Map> maps, std::vector<pb::TestRecord> tests)
    : tests_(std::move(tests)) {
  for (pb::Map& map : maps) {
    std::shared_ptr<const pb::Map>& slot = maps_[map.version()];
    if (slot) RequireOneMapEach(*slot, map);
    slot = std::make_shared<const pb::Map>(std::move(map));
  }
}

std::shared_ptr<const pb::Map> SavedMaps::GetMap(uint32_t version) {
  const auto found = version == kNewestVersion ? maps_.begin() : maps_.find(version);
  if (found != maps_.end()) return found->second;
  std::vector<uint32_t> versions;
  for (const auto& entry : maps_) versions.push_back(entry.first);
  throw NotFound("no saved map is version {}; those given are {}", version, fmt::join(versions, ", "));
}

pb::VersionList SavedMaps::ListVersions(uint32_t before, uint32_t limit) {
  pb::VersionList list;
  for (const auto& [version, map] : maps_) {
    if ((before != kNewestVersion && version >= before) || std::cmp_equal(list.versions_size(), limit))
      continue;
    pb::VersionSummary* summary = list.add_versions();
    summary->set_version(version);
    if (map->has_published()) *summary->mutable_published() = map->published();
    summary->set_edges(map->edges_size());
    summary->set_unresolved(map->unresolved_size());
  }
  return list;
}

std::vector<pb::TestRecord> SavedMaps::GetTests(std::span<const std::string> experiments) {
  std::vector<pb::TestRecord> tests;
  std::ranges::copy_if(tests_, std::back_inserter(tests), [&](const auto& test) {
    return std::ranges::count(experiments, test.experiment()) > 0;
  });
  return tests;
}

std::vector<pb::TestRecord> SavedMaps::GetHistory(const std::string& from, const std::string& to) {
  std::vector<pb::TestRecord> tests;
  std::ranges::copy_if(tests_, std::back_inserter(tests),
                       [&](const auto& test) { return test.from() == from && test.to() == to; });
  return tests;
}

}  // namespace ripplemap::query
