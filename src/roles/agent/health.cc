#include "roles/agent/health.h"

#include <array>

namespace ripplemap {
namespace {

pb::AgentHealth::Instance Read(const Programs& programs, uint32_t port) {
  const Instance counts = programs.budgets().Find(port).value_or(Instance{});
  pb::AgentHealth::Instance instance;
  instance.set_port(port);
  instance.set_requests(counts.requests);
  instance.set_trials(counts.trials);
  instance.set_holds(counts.holds);
  return instance;
}

}  // namespace

InstanceCounts::InstanceCounts(const Programs& programs) : programs_(programs) {
  for (const uint32_t port : programs.budgets().Keys(kMaxPorts)) at_start_[port] = Read(programs, port);
}

void InstanceCounts::SetPlan(const pb::HostPlan& plan) {
  service_by_port_.clear();
  for (const pb::InstancePlan& instance : plan.instances()) {
    service_by_port_[instance.port()] = instance.service();
    at_start_.try_emplace(instance.port());
  }
}

void InstanceCounts::Report(pb::AgentHealth& health) const {
  for (const auto& [port, start] : at_start_) {
    pb::AgentHealth::Instance instance = Read(programs_, port);
    instance.set_requests(instance.requests() - start.requests());
    instance.set_trials(instance.trials() - start.trials());
    instance.set_holds(instance.holds() - start.holds());
    health.set_requests(health.requests() + instance.requests());
    health.set_trials(health.trials() + instance.trials());
    health.set_holds(health.holds() + instance.holds());
    if (const auto service = service_by_port_.find(port); service != service_by_port_.end()) {
      instance.set_service(service->second);
      *health.add_instances() = std::move(instance);
    }
  }
}

void ExportMetrics(const pb::AgentHealth& health, const volatile Counters& counters, Metrics& metrics) {
  const auto count = [&](const char* name, const char* help, uint64_t total,
                         const prometheus::Labels& labels = {}) {
    prometheus::Counter& counter = metrics.Counter(fmt::format("agent_{}_total", name), help, labels);
    counter.Increment(static_cast<double>(total) - counter.Value());
  };
  count("requests", "New connections to planned instances", health.requests());
  count("holds", "Requests held", health.holds());
  count("overruns", "Holds that lasted over 5 ms", health.overruns());
  count("failed_holds", "Marks that the delay line would not take", counters.failed_holds);
  count("records", "Records put into batches", health.records());
  count("dropped_records", "Records and kernel events lost", health.dropped_records());
  count("incomplete_spans", "Spans sealed as incomplete", health.incomplete_spans());
  constexpr std::array<const char*, kTrialOutcomeCount> kOutcomes = {"not_chosen", "no_lease", "no_budget",
                                                                     "no_lane",    "sham",     "marked"};
  for (size_t outcome = 0; outcome < kOutcomes.size(); ++outcome) {
    count("decisions", "Eligible moments, by outcome", counters.outcomes[outcome],
          {{"outcome", kOutcomes[outcome]}});
  }

  const auto gauge = [&](const char* name, const char* help, double value) {
    metrics.Gauge(fmt::format("agent_{}", name), help).Set(value);
  };
  gauge("marking", "1 while the injector may mark", health.marking() ? 1 : 0);
  gauge("refused", "1 while timers are too late for any hold", health.refused() ? 1 : 0);
  gauge("hold_seconds", "How long a start is held", health.hold_us() / double{kSecond});
  gauge("longest_hold_seconds", "The longest hold so far", health.longest_hold_us() / double{kSecond});
  gauge("spooled_bytes", "Batches awaiting acknowledgement", static_cast<double>(health.spooled_bytes()));
  metrics.SetProblem("marking", health.why_not_marking());
}

}  // namespace ripplemap
