#include "mesh/baselines/methods.h"

#include <array>

#include "mesh/baselines/driver.h"
#include "mesh/model/mesh_catalog.h"
#include "plumbing/base/error.h"

namespace ripplemesh::baselines {
namespace {

// Ranking takes as long as many spans do, so versions get rarer as the run goes on.
constexpr uint32_t kEarlySeconds = 600;
constexpr uint32_t kEarlyInterval = 30;
constexpr uint32_t kLateInterval = 300;

const std::array<Recipe, 5>& Recipes() {
  static const std::array<Recipe, 5> recipes = {{
      {"windows",
       {5, 10, 20, 100, 1000},
       3,
       [](const Mesh& mesh, const Catalog& catalog, Micros width) {
         return MakeWindows(catalog, mesh.hosts, width);
       }},
      {"nsdminer",
       {0},
       0.75,
       [](const Mesh&, const Catalog& catalog, Micros) { return MakeNsdMiner(catalog); }},
      {"orion",
       {10, 2, 0.5},
       3.6,
       [](const Mesh&, const Catalog& catalog, Micros width) { return MakeOrion(catalog, width); }},
      {"placement",
       {0},
       2,
       [](const Mesh&, const Catalog& catalog, Micros) { return MakePlacement(catalog); }},
      {"owners", {0}, 1, [](const Mesh&, const Catalog& catalog, Micros) { return MakeOwners(catalog); }},
  }};
  return recipes;
}

class Publisher final : public Driver {
 public:
  Publisher(const Recipe& recipe, const Mesh& mesh, const BaselineOptions& options)
      : name_(recipe.name),
        catalog_(MeshCatalog(mesh)),
        threshold_(options.threshold.value_or(recipe.threshold)) {
    baselines_.push_back(recipe.Make(mesh, catalog_, options.width_ms.value_or(recipe.widths_ms.front())));
  }

 private:
  std::optional<ripplemap::pb::Map> Conclude(uint32_t seconds) override {
    if (seconds % (seconds < kEarlySeconds ? kEarlyInterval : kLateInterval) != 0) return std::nullopt;
    std::vector<Candidate> claims = std::move(baselines_.front()->Rank().front().candidates);
    std::erase_if(claims, [&](const Candidate& claim) { return claim.score < threshold_; });
    std::ranges::sort(claims, {}, [](const Candidate& claim) { return std::pair(claim.from, claim.to); });
    ripplemap::pb::Map map;
    for (const Candidate& claim : claims) {
      ripplemap::pb::Edge& edge = *map.add_edges();
      edge.set_from(catalog_.service(claim.from).name());
      edge.set_to(catalog_.service(claim.to).name());
      edge.set_kind("calls");
      edge.set_experiment(name_);
      edge.set_statistic(claim.score);
      edge.set_threshold(threshold_);
    }
    return map;
  }

  const std::string name_;
  const Catalog catalog_;
  const double threshold_;
};

}  // namespace

std::vector<std::string> BaselineNames() {
  std::vector<std::string> names;
  for (const Recipe& recipe : Recipes()) names.emplace_back(recipe.name);
  return names;
}

const Recipe& FindRecipe(std::string_view name) {
  const auto* recipe = std::ranges::find(Recipes(), name, &Recipe::name);
  if (recipe == Recipes().end()) throw ripplemap::Error("there is no baseline \"{}\"", name);
  return *recipe;
}

std::unique_ptr<Method> MakeBaselineMethod(std::string_view name, const Mesh& mesh,
                                           const BaselineOptions& options) {
  return std::make_unique<Publisher>(FindRecipe(name), mesh, options);
}

}  // namespace ripplemesh::baselines
