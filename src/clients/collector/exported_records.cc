#include "clients/collector/exported_records.h"

#include <algorithm>
#include <utility>

#include "formats/records/export_boot.h"
#include "formats/records/unanswered.h"

namespace ripplemap {
namespace {

CensusRecord ChannelOf(const CensusRecord& record, Doubt doubt) {
  CensusRecord channel = {record.client, record.server, record.server_port, record.direction, record.udp};
  channel.doubt = doubt;
  return channel;
}

}  // namespace

bool ExportedRecords::KeepNew(std::vector<Batch>& batches) {
  // Each earlier record stands for one of these at most, and first for one with the very same start.
  auto unmatched = flows_;
  for (const Micros within : {Micros{0}, kSameStart}) {
    for (Batch& batch : batches) {
      std::erase_if(batch.flows, [&](const FlowRecord& flow) {
        const auto first = unmatched.lower_bound({flow.ends, flow.direction, flow.start - within});
        if (first == unmatched.upper_bound({flow.ends, flow.direction, flow.start + within})) return false;
        unmatched.erase(first);
        return true;
      });
    }
  }
  bool any = std::exchange(first_, false);
  for (Batch& batch : batches) {
    for (CensusRecord& record : std::exchange(batch.census, {})) {
      const bool is_mark = Unanswered::IsMark(record);
      record.count = CountNew(record, batch.header.piece.boot);
      if (is_mark || record.count > 0) batch.census.push_back(record);
      any |= record.count > 0;
    }
    for (const FlowRecord& flow : batch.flows) flows_.emplace(flow.ends, flow.direction, flow.start);
    any |= !batch.flows.empty();
  }
  return any;
}

uint32_t ExportedRecords::CountNew(const CensusRecord& record, uint64_t boot) {
  const uint64_t log = boot & kBitsOfLog;
  Counts& counts = census_[ChannelOf(record, record.doubt)];
  uint32_t& share = counts.of_share[boot & kBitsOfShare];
  if (record.count > share) counts.of_log[log] += record.count - std::exchange(share, record.count);
  int64_t more = counts.of_log[log] - counts.given;
  if (record.doubt != Doubt::kConfirmed) {  // another collector may have confirmed the same ones
    Counts& confirmed = census_[ChannelOf(record, Doubt::kConfirmed)];
    more -= confirmed.given - confirmed.of_log[log];
  }
  more = std::clamp<int64_t>(more, 0, record.count);
  counts.given += more;
  return more;
}

}  // namespace ripplemap
