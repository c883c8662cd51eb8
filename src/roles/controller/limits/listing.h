#pragma once

#include "roles/controller/limits/limits.h"

namespace ripplemap::controller {

// An adopted service with a lower budget, and a listed one that takes one of its programs or ports.
struct Takeover {
  std::string from;
  std::string to;
  uint32_t budget_ppm = 0;
  friend auto operator<=>(const Takeover&, const Takeover&) = default;
};

// Those that `after` makes, under its own rules, and `before` did not.
std::set<Takeover> TakeoversBy(const pb::Catalog& before, const pb::Catalog& after, const pb::Policy& policy);

}  // namespace ripplemap::controller
