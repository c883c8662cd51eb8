#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>
#include <vector>

#include "mesh/model/endpoint_graph.h"
#include "mesh/model/mesh.h"

namespace ripplemesh {

// The time from a request's start to the start of a call that it makes.
struct Lag {
  double median_ms = 0;
  double spread_ms = 0;  // standard deviation
  double width_ms = 0;   // from the 10th to the 90th percentile
};

// Estimates of how long things take in a snapshot of a mesh, by sampling from a fixed seed. Waits for a
// worker are left out. The snapshot must outlive it.
class Timing {
 public:
  explicit Timing(const Mesh& snapshot);

  // How long a request to an endpoint holds a worker of an instance in `site`, on average.
  double MeanBusyMs(uint32_t endpoint, uint32_t site) const { return At(endpoint, site).mean_busy_ms; }
  // Samples of how long that instance takes to answer; none if the site has no instance.
  const std::vector<float>& ReplyMs(uint32_t endpoint, uint32_t site) const {
    return At(endpoint, site).reply_ms;
  }
  // How long one run of a client's steps takes, on average.
  double MeanRunMs(uint32_t client) const { return mean_run_ms_[client]; }
  // For a call that belongs to a service of the snapshot, at its first instance.
  const Lag& LagOf(const Call& call) const { return lags_.at(&call); }

 private:
  struct Durations {
    std::vector<float> reply_ms;  // samples
    double mean_busy_ms = 0;
  };

  const Durations& At(uint32_t endpoint, uint32_t site) const {
    return durations_[endpoint * mesh_.sites.size() + site];
  }
  double Uniform() { return static_cast<double>(static_cast<uint32_t>(random_())) * 0x1p-32; }
  Durations Sample(const std::vector<Step>& steps, uint32_t host);
  std::vector<float> SampleStep(const Step& step, uint32_t host);
  void SampleCall(const Call& call, uint32_t host, std::vector<float>& longest_ms);

  const Mesh& mesh_;
  EndpointGraph graph_;
  std::mt19937_64 random_;
  std::vector<Durations> durations_;
  std::vector<double> normals_;  // drawn once, as drawing them is slow
  std::vector<double> mean_run_ms_;
  absl::flat_hash_map<const Call*, Lag> lags_;
};

}  // namespace ripplemesh
