// What the chains' tests put in a host's report.
#pragma once

#include "engine/core/channel_history.h"
#include "engine/core/market.h"
#include "engine/stats/tally.h"

namespace ripplemap {

// Adds bets on whether holding `input` moves the calls to `callee`, unless there are none.
void ReportBets(const Tally& bets, ClaimKey claim, ChannelKey input, ServiceId callee,
                std::span<const pb::Origin* const> origins, pb::HostReport& report);

// Asks for marks on each input, from the budget of the service whose requests or replies they are.
void WishForMarks(const absl::btree_map<ChannelKey, std::vector<Need>>& needs, const ChannelHistory& history,
                  pb::Wishes& wishes);

}  // namespace ripplemap
