#include "questions/monitor/edge_metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>

#include "engine/health/call_counts.h"
#include "questions/monitor/rule_check.h"

namespace ripplemap::monitor {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using enum prometheus::MetricType;

// Bounds double from 256 µs to 8 s.
constexpr uint32_t kFirstBound = 8 * kBucketsPerDoubling;

ClientMetric& AddSeries(MetricFamily& family, std::vector<ClientMetric::Label> labels = {}) {
  return family.metric.emplace_back(ClientMetric{.label = std::move(labels)});
}

ClientMetric::Histogram HistogramOf(const pb::CallCounts& counts) {
  ClientMetric::Histogram histogram{.sample_count = TimedRequests(counts), .sample_sum = counts.latency_s()};
  uint64_t below = 0;
  int next = 0;
  for (uint32_t bound = kFirstBound; bound < kLatencyBuckets; bound += kBucketsPerDoubling) {
    for (; next < counts.buckets_size() && counts.first_bucket() + next < bound; ++next)
      below += counts.buckets(next);
    histogram.bucket.push_back({below, BucketStartInSeconds(bound)});
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
  return histogram;
}

void AddEdges(const query::Graph& graph, const pb::HealthCounts& counts,
              std::vector<MetricFamily>& families) {
  MetricFamily requests{"traces_service_graph_request_total", "Requests, and connections that failed",
                        Counter};
  MetricFamily failed{"traces_service_graph_request_failed_total", "Connections that failed to open",
                      Counter};
  MetricFamily seconds{"traces_service_graph_request_client_seconds",
                       "From a request until its reply begins, at the caller", Histogram};
  for (const pb::HealthCounts::Edge& edge : counts.edges()) {
    const bool known = edge.caller() != kNoService;
    const std::vector<ClientMetric::Label> labels = {
        {"client", known ? graph.name(edge.caller()) : "unknown"},
        {"server", graph.name(edge.callee())},
        {"connection_type", known ? "" : "virtual_node"}};
    const pb::CallCounts& total = edge.total();
    AddSeries(requests, labels).counter.value = static_cast<double>(total.requests() + total.refusals());
    AddSeries(failed, labels).counter.value = static_cast<double>(total.refusals());
    // Otherwise those that were timed would pass for all.
    if (AreAllTimed(total)) AddSeries(seconds, labels).histogram = HistogramOf(total);
  }
  MetricFamily left_out{"ripplemap_edges_left_out", "Edges that are too quiet for this scrape's limit",
                        Gauge};
  AddSeries(left_out).gauge.value = counts.edge_count() - counts.edges_size();
  MetricFamily missing{"ripplemap_edge_shards_missing", "Shards that did not answer with their edges", Gauge};
  AddSeries(missing).gauge.value = counts.shards_missing();
  for (MetricFamily* family : {&requests, &failed, &seconds, &left_out, &missing})
    families.push_back(std::move(*family));
}

void AddRules(const pb::RuleCheck& check, std::vector<MetricFamily>& families) {
  MetricFamily breaches{"ripplemap_rule_breaches", "Pairs that break a rule of what should never happen",
                        Gauge};
  MetricFamily doubts{"ripplemap_rule_doubts", "Pairs that may break it, and gaps that could hide one",
                      Gauge};
  MetricFamily unchecked{"ripplemap_rule_unchecked", "1 if the rule can't be checked", Gauge};
  for (const pb::RuleCheck::Rule& rule : check.rules()) {
    const std::vector<ClientMetric::Label> labels = {{"rule", rule.name()}};
    AddSeries(breaches, labels).gauge.value = rule.breach_count();
    AddSeries(doubts, labels).gauge.value = rule.doubt_count() + rule.gap_count();
    AddSeries(unchecked, labels).gauge.value = rule.verdict() == kUnchecked;
  }
  families.insert(families.end(), {breaches, doubts, unchecked});
}

void AddCauses(const pb::Causes& causes, std::vector<MetricFamily>& families) {
  MetricFamily& family = families.emplace_back(MetricFamily{
      "ripplemap_cause", "A service that `cause` names: 1 and the others that it affects", Gauge});
  for (const pb::Causes::Cause& cause : causes.causes()) {
    AddSeries(family, {{"service", cause.service()}, {"change", cause.change()}}).gauge.value =
        1 + cause.affected_count();
  }
}

}  // namespace

std::string ToPrometheus(const query::Graph& graph, const pb::HealthCounts& counts,
                         const pb::RuleCheck& check, const pb::Causes& causes) {
  std::vector<MetricFamily> families;
  AddEdges(graph, counts, families);
  AddRules(check, families);
  AddCauses(causes, families);
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace ripplemap::monitor
