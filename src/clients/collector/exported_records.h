#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// An exporter may send to several collectors, each of which seals its own piece of a host's span. Within a
// piece, each record is of a connection of its own. Counts name no connections, so they add up over one
// collector's pieces, and the collector with the most decides.
class ExportedRecords {
 public:
  // Takes out of one piece what earlier ones had. Returns whether this is the first, or has anything left.
  bool KeepNew(std::vector<Batch>& batches);

 private:
  struct Counts {
    std::map<uint64_t, uint32_t> of_share;
    std::map<uint64_t, int64_t> of_log;
    int64_t given = 0;
  };

  // How many of its connections no earlier piece had.
  uint32_t CountNew(const CensusRecord& record, uint64_t boot);

  std::multiset<std::tuple<Endpoints, Direction, Micros>> flows_;
  std::map<CensusRecord, Counts> census_;  // by channel and doubt
  bool first_ = true;
};

}  // namespace ripplemap
