#include "engine/analyzer/shown_answers.h"

#include <algorithm>
#include <cmath>

#include "engine/core/market.h"

namespace ripplemap {
namespace {

constexpr SpanId kLife = kDay / kSpanLength;
constexpr double kMemory = 0.8;             // for each span
constexpr double kShareWorthHolds = 0.05;   // of the requests
constexpr double kUsualInformation = 0.05;  // of a mark

}  // namespace

void ShownAnswers::Mark(HostSpan& span) {
  std::erase_if(served_, [&](const auto& one) { return std::abs(span.span - one.second.last_seen) > kLife; });
  if (span.sensor == Sensor::kConnections) return;
  for (Channel& channel : span.channels) {
    if (!channel.inbound || channel.recorded_until <= 0) continue;
    const auto [entry, added] = served_.try_emplace(channel.service);
    Served& served = entry->second;
    const std::vector<Standing> standings = served.pairing.Add(channel, span.span);
    for (size_t i = 0; i < standings.size(); ++i) {
      uint32_t& name = channel.replies[i].name;
      if (standings[i] != Standing::kAnswer && name != kNameOfGoodbye) name = kNameOfUnshown;
    }
    const auto follow = [&, memory = added ? 0 : kMemory](double& per_s, auto count) {
      per_s = std::lerp(static_cast<double>(count) * kSecond / channel.recorded_until, per_s, memory);
    };
    follow(served.requests, channel.requests.size());
    follow(served.unshown, std::ranges::count(standings, Standing::kUnshown));
    if (added || served.unshown <= kShareWorthHolds * served.requests) served.unshown_since = span.span;
    served.last_seen = span.span;
  }
}

void ShownAnswers::AddWishes(pb::Wishes& wishes) const {
  for (const auto& [service, served] : served_) {
    const auto is_own = [id = service](const pb::Wish& wish) {
      return wish.kind() == pb::Wish::ON_REPLIES && wish.caller() == id;
    };
    if (served.unshown_since == served.last_seen || std::ranges::none_of(wishes.list(), is_own)) continue;
    const Need need{.claim = ClaimOf(service, ClaimKind::kWaits, service),
                    .long_information = kUsualInformation,
                    .age = SpanStart(served.last_seen - served.unshown_since)};
    const Demand demand{.input = KeyOf(service, true), .per_s = served.requests, .needs = {need}};
    ripplemap::AddWishes(service, {&demand, 1}, wishes);
  }
}

}  // namespace ripplemap
