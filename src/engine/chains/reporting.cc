#include "engine/chains/reporting.h"

namespace ripplemap {

void ReportBets(const Tally& bets, ClaimKey claim, ChannelKey input, ServiceId callee,
                std::span<const pb::Origin* const> origins, pb::HostReport& report) {
  if (bets.empty()) return;
  pb::Evidence& evidence = *report.add_evidence();
  evidence.set_claim(claim);
  evidence.set_input(input);
  evidence.set_output(KeyOf(callee, false));
  bets.Store(*evidence.mutable_tally());
  for (const pb::Origin* origin : origins) *evidence.add_origins() = *origin;
}

void WishForMarks(const absl::btree_map<ChannelKey, std::vector<Need>>& needs, const ChannelHistory& history,
                  pb::Wishes& wishes) {
  for (const auto& [input, list] : needs) {
    const auto channel = history.entries().find(input);
    if (channel == history.entries().end()) continue;
    const Demand demand{
        .input = input, .per_s = channel->second.per_s, .servers = channel->second.servers, .needs = list};
    AddWishes(ServiceOf(input), IsInbound(input) ? demand.per_s : 0, std::span(&demand, 1), wishes);
  }
}

}  // namespace ripplemap
