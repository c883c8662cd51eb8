#include "engine/analyzer/host_analyzer.h"

#include "engine/analyzer/absence.h"
#include "engine/analyzer/channel_loads.h"
#include "engine/analyzer/handshakes.h"
#include "engine/analyzer/hops.h"
#include "engine/analyzer/pool_openings.h"
#include "engine/analyzer/short_pools.h"
#include "engine/analyzer/study.h"
#include "engine/analyzer/summary.h"

namespace ripplemap {
namespace {

// A summary goes out at once when something that the mapper acts on has changed, while the analyzer is
// young. Later on, changes wait a little.
constexpr uint32_t kYoungSpans = 3 * kMinute / kSpanLength;
constexpr uint32_t kSpansAfterChange = 3;
constexpr uint32_t kSpansBetweenSummaries = 30 * kSecond / kSpanLength;

void ApplyShutDoors(const pb::Briefing& briefing, const HostFacts& facts, std::span<ServiceModel> models) {
  absl::flat_hash_map<std::tuple<ServiceId, ServiceId, ServiceId>, DoorSet> shut;
  for (const pb::Briefing::ShutDoor& door : briefing.shut_doors()) {
    DoorSet& doors = shut[{door.caller(), door.after(), door.callee()}];
    if (door.neighbour() == kNoService) doors |= SetOf(kSiblingDoor);
    // The last door is shared, so it stays open.
    for (Slot slot = 0; slot < facts.services.size() && DoorInto(slot) < kMostDoors - 1; ++slot) {
      if (facts.services.service(slot) == door.neighbour()) doors |= SetOf(DoorInto(slot));
    }
  }
  for (ServiceModel& model : models) {
    for (Step& step : model.steps()) {
      for (Link& link : step.links()) {
        const auto found = shut.find({step.caller(), step.after(), facts.channels.service(link.channel())});
        link.set_shut(found != shut.end() && link.law().sharp() ? found->second : 0);
      }
    }
  }
}

}  // namespace

struct HostAnalyzer::State {
  HostFacts facts;
  Handshakes handshakes;
  std::vector<ServiceModel> services;  // by slot
  ServiceModel clients{kNoService};
  TrafficCounter traffic;
  ChannelLoads loads;
  OpeningWatch openings;
  uint32_t spans = 0;
  bool changed = true;

  void StudySpan(const Timeline& timeline, EvidenceBook& book) {
    while (services.size() < facts.services.size())
      services.emplace_back(facts.services.service(services.size()));

    for (Slot slot = 0; slot < services.size(); ++slot) {
      if (timeline.RequestsTo(slot).empty()) continue;
      Study study(timeline, facts, services[slot], book);
      const size_t sampled = services[slot].sampled();
      study.ReadRequests(timeline.RequestsTo(slot));
      traffic.AddTraced(services[slot].service(), services[slot].sampled() - sampled);
      changed |= study.Learn();
    }
    loads.Add(timeline, services.size());
    facts.rivals = Rivals(timeline.channel_count());
    for (Slot slot = 0; slot < services.size(); ++slot) services[slot].AddTo(facts.rivals, slot);
    // With requests arriving unseen, the host is never known to be idle.
    if (!facts.pooled_from.empty()) return;
    Study study(timeline, facts, clients, book);
    study.ReadIdleReplies();
    changed |= study.Learn();
  }

  void Summarize(pb::HostSummary& summary) {
    traffic.Flush(facts, summary);
    summary.set_tick_us(static_cast<uint32_t>(std::min(facts.tick, kSecond)));
    summary.set_spans_learned(spans);
    for (Slot slot = 0; slot < services.size(); ++slot) {
      const auto describe = [&](Slot channel, pb::HostSummary::Link& link) {
        link.set_channel_load(loads.CallsPerRequest(slot, channel));
        link.set_clustering(loads.Clustering(slot));
      };
      SummarizeLinks(services[slot], facts, describe, summary);
    }
    if (facts.pooled_from.empty())
      SummarizeLinks(
          clients, facts, [](Slot, pb::HostSummary::Link&) {}, summary);
    changed = false;
  }
};

HostAnalyzer::HostAnalyzer() : state_(std::make_unique<State>()) {}
HostAnalyzer::HostAnalyzer(HostAnalyzer&&) noexcept = default;
HostAnalyzer& HostAnalyzer::operator=(HostAnalyzer&&) noexcept = default;
HostAnalyzer::~HostAnalyzer() = default;

pb::HostReport HostAnalyzer::Analyze(const Catalog& catalog, const pb::Briefing& briefing, HostSpan span) {
  State& state = *state_;
  pb::HostReport report;
  report.set_host(span.host);
  report.set_span(span.span);
  AddShortLivedPools(span);
  state.openings.Read(span, report);
  const bool news = state.traffic.Add(span);
  // Slots for watched services must exist before the timeline is laid out.
  for (const pb::Briefing::Watch& watch : briefing.watches()) {
    state.facts.services.Of(watch.caller());
    state.facts.channels.Of(watch.callee());
    for (const ServiceId neighbour : watch.neighbours()) state.facts.services.Of(neighbour);
  }

  const Timeline timeline(
      span, [&](HostId peer) { return state.handshakes.From(peer, catalog, briefing); }, state.facts);
  state.handshakes.Learn(span);
  EvidenceBook book(briefing);
  if (timeline.tick() <= static_cast<Offset>(kCoarsestTickUs)) {
    if (briefing.hops() > 0)
      RecordHops(timeline, state.facts, state.services, briefing.hops(), *report.mutable_hops());
    ApplyShutDoors(briefing, state.facts, state.services);
    state.StudySpan(timeline, book);
  }
  for (const pb::Briefing::Watch& watch : briefing.watches()) StudyWatch(watch, timeline, state.facts, book);
  book.Store(report);

  const uint32_t after_change = ++state.spans < kYoungSpans ? 1 : kSpansAfterChange;
  const uint32_t wait = state.changed ? after_change : kSpansBetweenSummaries;
  if (news || state.traffic.spans() >= wait) state.Summarize(*report.mutable_summary());
  return report;
}

}  // namespace ripplemap
