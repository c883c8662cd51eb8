#include "engine/chains/host_chains.h"

#include "engine/core/settled.h"
#include "engine/span/due_span.h"

namespace ripplemap {

// The work of one span.
class HostChains::Pass {
 public:
  const Catalog& catalog;
  const SpanId span;
  const StreamMaker& maker;
  const pb::Briefing& briefing;
  pb::HostReport& report;

  void Test(OwnerChains& owner, std::span<const ServiceId> services,
            std::span<const Channel* const> channels) {
    std::vector<Stream> served;
    for (const Channel* channel : channels) {
      if (!channel->inbound) continue;
      served.push_back(maker.Make(*channel));
      for (const Channel::Peer& peer : channel->peers) owner.has_callers |= HasServices(peer.host);
    }
    Timeline timeline = owner.timelines.Make(span, channels, served);
    const std::vector<StepBet> bets = owner.steps.Analyze({.id = span,
                                                           .services = services,
                                                           .channels = channels,
                                                           .served = served,
                                                           .timeline = timeline,
                                                           .maker = maker,
                                                           .briefing = briefing,
                                                           .has_callers = owner.has_callers});
    owner.tracer.Add(span, std::move(timeline), channels);
    for (const StepBet& bet : bets) {
      pb::Probe probe;
      probe.set_span(span);
      probe.mutable_bet()->set_input(bet.input);
      probe.mutable_bet()->set_output(KeyOf(bet.callee, false));
      bet.tally.Store(*probe.mutable_bet()->mutable_tally());
      if (bet.precedes) Count(probe, ServiceOf(bet.input), ClaimKind::kPrecedes);
      const LoneRequest* request = IsInbound(bet.input)
                                       ? PeriodAt(owner.tracer.timeline().lone, bet.began + 1)
                                       : owner.tracer.Trace(bet.began, ServiceOf(bet.input), bet.callee);
      if (request != nullptr && owner.steps.Follows(bet.input)) Forward(std::move(probe), *request);
    }
  }

  void Follow(const pb::Probe& probe, OwnerChains& owner) {
    const ServiceId callee = *probe.path().rbegin();
    const LoneRequest* request =
        owner.tracer.Trace(probe.span(), probe.name(), callee, ServiceOf(probe.bet().output()));
    if (request == nullptr || !owner.steps.Follows(KeyOf(callee, false))) return;
    // One bet must not count twice for a claim.
    if (std::ranges::count(probe.path(), request->service) > 0) return;
    Count(probe, request->service, ClaimKind::kReaches);
    if (probe.path_size() < Tracer::kMostHops) Forward(probe, *request);
  }

 private:
  bool HasServices(HostId host) const { return host != kNoHost && !catalog.ServicesOn(host).empty(); }

  void Count(const pb::Probe& probe, ServiceId from, ClaimKind kind) {
    const ClaimKey claim = ClaimOf(from, kind, ServiceOf(probe.bet().output()));
    if (from == ToOf(claim) || IsSettled(briefing, claim)) return;
    (*report.add_evidence() = probe.bet()).set_claim(claim);
  }

  void Forward(pb::Probe probe, const LoneRequest& request) {
    if (!HasServices(request.client)) return;
    probe.set_client(request.client);
    probe.set_name(request.name);
    probe.add_path(request.service);
    *report.add_probes() = std::move(probe);
  }
};

void HostChains::Analyze(const Catalog& catalog, const HostSpan& span, const StreamMaker& maker,
                         const pb::Briefing& briefing, pb::HostReport& report) {
  // A coarse clock can't put an owner's messages in order.
  if (maker.tick() > kHoldError) return;
  absl::flat_hash_map<const OwnerChains*, std::vector<const Channel*>> channels;
  for (const Channel& channel : span.channels) {
    const Owner& owner = span.owners[channel.owner];
    if (channel.owner != kUnknownOwner) channels[&owners_[{owner.services, owner.name}]].push_back(&channel);
  }
  Pass pass{.catalog = catalog, .span = span.span, .maker = maker, .briefing = briefing, .report = report};
  for (auto& [key, owner] : owners_) {
    owner.history.Add(span.span, channels[&owner]);
    // A service that calls nothing is no link in a chain.
    if (!std::ranges::all_of(owner.history.entries(),
                             [](const auto& entry) { return IsInbound(entry.first); }))
      pass.Test(owner, key.first, channels[&owner]);
  }
  std::erase_if(owners_, [](const auto& owner) { return owner.second.history.entries().empty(); });

  for (const pb::Probe& probe : briefing.probes()) {
    if (DueSpan(probe) != span.span) continue;
    for (auto& [key, owner] : owners_) {
      if (owner.history.entries().contains(KeyOf(*probe.path().rbegin(), false))) pass.Follow(probe, owner);
    }
  }
}

void HostChains::AddWishes(pb::Wishes& wishes) const {
  for (const auto& [key, owner] : owners_) owner.steps.AddWishes(owner.history, wishes);
}

}  // namespace ripplemap
