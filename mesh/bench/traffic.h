#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "engine/catalog/catalog.h"
#include "formats/records/batch.h"
#include "mesh/generate/generate.h"
#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/network.h"

namespace ripplemesh::bench {

// A Kestrel-shaped mesh's traffic as agents' records. Not thread-safe.
class Traffic {
 public:
  struct Options {
    uint32_t services = GenerateOptions().services;
    uint32_t hosts = GenerateOptions().hosts;
    double requests_per_s = GenerateOptions().rate;
    double pooling = GenerateOptions().pooling;
    ripplemap::Sensor sensor = ripplemap::Sensor::kOwners;
    std::optional<uint32_t> channel_limit;  // in place of the plans' own
    uint64_t seed = 1;

    Mesh Generate() const;
  };

  explicit Traffic(const Options& options);

  const Mesh& mesh() const { return mesh_; }
  const ripplemap::Catalog& catalog() const { return catalog_; }
  void Apply(ripplemap::pb::HostPlan plan);

  // Uses up two spans. From then on each instance makes as many trials as the engine ever asks for, on its
  // requests and on its replies to its busiest client host.
  void StartTrialsEverywhere();

  // Each host's records of the next span, as one batch of any size.
  std::vector<ripplemap::Batch> NextRecords() { return RecordsOf(NextSpan()); }
  // The two halves of that. The second may run beside the next call of the first. It passes each host
  // on to `then`, from any thread.
  sim::SealedSpan NextSpan();
  std::vector<ripplemap::Batch> RecordsOf(sim::SealedSpan sealed,
                                          const std::function<void(ripplemap::HostSpan)>& then = {}) const;

 private:
  std::optional<uint32_t> channel_limit_;
  Mesh mesh_;
  ripplemap::Catalog catalog_;
  sim::Network network_;
  std::optional<double> connections_per_request_;
};

}  // namespace ripplemesh::bench
