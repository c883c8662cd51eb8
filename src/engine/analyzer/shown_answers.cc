#include "engine/analyzer/shown_answers.h"

#include <cstdlib>

namespace ripplemap {

void ShownAnswers::Mark(HostSpan& span) {
  constexpr SpanId kLife = kDay / kSpanLength;
  std::erase_if(served_, [&](const auto& one) { return std::abs(span.span - one.second.last_seen) > kLife; });
  if (!ShowsAnswers(span.sensor)) return;
  for (Channel& channel : span.channels) {
    if (!channel.inbound) continue;
    Served& served = served_[channel.service];
    served.last_seen = span.span;
    const std::vector<Paired> paired = served.pairing.Add(channel, span.span);
    for (size_t i = 0; i < paired.size(); ++i)
      channel.replies[i].unshown = !paired[i].answer && channel.replies[i].name != kNameOfGoodbye;
  }
}

}  // namespace ripplemap
