#include "clients/collector/exported_records.h"

#include <utility>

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
  for (Batch& batch : batches) {
    std::erase_if(batch.census, [&](const CensusRecord& record) {
      return census_.contains(ChannelOf(record, Doubt::kConfirmed)) ||
             census_.contains(ChannelOf(record, record.doubt));
    });
  }
  bool any = std::exchange(first_, false);
  for (const Batch& batch : batches) {
    for (const FlowRecord& flow : batch.flows) flows_.emplace(flow.ends, flow.direction, flow.start);
    for (const CensusRecord& record : batch.census) census_.insert(ChannelOf(record, record.doubt));
    any |= !batch.flows.empty() || !batch.census.empty();
  }
  return any;
}

}  // namespace ripplemap
