#include "plumbing/metrics/metrics.h"

#include <prometheus/text_serializer.h>

namespace ripplemap {
namespace {

template <typename Builder>
auto& Family(Builder builder, const std::string& name, const std::string& help,
             prometheus::Registry& registry) {
  return builder.Name("ripplemap_" + name).Help(help).Register(registry);
}

}  // namespace

prometheus::Counter& Metrics::Counter(const std::string& name, const std::string& help,
                                      const prometheus::Labels& labels) {
  return Family(prometheus::BuildCounter(), name, help, registry_).Add(labels);
}

prometheus::Gauge& Metrics::Gauge(const std::string& name, const std::string& help,
                                  const prometheus::Labels& labels) {
  return Family(prometheus::BuildGauge(), name, help, registry_).Add(labels);
}

prometheus::Histogram& Metrics::Durations(const std::string& name, const std::string& help,
                                          const prometheus::Labels& labels) {
  const prometheus::Histogram::BucketBoundaries buckets = {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1,
                                                           0.25,  0.5,    1,     2.5,  5,     10};
  return Family(prometheus::BuildHistogram(), name, help, registry_).Add(labels, buckets);
}

void Metrics::SetProblem(const std::string& part, const std::string& problem) {
  Set(problems_, part, problem);
}

void Metrics::SetOutsideProblem(const std::string& part, const std::string& problem) {
  Set(outside_problems_, part, problem);
}

void Metrics::Set(ByPart& problems, const std::string& part, const std::string& problem) {
  const std::scoped_lock lock(mutex_);
  Gauge("problem", "1 while a part of the node has a problem, which /healthz describes.", {{"part", part}})
      .Set(problem.empty() ? 0 : 1);
  if (problem.empty()) {
    problems.erase(part);
  } else {
    problems[part] = problem;
  }
}

std::map<std::string, std::string> Metrics::Problems() const {
  const std::scoped_lock lock(mutex_);
  return problems_;
}

std::map<std::string, std::string> Metrics::OutsideProblems() const {
  const std::scoped_lock lock(mutex_);
  return outside_problems_;
}

std::string Metrics::Text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

}  // namespace ripplemap
