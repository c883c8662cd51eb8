#include "engine/chains/host_chains.h"

namespace ripplemap {

void HostChains::Analyze(const HostSpan& span, const StreamMaker& maker, const pb::Briefing& briefing,
                         pb::HostReport& report) {
  absl::flat_hash_map<ServiceId, uint32_t> calls;
  absl::flat_hash_map<const Tests*, std::vector<const Channel*>> channels;
  for (const Channel& channel : span.channels) {
    for (const Channel::Peer& peer : channel.peers)
      calls[channel.service] += channel.inbound ? 0 : peer.requests;
    const Owner& owner = span.owners[channel.owner];
    if (channel.owner != kUnknownOwner) channels[&owners_[{owner.services, owner.name}]].push_back(&channel);
  }
  pb::Origins origins;
  for (auto& [key, tests] : owners_) {
    const std::vector<const Channel*>& own = channels[&tests];
    tests.history.Add(span.span, own);
    // A service that calls nothing is no link in a chain.
    if (std::ranges::all_of(tests.history.entries(),
                            [](const auto& entry) { return IsInbound(entry.first); }))
      continue;
    const OwnerSpan owner(span.span, own, maker, briefing, tests.timers);
    tests.replies.Analyze(owner, briefing, report);
    tests.requests.Analyze(span.span, owner, briefing, report);
    if (key.first.size() != 1) continue;
    tests.origins.Add(owner, calls);
    tests.origins.List(key.first.front(), origins);
  }
  std::erase_if(owners_, [](const auto& owner) { return owner.second.history.entries().empty(); });

  std::string bytes = origins.SerializeAsString();
  if (bytes != sent_origins_ || report.has_summary()) *report.mutable_origins() = std::move(origins);
  sent_origins_ = std::move(bytes);
}

void HostChains::AddWishes(pb::Wishes& wishes) const {
  for (const auto& [key, tests] : owners_) {
    tests.replies.AddWishes(tests.history, wishes);
    tests.requests.AddWishes(tests.history, wishes);
  }
}

}  // namespace ripplemap
