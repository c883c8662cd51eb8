#include "engine/analyzer/host_analyzer.h"

#include <map>

#include "engine/analyzer/agents_work.h"
#include "engine/analyzer/call_teller.h"
#include "engine/analyzer/chain_tests.h"
#include "engine/analyzer/clock_tick.h"
#include "engine/analyzer/own_calls.h"
#include "engine/analyzer/shown_answers.h"
#include "engine/analyzer/sightings.h"
#include "engine/analyzer/traffic_summary.h"
#include "engine/core/service_tests.h"
#include "engine/core/split_work.h"
#include "engine/drives/drive_tests.h"
#include "engine/health/health_meter.h"
#include "engine/recording/follow_planner.h"
#include "engine/recording/recording_planner.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

// Wishes are worked out this often, and sent if they have changed. They are sent anyway with each summary.
constexpr uint32_t kSpansBetweenWishes = 3;
constexpr uint32_t kEagerSpans = 2 * kMinute / kSpanLength;

// A draw that only the span's number and `who` decide.
bool HasTurn(SpanId span, uint64_t who, double share) {
  return static_cast<double>(Scatter(Scatter(who) + span) >> 32) < share * 0x1p32;
}

// Short of CPU, a host's services take turns.
bool HasTurn(const HostSpan& span, ServiceId service, double share) {
  return HasTurn(span.span, uint64_t{span.host} << 32 | service, share);
}

// A chain needs all of its services at once, so they can't take turns with one another. Each is followed for
// a shorter time instead, as if its agent had been told so. All such times begin with the span, so they still
// overlap. A very short one would miss slow requests, so below that all hosts leave out the same spans.
void ShortenFollowing(double share, HostSpan& span) {
  constexpr double kShortest = 0.25;
  if (share >= 1) return;
  if (share < kShortest) share = HasTurn(span.span, 0, share / kShortest) ? kShortest : 0;
  for (Owner& owner : span.owners) owner.followed_until = static_cast<Offset>(owner.followed_until * share);
  std::erase_if(span.traces, [&](const CallTrace& row) {
    const Offset until = span.owners[row.owner].followed_until;
    return until == 0 || row.replied >= until;
  });
}

}  // namespace

struct HostAnalyzer::State {
  ClockTick tick;
  OwnCalls own_calls;
  TrafficSummary traffic;
  HealthMeter health;
  Sightings sightings;
  CallTeller calls;
  HostCallRates call_rates;
  ShownAnswers answers;
  ChainTests chains;
  DriveTests drives;
  RecordingPlanner recording;
  FollowPlanner follows;
  // Of the owners that a service has to itself, and of those that it is the first to share.
  struct Tests {
    explicit Tests(ServiceId service) : alone(service, false), shared(service, true) {}
    ServiceTests alone;
    ServiceTests shared;
  };
  std::map<ServiceId, Tests> services;
  uint32_t spans = 0;
  std::string sent_wishes;

  bool TimesHolds() const { return tick.us() <= kHoldError; }

  static bool IsVouchedFor(const Catalog& catalog, const Channel& channel) {
    const auto is_unheard = [&](const Channel::Peer& peer) {
      return catalog.IsUnheardOn(channel.service, peer.host);
    };
    return catalog.WhyUnvouched(channel.service).empty() &&
           (channel.inbound || channel.peers.empty() || !std::ranges::all_of(channel.peers, is_unheard));
  }

  void TestServices(const Catalog& catalog, const pb::Briefing& briefing, HostSpan& span, double share,
                    pb::HostReport& report) {
    const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
    std::erase_if(services,
                  [&](const auto& entry) { return std::ranges::find(here, entry.first) == here.end(); });
    answers.Mark(span, [&](const Owner& owner) {
      return owner.services.empty() || owner.followed_until > 0 ||
             HasTurn(span, owner.services.front(), share);
    });
    if (TimesHolds()) chains.Analyze(catalog, briefing, span, report, own_calls.SparingNeighbours(span.host));
    if (HasTurn(span, kNoService, share)) drives.Analyze(catalog, briefing, span, tick.us(), report);
    const StreamMaker maker(span, tick.us());
    for (const ServiceId service : here) services.try_emplace(service, service);
    size_t messages = 0;
    for (const Channel& channel : span.channels) messages += MessagesIn(channel);
    std::vector<pb::HostReport> parts(here.size());
    SplitWork(here.size(), messages, [&](size_t i) {
      if (!catalog.WhyUnvouched(here[i]).empty() || !HasTurn(span, here[i], share)) return;
      std::vector<const Channel*> alone;
      std::vector<const Channel*> shared;
      for (const Channel& channel : span.channels) {
        const std::vector<ServiceId>& owner = span.owners[channel.owner].services;
        if (!owner.empty() && owner.front() == here[i] && IsVouchedFor(catalog, channel))
          (owner.size() == 1 ? alone : shared).push_back(&channel);
      }
      services.at(here[i]).alone.Analyze(span.span, alone, maker, briefing, parts[i]);
      services.at(here[i]).shared.Analyze(span.span, shared, maker, briefing, parts[i]);
    });
    for (pb::HostReport& part : parts) {
      for (pb::Relay& relay : *part.mutable_relays()) *report.add_relays() = std::move(relay);
      for (pb::Evidence& evidence : *part.mutable_evidence()) *report.add_evidence() = std::move(evidence);
    }
  }

