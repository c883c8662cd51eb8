// What agents would send for a simulated mesh's traffic.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/catalog/catalog.h"
#include "formats/records/codec.h"
#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/network.h"

namespace ripplemesh::bench {

// One span of every host's records, in the batches that agents make and at the times when they send them. The
// batches lack only their headers, so they can be sent as any span.
struct SpanFeed {
  struct Part {
    ripplemap::Micros due = 0;  // from the span's start; all are within a span's length of each other
    ripplemap::HostId host = 0;
    uint32_t index = 0;
    bool sealed = false;
    ripplemap::EncodedRecords records;
  };
  std::vector<Part> parts;        // in the order in which they are due
  std::vector<uint64_t> digests;  // by host
  uint64_t flows = 0;
  uint64_t trials = 0;
};

// One sum over the batch's records, whatever their order and whichever span they were moved to.
uint64_t Digest(const ripplemap::Batch& batch);

// A Kestrel-shaped mesh's traffic as agents' records. Not thread-safe.
class Traffic {
 public:
  struct Options {
    uint32_t services = 4000;
    uint32_t hosts = 1500;
    double records_per_s = 2e6;  // both ends of a connection record it
    uint64_t seed = 1;

    Mesh Generate() const;
  };

  explicit Traffic(const Options& options);

  const Mesh& mesh() const { return mesh_; }
  const ripplemap::Catalog& catalog() const { return catalog_; }
  void Apply(const ripplemap::pb::HostPlan& plan) { network_.Apply(plan); }

  // Uses up a span, and then makes every request that the budget allows a trial at low odds: on its start,
  // and on its reply too if it comes from the instance's busiest client host.
  void StartTrialsEverywhere();

  // Each host's records of the next span, as one batch of any size.
  std::vector<ripplemap::Batch> NextRecords();

 private:
  Mesh mesh_;
  ripplemap::Catalog catalog_;
  sim::Network network_;
};

SpanFeed EncodeFeed(const std::vector<ripplemap::Batch>& hosts);

}  // namespace ripplemesh::bench
