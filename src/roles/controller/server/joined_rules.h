#pragma once

#include <functional>
#include <string>

#include "proto/catalog.pb.h"

namespace ripplemap::controller {

// Two catalogs, and the one that both come from.
struct PartedCatalogs {
  const pb::Catalog& first;
  const pb::Catalog& earlier;
  const pb::Catalog& later;
};

// Is told of each change in the earlier catalog that gives way to one in the later.
using Overrule = std::function<void(const std::string& what)>;

// Sets the lists `never`, `outside` and `adopt`, with each rule that either catalog has added, changed or
// removed since the first.
void JoinRules(const PartedCatalogs& catalogs, const Overrule& overrule, pb::Catalog& joined);

}  // namespace ripplemap::controller
