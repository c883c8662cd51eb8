#include "engine/analyzer/shown_answers.h"

#include <cstdlib>

namespace ripplemap {

void ShownAnswers::Mark(HostSpan& span, absl::FunctionRef<bool(const Owner&)> is_tested) {
  constexpr SpanId kLife = kDay / kSpanLength;
  std::erase_if(served_, [&](const auto& one) { return std::abs(span.span - one.second.last_seen) > kLife; });
  if (!ShowsAnswers(span.sensor)) return;
  std::vector<bool> calls(span.owners.size());
  for (const Channel& channel : span.channels)
    calls[channel.owner] = calls[channel.owner] || !channel.inbound;
  for (const CallTrace& row : span.traces) calls[row.owner] = true;
  for (Channel& channel : span.channels) {
    if (!channel.inbound) continue;
    std::vector<Paired> paired(channel.replies.size());
    // No test reads the answers of a service that has never called anything.
    if (calls[channel.owner] || served_.contains(channel.service)) {
      Served& served = served_[channel.service];
      served.last_seen = span.span;
      if (is_tested(span.owners[channel.owner])) paired = served.pairing.Add(channel, span.span);
    }
    for (size_t i = 0; i < paired.size(); ++i)
      channel.replies[i].unshown = !paired[i].answer && channel.replies[i].name != kNameOfGoodbye;
  }
}

}  // namespace ripplemap
