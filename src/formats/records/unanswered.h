#pragma once

#include <set>
#include <span>

#include "formats/records/batch.h"

namespace ripplemap {

// The channels whose exported connections no server was seen to answer. A flow can't carry a doubt, so its
// piece has a mark for each such channel: a census record in doubt, which counts nothing.
class Unanswered {
 public:
  static CensusRecord MarkOf(const Endpoints& ends, Direction direction) {
    return {.client = ends.client,
            .server = ends.server,
            .server_port = ends.server_port,
            .direction = direction,
            .doubt = Doubt::kHandshake};
  }
  static bool IsMark(const CensusRecord& record) {
    return record.count == 0 && record.doubt == Doubt::kHandshake;
  }

  explicit Unanswered(std::span<const Batch> batches) {
    for (const Batch& batch : batches) {
      for (const CensusRecord& record : batch.census) {
        if (IsMark(record)) marks_.insert(record);
      }
    }
  }

  bool Has(const FlowRecord& flow) const {
    return !marks_.empty() && !flow.refused && marks_.contains(MarkOf(flow.ends, flow.direction));
  }

 private:
  std::set<CensusRecord> marks_;
};

}  // namespace ripplemap
