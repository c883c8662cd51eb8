#pragma once

#include <set>
#include <span>

#include "formats/records/batch.h"

namespace ripplemap {

// The channels whose exported connections no server was seen to answer. A flow can't carry a doubt, so its
// piece has a mark for each such channel: a census record in doubt, which counts nothing. Its `answered` says
// that an answer may have gone unseen, as the host's exporters have never shown any. So does that of a count.
class Unanswered {
 public:
  static CensusRecord MarkOf(const Endpoints& ends, Direction direction, bool may_be_answered = false) {
    return {.client = ends.client,
            .server = ends.server,
            .server_port = ends.server_port,
            .direction = direction,
            .answered = may_be_answered,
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

  bool Has(const FlowRecord& flow) const { return IsMarked(flow, false); }
  // Those, and the ones whose answers no exporter would have shown.
  bool MayHave(const FlowRecord& flow) const { return Has(flow) || IsMarked(flow, true); }

 private:
  bool IsMarked(const FlowRecord& flow, bool may_be_answered) const {
    return !marks_.empty() && !flow.refused &&
           marks_.contains(MarkOf(flow.ends, flow.direction, may_be_answered));
  }

  std::set<CensusRecord> marks_;
};

}  // namespace ripplemap
