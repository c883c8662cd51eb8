#include "engine/analyzer/shown_answers.h"

#include <cstdlib>

namespace ripplemap {
namespace {

constexpr SpanId kLife = kDay / kSpanLength;

}  // namespace

void ShownAnswers::Mark(HostSpan& span) {
  std::erase_if(served_, [&](const auto& one) { return std::abs(span.span - one.second.last_seen) > kLife; });
  if (span.sensor == Sensor::kConnections) return;
  for (Channel& channel : span.channels) {
    if (!channel.inbound) continue;
    Served& served = served_[channel.service];
    const std::vector<Standing> standings = served.pairing.Add(channel, span.span);
    for (size_t i = 0; i < standings.size(); ++i) {
      uint32_t& name = channel.replies[i].name;
      if (standings[i] != Standing::kAnswer && name != kNameOfGoodbye) name = kNameOfUnshown;
    }
    served.last_seen = span.span;
  }
}

}  // namespace ripplemap
