#include "mesh/score/gain_score.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "mesh/score/claims.h"

namespace ripplemesh {
namespace {

double Median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

GainScore ScoreGains(const Mesh& mesh, const Relations& relations, const Gains& gains,
                     const ripplemap::pb::Map& map) {
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, const ripplemap::pb::Edge*> edges;
  for (const ripplemap::pb::Edge& edge : map.edges()) {
    if (KindOf(edge) == kDepends) edges.try_emplace({edge.from(), edge.to()}, &edge);
  }
  GainScore score;
  std::vector<double> errors;
  std::vector<double> widths;
  for (uint32_t from = 0; from < gains.size(); ++from) {
    for (const auto& [to, gain] : gains[from]) {
      if (gain < kLeastGains.back()) continue;
      const auto found = edges.find({mesh.services[from].name, mesh.services[to].name});
      const bool direct = relations.WaitsDirectly(from, to);
      for (size_t i = 0; i < kLeastGains.size(); ++i) {
        if (gain >= kLeastGains[i])
          (direct ? score.direct : score.indirect)[i] += {found != edges.end() ? 1U : 0U, 1};
      }
      score.pairs.push_back({.from = from, .to = to, .direct = direct, .gain = gain});
      if (found == edges.end()) continue;
      const ripplemap::pb::Edge& edge = *found->second;
      const double high = edge.has_gain_high() ? edge.gain_high() : INFINITY;
      score.pairs.back().published = {edge.gain_low(), edge.gain(), high};
      errors.push_back(std::abs(edge.gain() - gain) / gain);
      widths.push_back((high - edge.gain_low()) / gain);
      score.covered += {edge.gain_low() <= gain && gain <= high ? 1U : 0U, 1};
    }
  }
  score.median_error = Median(std::move(errors));
  score.median_width = Median(std::move(widths));
  return score;
}

}  // namespace ripplemesh
