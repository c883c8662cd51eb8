#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "mesh/baselines/baseline.h"

namespace ripplemesh::baselines {
namespace {

constexpr double kFewestFlows = 50;

class NsdMiner final : public Baseline {
 public:
  explicit NsdMiner(const Catalog& catalog) : catalog_(catalog), hosts_(catalog.host_count()) {
    for (HostId id = 0; id < hosts_.size(); ++id) {
      for (const ServiceId service : catalog.ServicesOn(id))
        hosts_[id].instances.push_back({.service = service});
    }
  }

  void Analyze(const HostSpan& span, const Flows& flows) override {
    HostState& host = hosts_[span.host];
    auto next = flows.inbound.begin();
    for (const Flow& out : flows.outbound) {
      for (; next != flows.inbound.end() && next->start <= out.start; ++next) Open(*next, host);
      if (out.end) Credit(out, host);
    }
    for (; next != flows.inbound.end(); ++next) Open(*next, host);
  }

  std::vector<Ranking> Rank() const override {
    std::vector<Ranking> rankings = {{"log weight / log flows"}, {"weight / flows"}};
    std::vector<Instance> totals(catalog_.service_count());
    for (const HostState& host : hosts_) {
      for (const Instance& instance : host.instances) {
        Instance& total = totals[instance.service];
        total.flows += instance.flows;
        for (const auto& [to, weight] : instance.weights) total.weights[to] += weight;
      }
    }
    for (ServiceId from = 0; from < totals.size(); ++from) {
      const double flows = totals[from].flows;
      if (flows < kFewestFlows) continue;
      for (const auto& [to, weight] : totals[from].weights) {
        if (to == from) continue;
        rankings[0].candidates.push_back({from, to, std::log(weight) / std::log(flows)});
        rankings[1].candidates.push_back({from, to, weight / flows});
      }
    }
    return rankings;
  }

 private:
  struct Instance {
    ServiceId service = 0;
    double flows = 0;
    std::vector<Micros> ends;  // of the inbound flows in progress, latest first
    size_t enclosing = 0;      // how many of them enclose the outbound flow at hand
    absl::flat_hash_map<ServiceId, double> weights;
  };
  struct HostState {
    std::vector<Instance> instances;
  };

  static void DropEnded(Micros now, Instance& instance) {
    while (!instance.ends.empty() && instance.ends.back() < now) instance.ends.pop_back();
  }

  static void Open(const Flow& in, HostState& host) {
    const auto instance = std::ranges::find(host.instances, in.service, &Instance::service);
    if (instance == host.instances.end() || !in.end) return;
    instance->flows += 1;
    DropEnded(in.start, *instance);
    instance->ends.insert(std::ranges::upper_bound(instance->ends, *in.end, std::greater()), *in.end);
  }

  static void Credit(const Flow& out, HostState& host) {
    size_t all_enclosing = 0;
    for (Instance& instance : host.instances) {
      DropEnded(out.start, instance);
      instance.enclosing =
          std::ranges::upper_bound(instance.ends, *out.end, std::greater()) - instance.ends.begin();
      // A local flow is inbound too, and doesn't enclose itself.
      if (out.local && instance.service == out.service && instance.enclosing > 0) --instance.enclosing;
      all_enclosing += instance.enclosing;
    }
    for (Instance& instance : host.instances) {
      if (instance.enclosing == 0) continue;
      instance.weights[out.service] +=
          static_cast<double>(instance.enclosing) / static_cast<double>(all_enclosing);
    }
  }

  const Catalog& catalog_;
  std::vector<HostState> hosts_;
};

}  // namespace

std::unique_ptr<Baseline> MakeNsdMiner(const Catalog& catalog) { return std::make_unique<NsdMiner>(catalog); }

}  // namespace ripplemesh::baselines
