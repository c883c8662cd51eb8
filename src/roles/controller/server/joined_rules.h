#pragma once

#include <functional>
#include <string>
#include <vector>

#include "proto/catalog.pb.h"

namespace ripplemap::controller {

// Two catalogs, and the one that both come from.
struct PartedCatalogs {
  const pb::Catalog& first;
  const pb::Catalog& earlier;
  const pb::Catalog& later;
};

// Is told of each change that gives way to one in the other catalog. That is the earlier catalog's, unless
// only the later one's allows holds.
using Overrule = std::function<void(const std::string& what, bool of_later)>;

// Sets the lists `never`, `outside`, `adopt` and `declared`, with each rule that either catalog has added,
// changed or removed since the first.
void JoinRules(const PartedCatalogs& catalogs, const Overrule& overrule, pb::Catalog& joined);

// Each as "A calls B".
std::vector<std::string> DeclaredOnlyIn(const pb::Catalog& catalog, const pb::Catalog& other);

void AddRules(const pb::Catalog& catalog, pb::Catalog& all);

// A new cluster's first catalog may be newer than a backup. This takes out of it each rule that the backup's
// cluster is not `known` to have had, which then counts as added since, unless it allows holds or declares a
// call.
void KeepKnownRules(const pb::Catalog& known, pb::Catalog& first);

}  // namespace ripplemap::controller
