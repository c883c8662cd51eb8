#include "roles/agent/health.h"

#include <array>

namespace ripplemap {
namespace {

pb::AgentHealth::Instance Read(const Programs& programs, uint32_t id) {
  const InstanceState counts = programs.instances().Find(id).value_or(Instance{}).state;
  pb::AgentHealth::Instance instance;
  // A call to a host with no agent is no request of this one's, but its hold is this agent's.
  if ((counts.name.udp & kCalledSocket) == 0) instance.set_requests(counts.requests);
  instance.set_trials(counts.trials);
  instance.set_holds(counts.holds);
  return instance;
}

template <typename Counts>
void AddGrowth(Counts& sum, const pb::AgentHealth::Instance& before, const pb::AgentHealth::Instance& after) {
  sum.set_requests(sum.requests() + after.requests() - before.requests());
  sum.set_trials(sum.trials() + after.trials() - before.trials());
  sum.set_holds(sum.holds() + after.holds() - before.holds());
}

}  // namespace

InstanceCounts::InstanceCounts(const Programs& programs) : programs_(programs) {
  for (const uint32_t id : programs.instances().Keys(kMaxInstances)) last_read_[id] = Read(programs, id);
}

void InstanceCounts::SetPlan(const pb::HostPlan& plan, const std::vector<uint32_t>& ids) {
  std::map<uint32_t, pb::AgentHealth::Instance> planned;
  for (int i = 0; i < plan.instances_size(); ++i) {
    if (ids[i] == 0) continue;
    pb::AgentHealth::Instance& instance = planned[ids[i]] = planned_[ids[i]];
    instance.set_service(plan.instances(i).service());
    instance.set_port(plan.instances(i).listeners(0).port());
  }
  planned_ = std::move(planned);
}

void InstanceCounts::Report(pb::AgentHealth& health) {
  std::erase_if(last_read_, [&](const auto& entry) { return !programs_.instances().Find(entry.first); });
  for (const uint32_t id : programs_.instances().Keys(kMaxInstances)) last_read_.try_emplace(id);
  for (auto& [id, before] : last_read_) {
    const pb::AgentHealth::Instance now = Read(programs_, id);
    AddGrowth(totals_, before, now);
    if (const auto planned = planned_.find(id); planned != planned_.end()) {
      AddGrowth(planned->second, before, now);
      *health.add_instances() = planned->second;
    }
    before = now;
  }
  health.MergeFrom(totals_);
}

void ExportMetrics(const pb::AgentHealth& health, const volatile Counters& counters,
                   const Follower::Counts& threads, Metrics& metrics) {
  const auto count = [&](const char* name, const char* help, uint64_t total,
                         const prometheus::Labels& labels = {}) {
    prometheus::Counter& counter = metrics.Counter(fmt::format("agent_{}_total", name), help, labels);
    counter.Increment(static_cast<double>(total) - counter.Value());
  };
  count("requests", "Requests that earned budget", health.requests());
  count("holds", "Requests held", health.holds());
  count("overruns", "Holds that lasted over 5 ms", health.overruns());
  count("failed_holds", "Marks that the delay line would not take", counters.failed_holds);
  count("cut_holds", "Holds ended early, so that a later request would not wait beyond the budget",
        counters.cut_holds);
  count("records", "Records put into batches", health.records());
  count("dropped_records", "Records and kernel events lost", health.dropped_records());
  count("incomplete_spans", "Spans sealed as incomplete", health.incomplete_spans());
  count("thread_events", "Kernel events of the processes whose threads were followed", threads.events);
  count("thread_gaps", "Times that a followed process's events broke off", threads.gaps);
  constexpr std::array<const char*, kTrialOutcomeCount> kOutcomes = {"late_timers", "no_lease", "no_budget",
                                                                     "no_lane",     "sham",     "marked"};
  for (size_t outcome = 0; outcome < kOutcomes.size(); ++outcome) {
    count("decisions", "Moments that were drawn for a trial, by outcome", counters.outcomes[outcome],
          {{"outcome", kOutcomes[outcome]}});
  }

  const auto gauge = [&](const char* name, const char* help, double value) {
    metrics.Gauge(fmt::format("agent_{}", name), help).Set(value);
  };
  gauge("marking", "1 while the injector may mark", health.marking() ? 1 : 0);
  gauge("refused", "1 while timers are too late for any hold", health.refused() ? 1 : 0);
  gauge("hold_seconds", "The longest hold that it would make now", health.hold_us() / double{kSecond});
  gauge("longest_hold_seconds", "The longest hold so far", health.longest_hold_us() / double{kSecond});
  gauge("spooled_bytes", "Batches awaiting acknowledgement", static_cast<double>(health.spooled_bytes()));
  metrics.SetProblem("marking", health.why_not_marking());
  metrics.SetProblem("following", health.why_not_following());
}

}  // namespace ripplemap
