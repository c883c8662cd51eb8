#include "mesh/sim/traffic/pulsers.h"

#include <algorithm>
#include <utility>

#include "engine/pulse/pulser_io.h"

namespace ripplemesh::sim {
namespace {

// A slot must be over when its span is sealed.
constexpr double kLargestSkewMs = 900;

}  // namespace

Pulsers::Pulsers(const Mesh& mesh, const Program& program, Injectors& injectors,
                 const TrafficOptions& options)
    : injectors_(injectors), by_host_(mesh.hosts.size()) {
  if (!options.pulses) return;
  for (const Process& process : program.processes()) {
    by_host_[process.host].push_back(instances_.size());
    Instance& instance = instances_.emplace_back(Instance{.service = process.service});
    const double offset_ms = options.skewed_slots ? mesh.hosts[process.host].clock.offset_ms : 0;
    instance.skew = static_cast<ripplemap::Offset>(std::clamp(offset_ms, -kLargestSkewMs, kLargestSkewMs) *
                                                   ripplemap::kMillisecond);
  }
}

void Pulsers::Apply(const ripplemap::pb::HostPlan& plan) {
  for (const ProcessId id : by_host_.at(plan.host()))
    instances_[id].rules = ripplemap::PulseRulesOf(PlanOf(plan, instances_[id].service));
}

Injectors::Verdict Pulsers::Admit(ProcessId id, const Injectors::Passage& passage, bool first_turn) {
  if (injectors_.IsOwnCall(passage.link)) return {};
  Instance& instance = instances_[id];
  const uint64_t slot = SlotOf(static_cast<uint64_t>(InjectorTime(passage.now) + instance.skew));
  if (PulserEnters(&instance.pulser, slot)) {
    const SlotNote note =
        injectors_.DecideSlot(passage, *PulseRuleAt(&instance.rules, slot), instance.pulser);
    if (note.opens_span) instance.log = &instance.logs[note.span];
    ripplemap::LogSlot(note, *instance.log);
  }
  instance.log->requests += first_turn ? 1 : 0;
  const uint32_t hold_us =
      first_turn ? injectors_.Meet(passage, slot, instance.pulser) : instance.pulser.hold_us;
  if (hold_us == 0 || !passage.eligible) return {};
  ripplemap::PulseLog::Mark& mark = instance.log->marks.back();
  mark.requests += first_turn ? 1 : 0;
  const Injectors::Verdict verdict =
      injectors_.HoldInPulse(passage, PulseRuleAt(&instance.rules, slot)->budget_ppm, instance.pulser);
  if (!verdict.coin.marked && !verdict.waits_behind) return verdict;
  instance.log->costs.charged += verdict.coin.marked || passage.counted ? 1 : 0;
  ++mark.held;
  mark.held_us += verdict.coin.held_us;
  return verdict;
}

ripplemap::Served Pulsers::Seal(ProcessId id, ripplemap::SpanId span) {
  Instance& instance = instances_[id];
  ripplemap::Served served{.first_slot_at = -instance.skew};
  if (auto node = instance.logs.extract(span)) served.log = std::move(node.mapped());
  instance.logs.erase(span - 1);  // a clock that is behind begins before the first span
  return served;
}

}  // namespace ripplemesh::sim
