#pragma once

#include <set>
#include <tuple>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// An exporter may send to several collectors, each of which seals its own piece of a host's span. Within a
// piece, each record is of a connection of its own.
class ExportedRecords {
 public:
  // Takes out of one piece what earlier ones had. Returns whether this is the first, or has anything left.
  bool KeepNew(std::vector<Batch>& batches);

 private:
  std::multiset<std::tuple<Endpoints, Direction, Micros>> flows_;
  std::set<CensusRecord> census_;
  bool first_ = true;
};

}  // namespace ripplemap
