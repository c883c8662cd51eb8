#include "engine/analyzer/shown_answers.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "engine/core/market.h"

namespace ripplemap {
namespace {

constexpr SpanId kLife = kDay / kSpanLength;
constexpr double kMemory = 0.7;  // for each span
constexpr double kLeastShareUntried = 0.1;
// The marks that a test with this information asks for show answers whose times spread over some 10 ms.
constexpr double kInformation = 0.25;

}  // namespace

void ShownAnswers::Mark(HostSpan& span) {
  std::erase_if(served_, [&](const auto& one) { return std::abs(span.span - one.second.last_seen) > kLife; });
  if (!ShowsAnswers(span.sensor)) return;
  for (Channel& channel : span.channels) {
    if (!channel.inbound) continue;
    Served& served = served_[channel.service];
    const std::vector<Paired> paired = served.pairing.Add(channel, span.span);
    for (size_t i = 0; i < paired.size(); ++i) {
      Message& reply = channel.replies[i];
      reply.unshown = paired[i].standing != Standing::kAnswer && reply.name != kNameOfGoodbye;
    }
    served.last_seen = span.span;
    const double seconds = static_cast<double>(channel.recorded_until + 1) / kSecond;
    served.messages =
        std::lerp(static_cast<double>(channel.requests.size()) / seconds, served.messages, kMemory);
    served.untried = std::lerp(served.pairing.left_to_holds() / seconds, served.untried, kMemory);
    served.calls |= std::ranges::any_of(
        span.channels, [&](const Channel& other) { return !other.inbound && other.owner == channel.owner; });
    served.wanted_for += served.WantsHolds() ? kSpanLength : 0;
  }
}

bool ShownAnswers::Served::WantsHolds() const { return calls && untried > kLeastShareUntried * messages; }

void ShownAnswers::AddWishes(pb::Wishes& wishes) const {
  for (const auto& [service, served] : served_) {
    if (!served.WantsHolds()) continue;
    const Need need{.claim = ClaimOf(service, ClaimKind::kDepends, service),
                    .long_information = kInformation,
                    .age = served.wanted_for};
    const Demand demand{.input = KeyOf(service, true), .per_s = served.messages, .needs = {need}};
    ripplemap::AddWishes(service, {&demand, 1}, wishes);
  }
}

}  // namespace ripplemap
