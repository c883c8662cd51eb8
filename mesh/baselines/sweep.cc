#include "mesh/baselines/sweep.h"

#include "mesh/baselines/curve.h"
#include "mesh/baselines/driver.h"
#include "mesh/baselines/methods.h"
#include "mesh/model/field.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/score/score.h"
#include "mesh/sim/loop/simulation.h"
#include "plumbing/base/error.h"

namespace ripplemesh::baselines {
namespace {

constexpr uint32_t kSpanSeconds = ripplemap::kSpanLength / ripplemap::kSecond;
constexpr size_t kPercent = 100;

// What one ranking can do against the truth of one time.
Json Judge(Ranking ranking, const std::vector<CallEdge>& truth, double false_rate, bool normal_scores) {
  const auto due = static_cast<size_t>(std::ranges::count_if(truth, &CallEdge::due));
  const auto describe = [&](const Point& point) {
    return Json{{"threshold", point.threshold},
                {"published", point.published},
                {"false", point.published - point.found},
                {"due_recall", Share{point.found_due, due}.value()},
                {"recall", Share{point.found, truth.size()}.value()}};
  };
  const Curve curve(std::move(ranking.candidates), truth);
  Json json = {{"setting", ranking.setting},
               {"strict", describe(curve.BestRecall(false_rate))},
               {"balanced", describe(curve.Balanced())}};
  if (normal_scores) json["ripples"] = describe(curve.Significant(false_rate));
  Json& precisions = json["precision_by_due_percent"] = Json::array();
  for (size_t percent = 0; percent <= kPercent; ++percent) {
    const Point point = curve.BestPrecision((due * percent + kPercent - 1) / kPercent);
    if (point.published == 0) break;
    precisions.push_back(point.precision());
  }
  return json;
}

// One simulation, shared by the baselines added to it.
class Trial final : public Driver {
 public:
  Trial(const Mesh& mesh, const SweepOptions& options, std::ostream& out)
      : mesh_(mesh), options_(options), out_(out) {}

  void Add(std::string name, std::unique_ptr<Baseline> baseline) {
    names_.push_back(std::move(name));
    baselines_.push_back(std::move(baseline));
  }

  void Run() {
    if (baselines_.empty()) return;
    const auto seconds = static_cast<double>(std::ranges::max(options_.seconds));
    sim::Simulate(mesh_, *this, {.seconds = seconds, .traffic = options_.traffic},
                  [](const sim::Publication&) {});
  }

 private:
  std::optional<ripplemap::pb::Map> Conclude(uint32_t seconds) override {
    if (std::ranges::count(options_.seconds, seconds) == 0) return std::nullopt;
    const Scorer scorer(mesh_, seconds);
    for (size_t i = 0; i < baselines_.size(); ++i) {
      for (Ranking& ranking : baselines_[i]->Rank()) {
        std::erase_if(ranking.candidates, [&](const Candidate& claim) {
          return scorer.relations().IsBackground(kCalls, claim.from, claim.to);
        });
        Json line = {{"method", names_[i]}, {"seconds", seconds}};
        line.update(
            Judge(std::move(ranking), scorer.call_edges(), options_.false_rate, hold_schedule() != nullptr));
        out_ << line.dump() << '\n' << std::flush;
      }
    }
    return std::nullopt;
  }

  const Mesh& mesh_;
  const SweepOptions& options_;
  std::ostream& out_;
  std::vector<std::string> names_;
};

}  // namespace

void Sweep(const Mesh& mesh, const SweepOptions& options, std::ostream& out) {
  for (const uint32_t seconds : options.seconds) {
    if (seconds % kSpanSeconds != 0 || seconds < 2 * kSpanSeconds) {
      throw ripplemap::Error("--seconds: {} is not a multiple of {} from {} up", seconds, kSpanSeconds,
                             2 * kSpanSeconds);
    }
  }
  const Catalog catalog(MeshCatalog(mesh));
  Trial watching(mesh, options, out);
  for (const std::string& name : options.methods) {
    const Recipe& recipe = FindRecipe(name);
    if (name != "windows") {
      for (const double width_ms : recipe.widths_ms) watching.Add(name, recipe.Make(mesh, catalog, width_ms));
      continue;
    }
    for (const double width_ms : options.widths_ms.empty() ? recipe.widths_ms : options.widths_ms) {
      Trial holding(mesh, options, out);
      holding.Add(name, recipe.Make(mesh, catalog, width_ms));
      holding.Run();
    }
  }
  watching.Run();
}

}  // namespace ripplemesh::baselines
