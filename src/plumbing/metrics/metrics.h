#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>
#include <prometheus/registry.h>

#include <map>
#include <mutex>
#include <string>

namespace ripplemap {

// One node's Prometheus metrics and its health. Any thread may use it, and the metrics that it returns.
class Metrics {
 public:
  // Each returns the metric "ripplemap_<name>" with those labels, made on first use. Keep the reference,
  // which lasts as long as this object. A counter's name ends in _total.
  prometheus::Counter& Counter(const std::string& name, const std::string& help,
                               const prometheus::Labels& labels = {});
  prometheus::Gauge& Gauge(const std::string& name, const std::string& help,
                           const prometheus::Labels& labels = {});
  // For durations in seconds, with buckets from 1 ms to 10 s.
  prometheus::Histogram& Durations(const std::string& name, const std::string& help,
                                   const prometheus::Labels& labels = {});

  // The node is healthy while no part has a problem. An empty `problem` clears the part's.
  void SetProblem(const std::string& part, const std::string& problem);
  // The same for something outside the node, such as a device that sends to it. The node stays healthy.
  void SetOutsideProblem(const std::string& part, const std::string& problem);
  std::map<std::string, std::string> Problems() const;
  std::map<std::string, std::string> OutsideProblems() const;

  // In Prometheus's text format.
  std::string Text() const;

 private:
  using ByPart = std::map<std::string, std::string>;

  void Set(ByPart& problems, const std::string& part, const std::string& problem);

  prometheus::Registry registry_;
  mutable std::mutex mutex_;
  ByPart problems_;
  ByPart outside_problems_;
};

}  // namespace ripplemap
