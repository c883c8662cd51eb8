#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "roles/detector/site.h"

namespace ripplemap::detector {

using Sites = std::map<std::string, std::unique_ptr<Site>>;

// What one site holds of some hosts' spans `first` to `end` - 1.
struct Window {
  std::string name;
  Site* site = nullptr;
  SpanId first = 0;
  SpanId end = 0;
  std::vector<std::string> hosts;
  std::optional<Listing> listing;
  std::string failure;  // why there is no listing

  bool Covers(SpanId span) const { return span >= first && span < end; }
};

// Fills in the listings, all at once.
void ListAll(std::span<Window> windows);

}  // namespace ripplemap::detector
