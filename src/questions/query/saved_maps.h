#pragma once

#include <map>
#include <memory>
#include <vector>

#include "questions/source/control.h"

namespace ripplemap::query {

// If the map had a catalog, the hosts that it lacked become unheard.
void ReplaceCatalog(pb::Map& map, pb::Catalog catalog);

// Throws Error if they differ, but have the same version.
void RequireOneMapEach(const pb::Map& a, const pb::Map& b);

// Answers from saved versions what a cluster would. What needs a running cluster throws NotFound.
class SavedMaps : public Control {
 public:
  // Needs at least one map. Throws Error if two different ones have the same version.
  SavedMaps(std::vector<pb::Map> maps, std::vector<pb::TestRecord> tests);

  std::shared_ptr<const pb::Map> GetMap(uint32_t version) override;
  pb::VersionList ListVersions(uint32_t before, uint32_t limit) override;
  std::vector<pb::TestRecord> GetTests(std::span<const std::string> experiments) override;
  std::vector<pb::TestRecord> GetHistory(const std::string& from, const std::string& to) override;
  pb::Catalog GetCatalog() override { return GetMap(kNewestVersion)->catalog(); }

  pb::ClusterStatus GetStatus() override { throw NoCluster(); }
  pb::ExperimentList GetExperiments() override { throw NoCluster(); }
  pb::Settings GetSettings() override { throw NoCluster(); }
  pb::Settings ChangeSettingsOn(const Basis&, const pb::SettingsChange&) override { throw NoCluster(); }
  pb::Catalog ApplyCatalogOn(const Basis&, const pb::Catalog&) override { throw NoCluster(); }

 private:
  static NotFound NoCluster() { return NotFound("this is a saved map, with no cluster behind it"); }

  std::map<uint32_t, std::shared_ptr<const pb::Map>, std::greater<>> maps_;
  std::vector<pb::TestRecord> tests_;
};

}  // namespace ripplemap::query
