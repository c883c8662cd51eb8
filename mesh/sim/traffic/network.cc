#include "mesh/sim/traffic/network.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "mesh/sim/traffic/meter.h"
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
        census(mesh, commons.links),
        meter(mesh, commons.links),
        pool_is_open(commons.links.size()),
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
  void CheckInFlight() const;
  void Collect(Region& region);

  const Mesh& mesh;
  const int64_t most_in_flight;
  Commons commons;
  const Program& program = commons.program;
  const Partition& partition = commons.partition;
  const unsigned threads;
  std::vector<std::unique_ptr<Region>> regions;
  std::deque<Zone> zones;
  Census census;
  Meter meter;
  std::vector<bool> pool_is_open;               // by link
  std::deque<std::pair<Nanos, LinkId>> opened;  // pooled connections that the census has yet to count
  alignas(64) Nanos now = 0;
  int64_t next_span = 0;
  PacedCrew crew;
};

void Network::State::EndTick() {
  CheckInFlight();
  const auto earlier = static_cast<ptrdiff_t>(opened.size());
  for (const auto& region : regions) Collect(*region);
  std::sort(opened.begin() + earlier, opened.end());  // so that the regions leave no trace in the census
  commons.injectors.EndTick(now);
  if (now % kNanosPerSpan != 0) return;
  meter.BeginSpan();
  commons.followers.BeginSpan(ripplemap::SpanOf(InjectorTime(now)));
  commons.span_start = now;
}

void Network::State::CheckInFlight() const {
  int64_t in_flight = 0;
  for (const auto& region : regions) in_flight += region->tasks().balance();
  if (in_flight > most_in_flight) {
    throw ripplemap::Error(
        "over {} requests are in flight at once: the mesh's workers are too few for its load, or deadlocked",
        most_in_flight);
  }
}

void Network::State::Collect(Region& region) {
  for (const LinkId link : std::exchange(region.newly_pooled(), {})) opened.emplace_back(now, link);
  region.tally().Drain([&](LinkId link, Tally::Counts counts) {
    meter.Count(link, counts.requests, counts.extra_turns, counts.busy_us);
    commons.injectors.Earn(link, {.requests = counts.unearned, .messages = counts.requests - counts.told});
    if (counts.pooled == 0 || pool_is_open[link]) return;
    pool_is_open[link] = true;
    if (!commons.links[link].follows_pool()) opened.emplace_back(now, link);
  });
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
  State& state = *state_;
  const int64_t span = state.next_span++;
  for (; !state.opened.empty() && state.opened.front().first <= span * kNanosPerSpan;
       state.opened.pop_front())
    state.census.Add(state.opened.front().second);
  SealedSpan::Parts parts{.span = ripplemap::SpanOf(kSimulationEpoch) + span,
                          .counts = state.meter.Take(),
                          .census = state.census.Snapshot(),
                          .followed = state.commons.followers.Take()};
  for (const auto& region : state.regions) parts.logs.push_back(region->log().Seal(span));
  return {state.mesh, state.program, state.commons.links, state.commons.spare_chunks, std::move(parts)};
}

void Network::Apply(const ripplemap::pb::HostPlan& plan) {
  state_->commons.injectors.Apply(plan);
  state_->meter.Apply(plan);
  state_->commons.followers.Apply(plan);
}

unsigned Network::threads_used() const { return state_->threads; }

TrafficCounters Network::Counters() const {
  TrafficCounters sum{.timers = state_->commons.injectors.CountTimers()};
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
