// Flows, reply trials and the census as tables. Times are stored relative to the span.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// One encoded table. The functions that read it throw Error unless it holds `count` records.
struct StoredRows {
  std::string_view bytes;
  size_t count = 0;
  SpanId span = 0;
  BatchFormat format = BatchFormat::kRmb2;
};

std::string EncodeFlows(std::span<const FlowRecord> flows, std::span<const FlowChannel> more, SpanId span);
std::string EncodeReplyTrials(std::span<const ReplyRecord> replies, SpanId span);
std::string EncodeCensus(std::span<const CensusRecord> census);

std::vector<FlowRecord> DecodeFlows(const StoredRows& table);
// Counts the completed and the refused connections of each route, which is much quicker than listing them.
void CountFlows(const StoredRows& table, Batch& batch);
std::vector<ReplyRecord> DecodeReplyTrials(const StoredRows& table);
std::vector<CensusRecord> DecodeCensus(const StoredRows& table);

}  // namespace ripplemap
