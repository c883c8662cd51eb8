#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "engine/catalog/catalog.h"
#include "formats/records/batch.h"
#include "formats/shipping/shipper.h"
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
    bool ships = false;  // agents time and thin their records as their plans say

    Mesh Generate() const;
  };

  explicit Traffic(const Options& options);
  // Only the records of the portion's hosts, as their agents ship them, simulated on one thread. The portion
  // must outlive it.
  Traffic(Mesh mesh, const sim::Portion& portion, double connections_per_request, uint64_t seed);

  const Mesh& mesh() const { return mesh_; }
  const ripplemap::Catalog& catalog() const { return catalog_; }
  void Apply(ripplemap::pb::HostPlan plan);

  // Uses up two spans. From then on each instance makes as many trials as the engine ever asks for, on its
  // requests and on its replies to its busiest client host.
  void StartTrialsEverywhere();

  // Each host's records of the next span, as one batch of any size.
  std::vector<ripplemap::Batch> NextRecords() { return RecordsOf(NextSpan()); }
  // The two halves of that. The second may run beside the next call of the first, and beside Apply().
  sim::SealedSpan NextSpan();
  std::vector<ripplemap::Batch> RecordsOf(sim::SealedSpan sealed);

 private:
  void Ship(ripplemap::HostId host, ripplemap::Batch& batch);
  // The simulator knows an owner by its place, and not by its key.
  void RenameFollows(ripplemap::pb::HostPlan& plan) const;

  std::optional<uint32_t> channel_limit_;
  Mesh mesh_;
  ripplemap::Catalog catalog_;
  const sim::Portion* portion_ = nullptr;
  sim::Network network_;
  std::optional<double> connections_per_request_;
  std::vector<ripplemap::Shipper> shippers_;  // by host, with Options::ships
  bool has_shipped_ = false;
  std::mutex mutex_;
  std::vector<ripplemap::pb::HostPlan> new_plans_;                          // for them, under the mutex
  std::map<ripplemap::HostId, std::map<uint32_t, uint32_t>> owner_places_;  // by key, likewise
};

}  // namespace ripplemesh::bench
