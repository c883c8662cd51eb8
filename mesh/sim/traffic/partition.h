#pragma once

#include <cstdint>
#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/sim/traffic/nanos.h"

namespace ripplemesh::sim {

// Hosts, grouped into regions that can be simulated apart, and regions into zones. Regions share a zone if
// they are no farther apart than two hosts of a site, so zones need to wait for each other far less often.
class Partition {
 public:
  struct Zone {
    std::vector<uint32_t> regions;
    Nanos lookahead = kNever;  // no packet crosses between them in less
  };

  // `region_of_host` may skip numbers. If it is empty, all hosts are in one region.
  // Throws Error if a packet between two regions takes no time.
  Partition(const Mesh& mesh, const std::vector<uint32_t>& region_of_host);

  uint32_t regions() const { return static_cast<uint32_t>(zone_of_region_.size()); }
  uint32_t RegionOf(uint32_t host) const { return region_of_host_[host]; }
  const std::vector<Zone>& zones() const { return zones_; }
  uint32_t ZoneOf(uint32_t region) const { return zone_of_region_[region]; }
  // No packet crosses between zones in less.
  Nanos lookahead() const { return lookahead_; }

 private:
  std::vector<uint32_t> region_of_host_;
  std::vector<uint32_t> zone_of_region_;
  std::vector<Zone> zones_;
  Nanos lookahead_ = kNever;
};

// The regions in which the mesh is simulated fastest on so many threads, judged by its rates and round trips.
std::vector<uint32_t> ChooseRegions(const Mesh& mesh, unsigned threads = 16);

}  // namespace ripplemesh::sim
