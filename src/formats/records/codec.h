// A batch's bytes, which are the same on the wire and on disk. docs/internals/formats.md describes them.
// Everything here is thread-safe, and safe on any input: bytes that aren't a batch throw Error.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/batch.h"
#include "formats/records/rows.h"

namespace ripplemap {

// Throws Error if the batch is over a limit in batch.h. `more_flows` are added to its flows.
std::string EncodeBatch(const Batch& batch, std::span<const FlowChannel> more_flows = {});
Batch DecodeBatch(std::string_view bytes);
// The same, but if its sensor records requests, its flows are only counted.
Batch DecodeForAnalysis(std::string_view bytes);

struct RecordCounts {
  uint32_t flows = 0;
  uint32_t replies = 0;  // reply trials
  uint32_t census = 0;
  uint32_t owners = 0;
  uint32_t channels = 0;
  uint32_t messages = 0;  // the channels' requests, replies and trials
  uint32_t requests = 0;  // among those

  // What figures and status call a record: a connection, or a request with its reply, as one end saw it.
  uint32_t records() const { return flows + requests; }
};

// The two halves of EncodeBatch. Times are stored relative to the span's start, so records that are given a
// header of another span move with it.
struct EncodedRecords {
  RecordCounts counts;
  std::string reply_tables;
  std::string flow_table;
  std::string census_table;
  std::string owner_table;
  std::string trace_table;
  std::string channel_table;
  std::string notes;
};
EncodedRecords EncodeRecords(const Batch& batch, std::span<const FlowChannel> more_flows = {});
std::string AssembleBatch(const BatchHeader& header, const EncodedRecords& records);
// The inverse of AssembleBatch, for the newest format.
EncodedRecords TakeApartBatch(std::string_view bytes);

// What can be known about a batch without decoding its records.
struct BatchSummary : RecordCounts {
  BatchHeader header;
  uint32_t head_bytes = 0;  // the head is the batch's prefix that holds its header and its reply trials
  uint32_t bytes = 0;
  uint64_t checksum = 0;       // covers the whole batch
  uint64_t body_checksum = 0;  // the same for the same records under another header
};

// Checks the checksums of a whole batch.
BatchSummary CheckBatch(std::string_view bytes);

// One client address's reply trials, still encoded. DecodeReplyTrials reads them.
struct ClientReplies {
  Address client;
  StoredRows table;
};

// These look only at the head, with which `bytes` must start.
BatchSummary CheckHead(std::string_view bytes);
// The results point into `bytes`. There are none for the first format, whose trials are never analysed.
std::vector<ClientReplies> RepliesByClient(std::string_view bytes);

// For scanning a log: every batch starts with kBatchMagic, and its first kBatchPrefixBytes give its length.
inline constexpr std::string_view kBatchMagic = "RMB";
inline constexpr size_t kBatchPrefixBytes = 28;
// Returns 0 if `bytes` doesn't start with such a prefix, of a format that this version knows.
size_t BatchLength(std::string_view bytes);

}  // namespace ripplemap
