// A batch's bytes, which are the same on the wire and on disk. docs/internals/batch-format.md describes them.
// Everything here is thread-safe, and safe on any input: bytes that aren't a batch throw Error.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// Throws Error if the batch is over a limit in batch.h. `channels` are more of its flows.
std::string EncodeBatch(const Batch& batch, std::span<const FlowChannel> channels = {});
Batch DecodeBatch(std::string_view bytes);

// The two halves of EncodeBatch. Times are stored relative to the span's start, so records that are given a
// header of another span move with it.
struct EncodedRecords {
  uint32_t flows = 0;
  uint32_t replies = 0;
  uint32_t census = 0;
  std::string flow_table;
  std::string reply_table;
  std::string census_table;
};
EncodedRecords EncodeRecords(const Batch& batch, std::span<const FlowChannel> channels = {});
std::string AssembleBatch(const BatchHeader& header, const EncodedRecords& records);

// What can be known about a batch without decoding its records.
struct BatchSummary {
  BatchHeader header;
  uint32_t flows = 0;
  uint32_t replies = 0;
  uint32_t census = 0;
  uint32_t head_bytes = 0;  // the head is the batch's prefix that holds its header and its reply trials
  uint32_t bytes = 0;
  uint64_t checksum = 0;  // covers the whole batch
};

// Checks the checksums of a whole batch.
BatchSummary CheckBatch(std::string_view bytes);

// These two look only at the head, with which `bytes` must start.
BatchSummary CheckHead(std::string_view bytes);
std::vector<ReplyRecord> DecodeReplies(std::string_view bytes);

// For scanning a log: every batch starts with kBatchMagic, and its first kBatchPrefixBytes give its length.
inline constexpr std::string_view kBatchMagic = "RMB1";
inline constexpr size_t kBatchPrefixBytes = 28;
// Returns 0 if `bytes` doesn't start with such a prefix.
size_t BatchLength(std::string_view bytes);

}  // namespace ripplemap
