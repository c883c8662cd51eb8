#include "mesh/bench/cluster_watch.h"

#include <algorithm>

#include "plumbing/base/clock.h"

namespace ripplemesh::bench {

using namespace ripplemap;
using Json = nlohmann::ordered_json;

namespace {

double CpuSeconds(const std::map<std::string, Testbed::Usage>& usages) {
  double seconds = 0;
  for (const auto& [role, usage] : usages) seconds += usage.cpu_seconds;
  return seconds;
}

}  // namespace

void ClusterWatch::Durations::Follow(std::map<std::string, double>& metrics) {
  const double added = metrics[metric + "_count"] - count;
  if (added <= 0) return;
  count += added;
  seconds.push_back((metrics[metric + "_sum"] - sum) / added);
  sum = metrics[metric + "_sum"];
}

Json ClusterWatch::Durations::Figures() const {
  if (seconds.empty()) return {{"count", 0}};
  std::vector<double> sorted = seconds;
  std::ranges::sort(sorted);
  return {{"count", count},
          {"mean_s", sum / count},
          {"p90_s", sorted[sorted.size() * 9 / 10]},
          {"max_s", sorted.back()}};
}

ClusterWatch::ClusterWatch(Testbed& testbed)
    : testbed_(testbed),
      start_(SystemClock().Steady()),
      before_(testbed.UsageByRole()),
      nodes_before_(testbed.UsageByNode()),
      cpu_seconds_{{start_, CpuSeconds(before_)}} {}

void ClusterWatch::Look() {
  std::map<std::string, double> metrics = testbed_.MetricsOf("controller");
  rounds_.Follow(metrics);
  publishing_.Follow(metrics);
  report_delays_.Follow(metrics);
  state_bytes_ = std::max(state_bytes_, metrics["ripplemap_state_bytes"]);
  cpu_seconds_[SystemClock().Steady()] = CpuSeconds(testbed_.UsageByRole());
}

Json ClusterWatch::Figures() {
  Look();
  const double seconds = static_cast<double>(SystemClock().Steady() - start_) / kSecond;
  Json figures = {{"rounds", rounds_.Figures()},
                  {"publishing", publishing_.Figures()},
                  {"report_delays", report_delays_.Figures()},
                  {"state_mib", state_bytes_ / kMebibyte}};
  Testbed::Usage all;
  for (const auto& [role, usage] : testbed_.UsageByRole()) {
    const double cpu_seconds = usage.cpu_seconds - before_.at(role).cpu_seconds;
    figures[role] = {{"cores", cpu_seconds / seconds}, {"peak_mib", usage.peak_mib}};
    all += {cpu_seconds, usage.peak_mib};
  }
  for (const pb::Cluster::Node& node : testbed_.started()) {
    if (node.role() != "controller") continue;
    const Testbed::Usage usage = testbed_.UsageByNode().at(node.name());
    const double cores = (usage.cpu_seconds - nodes_before_.at(node.name()).cpu_seconds) / seconds;
    figures["each_controller"].push_back({{"cores", cores}, {"peak_mib", usage.peak_mib}});
  }
  figures["cores"] = all.cpu_seconds / seconds;
  const auto& [end, used_by_end] = *cpu_seconds_.rbegin();
  const auto& [begin, used_by_begin] = *std::prev(cpu_seconds_.upper_bound(std::max(start_, end - kMinute)));
  figures["cores_at_end"] = (used_by_end - used_by_begin) * kSecond / static_cast<double>(end - begin);
  figures["peak_mib"] = all.peak_mib;
  return figures;
}

}  // namespace ripplemesh::bench
