#pragma once

#include <cstddef>
#include <limits>
#include <span>
#include <string>
#include <string_view>

namespace ripplemap::controller {

struct Placement {
  static constexpr size_t kNowhere = std::numeric_limits<size_t>::max();

  std::string_view site;
  double load = 0;  // records a second
  size_t detector = kNowhere;
  std::span<const size_t> unfit;  // the detectors that can't read its site
};

// Gives every host a detector, in its own site where there is room. A host that has one loses its learned
// model if it moves, so none moves until some detector carries over 1.3 times the mean load, and over
// 20,000 records a second, or until its own is unfit and another is not.
void Balance(std::span<const std::string> detector_sites, std::span<Placement> hosts);

}  // namespace ripplemap::controller
