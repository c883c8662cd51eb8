// Divides a mesh that is too large for one machine into portions that can be simulated apart.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh::sim {

// A run of a mesh's hosts. Their neighbours elsewhere are stand-ins, which record nothing and hold nothing. A
// stand-in calls at random times, at the true mean rate, and answers after a random time of the true mean
// and spread. So a delay passes from one host to another only within a portion.
struct Portion {
  // It makes one call, always to the instance on `server`.
  struct Caller {
    Client client;
    uint32_t server = 0;
  };

  uint32_t first_host = 0;
  uint32_t end_host = 0;
  std::vector<Caller> callers;
  std::vector<WorkStep> answers;  // for each endpoint of the mesh in turn, one for each site

  bool Has(uint32_t host) const { return first_host <= host && host < end_host; }
};

// The mesh must outlive it, and have no closed clients, moves, or calls that come and go. Thread-safe.
class Divider {
 public:
  // The portions take about equal work. Throws Error if there are fewer hosts than that.
  Divider(const Mesh& mesh, uint32_t portions);

  Portion Take(uint32_t index) const;
  // In the whole mesh.
  double ConnectionsPerRequest() const { return rates_.TotalConnections() / rates_.TotalRequests(); }
  // Of the pairs of instances of which one calls the other, the share that have both in one portion.
  double ShareOfLinksKept() const;

 private:
  // One process's requests to one instance, by one call of its steps.
  struct Stream {
    const std::string& process;
    const Client* client;  // null for a service
    const Call& call;
    uint32_t from;
    uint32_t to;
    double rate;  // without the client's signal
  };
  void ForEachStream(const std::function<void(const Stream&)>& visit) const;

  const Mesh& mesh_;
  Traffic rates_;
  std::vector<WorkStep> answers_;
  std::vector<uint32_t> bounds_;  // each portion's first host, and then the end of the last
};

}  // namespace ripplemesh::sim
