// Nothing is tested but complete spans, and a span that is called complete is so.
#include <algorithm>
#include <set>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

using HostSpan = std::pair<std::string, int64_t>;

void CheckCanary(const History& events, Finding& finding) {
  for (const Event& event : EventsOf(events, Event::kMap)) {
    const auto has_traffic = [&rates = event.map().requests_per_s()](const char* service) {
      return rates.contains(service) && rates.at(service) > 0;
    };
    finding.counts["versions that read the witness"] += has_traffic(kWitnessService);
    if (!has_traffic(kCanaryService)) continue;
    return finding.Breach(event.at(), "version {} knows of traffic that only incomplete spans hold",
                          event.map().version());
  }
}

void CheckLabels(const History& events, Finding& finding) {
  std::set<HostSpan> flawed;
  for (const Event& event : EventsOf(events, Event::kSent)) {
    if (!event.sent().complete()) flawed.emplace(event.sent().host(), event.sent().span());
  }
  for (const Event& event : EventsOf(events, Event::kQuery)) {
    for (const history::Batch& batch : event.query().batches()) {
      if (!batch.complete() || flawed.erase({batch.host(), batch.span()}) == 0) continue;
      finding.Breach(event.at(), "{}: span {} is incomplete, but was called complete", batch.host(),
                     batch.span());
    }
  }
}

// Empty if they agree.
std::string Difference(const history::CompleteSpan& span, const history::WireSpan& wire) {
  if (wire.cut_short()) return "a step of the clock cut it short";
  std::multiset<uint32_t> recorded(span.connections().begin(), span.connections().end());
  const auto missing =
      std::ranges::count_if(wire.sure(), [&](uint32_t key) { return !recorded.extract(key); });
  for (const uint32_t key : wire.maybe()) recorded.extract(key);
  if (missing > 0 || !recorded.empty())
    return fmt::format("lacks {} connections and has {} too many", missing, recorded.size());
  const uint32_t most = wire.sure_requests() + wire.maybe_requests();
  if (!span.has_requests() || (span.requests() >= wire.sure_requests() && span.requests() <= most)) return "";
  return fmt::format("has {} requests, where the wire had {} to {}", span.requests(), wire.sure_requests(),
                     most);
}

// A clock that is set back passes through a span again. Each piece must be all of a pass of its own.
void CompareWithWire(const Event& event, std::vector<const history::WireSpan*>& passes, Finding& finding) {
  const history::CompleteSpan& span = event.complete_span();
  ++finding.counts["complete spans"];
  finding.counts["connections matched to the wire"] += span.connections_size() + span.matched();
  finding.counts["requests matched to the wire"] += span.requests();
  const auto same =
      std::ranges::find_if(passes, [&](const auto* pass) { return Difference(span, *pass).empty(); });
  if (same != passes.end()) {
    passes.erase(same);
    return;
  }
  finding.Breach(event.at(), "{}: span {} is sealed whole, but {}", span.host(), span.span(),
                 passes.empty() ? "another piece has its connections" : Difference(span, *passes.back()));
}

}  // namespace

void CheckPartialData(const History& events, Finding& finding) {
  CheckCanary(events, finding);
  CheckLabels(events, finding);
  std::map<HostSpan, std::vector<const history::WireSpan*>> wire;
  for (const Event& event : EventsOf(events, Event::kWireSpan)) {
    wire[{event.wire_span().host(), event.wire_span().span()}].push_back(&event.wire_span());
  }
  for (const Event& event : EventsOf(events, Event::kCompleteSpan)) {
    const auto found = wire.find({event.complete_span().host(), event.complete_span().span()});
    if (found != wire.end()) CompareWithWire(event, found->second, finding);
  }
}

}  // namespace ripplemesh
