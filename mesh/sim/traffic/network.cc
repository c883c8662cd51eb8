#include "mesh/sim/traffic/network.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "mesh/sim/traffic/paced_crew.h"
#include "mesh/sim/traffic/partition.h"
#include "mesh/sim/traffic/program.h"
#include "mesh/sim/traffic/region.h"
#include "plumbing/base/error.h"

namespace ripplemesh::sim {

namespace {

// Runs some regions side by side, in windows so short that nothing sent in one is due in the same one.
class alignas(64) Zone {
 public:
  Zone(std::vector<Region*> regions, Nanos lookahead, uint32_t threads)
      : regions_(std::move(regions)),
        lookahead_(lookahead),
        crew_(static_cast<uint32_t>(regions_.size()), threads,
              [this](uint32_t part) { regions_[part]->RunWindow(now_, begins_stretch_); }) {}

  void RunStretch(Nanos limit) {
    for (begins_stretch_ = true; now_ < limit; begins_stretch_ = false) {
      now_ = std::min(limit, now_ + lookahead_);
      crew_.Run();
    }
  }

 private:
  const std::vector<Region*> regions_;
  const Nanos lookahead_;
  Nanos now_ = 0;
  bool begins_stretch_ = false;
  PacedCrew crew_;
};

}  // namespace

// The zones run side by side in the same way, in longer stretches.
struct Network::State {
  State(const Mesh& mesh, const TrafficOptions& options)
      : mesh(mesh),
        most_in_flight(options.most_in_flight),
        commons(mesh, options),
        threads(std::clamp(options.threads, 1U, partition.regions())),
        census(mesh),
        crew(static_cast<uint32_t>(partition.zones().size()), threads,
             [this](uint32_t zone) { zones[zone].RunStretch(now); }) {
    for (uint32_t id = 0; id < partition.regions(); ++id) {
      regions.push_back(std::make_unique<Region>(mesh, commons, id, options));
    }
    for (const Partition::Zone& zone : partition.zones()) {
      std::vector<Region*> members;
      for (const uint32_t id : zone.regions) members.push_back(regions[id].get());
      zones.emplace_back(members, zone.lookahead, threads * members.size() / regions.size());
    }
  }

  void EndTick();

  const Mesh& mesh;
  const int64_t most_in_flight;
  Commons commons;
  const Program& program = commons.program;
  const Partition& partition = commons.partition;
  const unsigned threads;
  std::vector<std::unique_ptr<Region>> regions;
  std::deque<Zone> zones;
  Census census;
  alignas(64) Nanos now = 0;
  int64_t next_span = 0;
  PacedCrew crew;
};

void Network::State::EndTick() {
  int64_t in_flight = 0;
  for (const auto& region : regions) in_flight += region->task_balance();
  if (in_flight > most_in_flight) {
    throw ripplemap::Error(
        "over {} requests are in flight at once: the mesh's workers are too few for its load, or deadlocked",
        most_in_flight);
  }
  for (ProcessId id = 0; id < program.processes().size(); ++id) {
    uint32_t starts = 0;
    for (const auto& region : regions) starts += std::exchange(region->unearned()[id], 0);
    if (starts > 0) commons.injectors.Earn(id, now, starts);
  }
}

Network::Network(const Mesh& mesh, const TrafficOptions& options)
    : state_(std::make_unique<State>(mesh, options)) {}

Network::~Network() = default;

void Network::AdvanceTo(Nanos time) {
  constexpr Nanos kTick = kBudgetTickUs * kNanosPerMicro;
  State& state = *state_;
  while (state.now < time) {
    state.commons.horizon = std::min(time, (state.now / kTick + 1) * kTick);
    while (state.now < state.commons.horizon) {
      state.now = std::min(state.commons.horizon, state.now + state.partition.lookahead());
      state.crew.Run();
    }
    if (state.now % kTick == 0) state.EndTick();
  }
}

Nanos Network::next_seal() const { return SealTime(state_->next_span * kNanosPerSpan); }

SealedSpan Network::NextSpan() {
  AdvanceTo(next_seal());
  const int64_t span = state_->next_span++;
  std::vector<SpanFlows> flows;
  for (const auto& region : state_->regions) {
    flows.push_back(region->log().Seal(span));
    std::deque<PooledConnection>& pooled = region->newly_pooled();
    for (; !pooled.empty() && pooled.front().opened < span * kNanosPerSpan; pooled.pop_front()) {
      state_->census.Add(state_->program.processes()[pooled.front().client].host,
                         state_->program.processes()[pooled.front().server]);
    }
  }
  return {state_->mesh, ripplemap::SpanOf(kSimulationEpoch) + span, std::move(flows),
          state_->census.Snapshot(), state_->commons.spare_chunks};
}

void Network::Apply(const ripplemap::pb::HostPlan& plan) { state_->commons.injectors.Apply(plan); }

unsigned Network::threads_used() const { return state_->threads; }

TrafficCounters Network::Counters() const {
  TrafficCounters sum;
  for (const auto& region : state_->regions) sum += region->counters();
  return sum;
}

std::vector<CallTraffic> Network::Calls() const {
  std::vector<CallTraffic> calls;
  for (const CallSite& site : state_->program.calls()) {
    CallTraffic call{site.caller, site.service};
    for (const auto& region : state_->regions) call.counters += region->call_counters()[calls.size()];
    calls.push_back(call);
  }
  return calls;
}

}  // namespace ripplemesh::sim
