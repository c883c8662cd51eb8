#pragma once

#include <map>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "questions/source/control.h"

namespace ripplemap::traffic {

// The catalogs that were in force over a period, so that a record gets the names of its own time.
class CatalogHistory {
 public:
  // One catalog for all time.
  explicit CatalogHistory(pb::Catalog catalog);
  // The cluster's, and those that it replaced since `from`, as its published maps have them. Each has all
  // the leases since then.
  CatalogHistory(Control& control, Micros from);

  // Null if the catalog of that time is not on record.
  const Catalog* At(Micros instant) const;
  const Catalog& newest() const { return periods_.rbegin()->second.catalog; }
  // Those that followed one that At gave, oldest first.
  std::vector<const Catalog*> After(const Catalog& catalog) const;

 private:
  struct Period {
    Catalog catalog;
    Micros until = INT64_MAX;
  };

  std::map<Micros, Period> periods_;  // by their starts
};

}  // namespace ripplemap::traffic
