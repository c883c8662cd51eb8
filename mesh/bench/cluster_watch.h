#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "mesh/bench/testbed.h"

namespace ripplemesh::bench {

// What a cluster uses from now on, and how long its leader takes over rounds and versions. Not thread-safe.
class ClusterWatch {
 public:
  // `testbed` must outlive the watch.
  explicit ClusterWatch(Testbed& testbed);

  // Call it at least once a span. Rounds that end between two looks count as their mean.
  void Look();
  nlohmann::ordered_json Figures();

 private:
  // One of the controllers' histograms, taken apart again.
  struct Durations {
    std::string metric;
    double count = 0;
    double sum = 0;
    std::vector<double> seconds;

    void Follow(std::map<std::string, double>& metrics);
    nlohmann::ordered_json Figures() const;
  };

  Testbed& testbed_;
  const ripplemap::Micros start_;
  const std::map<std::string, Testbed::Usage> before_;
  const std::map<std::string, Testbed::Usage> nodes_before_;
  Durations rounds_{"ripplemap_round_seconds"};
  Durations publishing_{"ripplemap_publish_seconds"};
  Durations report_delays_{"ripplemap_report_delay_seconds"};
  double state_bytes_ = 0;
  std::map<ripplemap::Micros, double> cpu_seconds_;  // of all roles so far, by the time of each look
};

}  // namespace ripplemesh::bench