  // Any of the host's services will do to carry it to a shard.
  void WishForRecording(std::span<const ServiceId> here, const pb::Briefing& briefing,
                        const pb::Wishes& reading_traces, pb::Wishes& wishes) {
    pb::Recording plan = recording.Plan(briefing, wishes);
    follows.Plan(briefing, reading_traces, plan);
    std::string bytes = plan.SerializeAsString();
    if (here.empty() || bytes.empty()) return;
    pb::Wish& wish = *wishes.add_list();
    wish.set_kind(pb::Wish::RECORDING);
    wish.set_caller(here.front());
    wish.set_service(here.front());
    wish.set_recording(std::move(bytes));
  }

  void AddWishes(const Catalog& catalog, const pb::Briefing& briefing, bool urgent, pb::HostReport& report) {
    urgent |= std::ranges::any_of(briefing.steps(), &pb::Briefing::OpenStep::asked);
    if (++spans > kEagerSpans && spans % kSpansBetweenWishes != 0 && !report.has_summary() && !urgent) return;
    pb::Wishes wishes;
    own_calls.AddWishes(wishes);
    pb::Wishes of_chains;
    chains.AddWishes(catalog, briefing, call_rates, of_chains);
    wishes.MergeFrom(of_chains);
    drives.AddWishes(wishes);
    for (const auto& [service, tests] : services) {
      tests.alone.AddWishes(call_rates, wishes);
      tests.shared.AddWishes(call_rates, wishes);
    }
    WishForRecording(catalog.ServicesOn(report.host()), briefing, of_chains, wishes);
    std::string bytes = wishes.SerializeAsString();
    if (bytes != sent_wishes || report.has_summary()) *report.mutable_wishes() = std::move(wishes);
    sent_wishes = std::move(bytes);
  }
};

HostAnalyzer::HostAnalyzer() : state_(std::make_unique<State>()) {}
HostAnalyzer::HostAnalyzer(HostAnalyzer&&) noexcept = default;
HostAnalyzer& HostAnalyzer::operator=(HostAnalyzer&&) noexcept = default;
HostAnalyzer::~HostAnalyzer() = default;

pb::HostReport HostAnalyzer::Analyze(const Catalog& catalog, const pb::Briefing& briefing, HostSpan span,
                                     double share) {
  State& state = *state_;
  pb::HostReport report;
  report.set_host(span.host);
  report.set_span(span.span);
  if (span.owners.empty()) span.owners.emplace_back();
  const AgentsWork agents(span);
  state.tick.Add(span);
  const bool calls_itself = state.own_calls.Add(catalog, span);
  if (auto period = state.health.Add(span, agents.ForHealth())) *report.mutable_health() = *std::move(period);
  if (auto window = state.health.TakeWindow(span.span)) *report.mutable_window() = *std::move(window);
  state.traffic.Add(span);
  if (state.traffic.due()) {
    *report.mutable_summary() = state.traffic.Take();
    report.mutable_summary()->set_tick_us(state.tick.us());
    report.mutable_summary()->set_ignores_interfaces(agents.ignores_interfaces());
    report.mutable_summary()->set_dedicated(catalog.host(span.host).dedicated());
    state.sightings.NoteTold(report.summary(), span.span);
  } else if (pb::HostSummary news = state.sightings.FindNew(span); news.ByteSizeLong() > 0) {
    *report.mutable_sightings() = std::move(news);
  }
  for (const IdentityDoubt& doubt : span.doubts) {
    pb::IdentityDoubt& told = *report.add_doubts();
    told.set_kind(static_cast<pb::IdentityDoubt::Kind>(doubt.kind));
    told.set_service(doubt.service);
    told.set_owner(doubt.owner);
  }
  state.recording.Add(span, share);
  state.follows.Add(span);
  ShortenFollowing(share, span);
  state.call_rates.Add(span);
  state.TestServices(catalog, briefing, span, share, report);
  const auto passing = state.TimesHolds() ? std::span(state.chains.passing()) : std::span<const Passing>();
  if (auto calls = state.calls.Add(catalog, span, passing)) *report.mutable_calls() = *std::move(calls);
  state.AddWishes(catalog, briefing, calls_itself, report);
  return report;
}

pb::HostSummary HostAnalyzer::Sight(HostSpan span) {
  if (span.owners.empty()) span.owners.emplace_back();
  return state_->sightings.FindNew(span);
}

}  // namespace ripplemap
