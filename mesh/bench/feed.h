// What agents would send for a span of traffic.
#pragma once

#include <cstdint>
#include <iosfwd>
#include <vector>

#include "engine/catalog/catalog.h"
#include "formats/records/codec.h"

namespace ripplemesh::bench {

// One span of every host's records, in the batches that agents make and at the times when they send them. The
// batches lack only their headers, so they can be sent as any span.
struct SpanFeed {
  struct Part {
    ripplemap::Micros due = 0;  // from the span's start; all are within a span's length of each other
    ripplemap::HostId host = 0;
    uint32_t index = 0;
    bool sealed = false;
    ripplemap::Sensor sensor = ripplemap::Sensor::kOwners;
    ripplemap::EncodedRecords records;
    size_t bytes = 0;
    size_t thinned_bytes = 0;
  };
  std::vector<Part> parts;        // in the order in which they are due
  std::vector<uint64_t> digests;  // by host
  uint64_t records = 0;           // as RecordCounts::records() counts them
  uint64_t trials = 0;
  // These two count each once, at its server. Requests that were thinned out count too.
  uint64_t connections = 0;
  uint64_t requests = 0;
  uint64_t bytes = 0;
  uint64_t thinned_bytes = 0;  // what is left of them once their messages have expired
};

// One sum over the batch's records, whatever their order, however they were cut into batches, and whichever
// span they were moved to.
uint64_t Digest(const ripplemap::Batch& batch);

// `hosts` has each host's records as one batch of any size.
SpanFeed EncodeFeed(std::vector<ripplemap::Batch> hosts);

// For later runs of the same build. ReadFeed throws Error if the file has no further span of that many hosts.
void WriteFeed(const SpanFeed& feed, std::ostream& file);
SpanFeed ReadFeed(std::istream& file, size_t hosts);

}  // namespace ripplemesh::bench
