#include <algorithm>

#include "formats/records/coarse_starts.h"
#include "formats/records/outline.h"
#include "formats/records/unanswered.h"
#include "roles/collector/sums/sum_store.h"

namespace ripplemap {

std::string SiftBatch(std::string_view bytes, const std::set<std::pair<Address, uint16_t>>& sockets) {
  const auto other = [&](const auto& call) { return !sockets.contains({call.server, call.server_port}); };
  const Outline outline = DecodeOutline(bytes);
  Batch sifted = {.header = outline.batch.header};
  if (std::ranges::all_of(outline.flows, other, [](const FlowCount& one) { return one.flow.ends; }))
    return EncodeBatch(sifted);
  if (HasCoarseStarts(outline.batch)) sifted.notes = kCoarseStarts;
  sifted.flows = DecodeBatch(bytes).flows;
  std::erase_if(sifted.flows, [&](const FlowRecord& flow) { return other(flow.ends); });
  for (const CensusRecord& record : outline.batch.census) {
    if (Unanswered::IsMark(record) && !other(record)) sifted.census.push_back(record);
  }
  return EncodeBatch(sifted);
}

}  // namespace ripplemap
