#include <set>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

using ripplemap::SpanStart;

constexpr size_t kCopies = 2;
// Records go by whole minutes, and reading a collector takes a while.
constexpr Micros kTimeToExpire = 2 * ripplemap::kMinute;

Micros RetentionOf(const History& events) {
  const auto stated = EventsOf(events, Event::kRetention);
  return stated.empty() ? ripplemap::kDay : stated.front().get().retention();
}

Micros MessageRetentionOf(const History& events) {
  constexpr Micros kPromised = 15 * ripplemap::kMinute;
  const auto stated = EventsOf(events, Event::kMessageRetention);
  return stated.empty() ? kPromised : stated.front().get().message_retention();
}

// The retention counts from the span's last record.
Micros OwedUntil(const history::Batch& batch, Micros retention) {
  return SpanStart(batch.span() + 1) + retention;
}

// The digests that the batch may have at that time.
std::set<uint64_t> FormsOf(const history::Batch& batch, Micros time, Micros message_retention) {
  if (time < OwedUntil(batch, message_retention)) return {batch.digest()};
  return {batch.digest(), batch.rounded_digest()};
}

using Place = std::pair<int64_t, uint32_t>;  // span and index
Place PlaceOf(const history::Batch& batch) { return {batch.span(), batch.index()}; }

void CheckQuery(const Event& event, const std::vector<SentBatch>& sent, Micros retention,
                Micros message_retention, Finding& finding) {
  const history::Query& query = event.query();
  std::map<Place, uint64_t> given;
  for (const history::Batch& batch : query.batches()) {
    if (given.emplace(PlaceOf(batch), batch.digest()).second) continue;
    finding.Breach(event.at(), "{}: batch {} of span {} was given twice", batch.host(), batch.index(),
                   batch.span());
  }
  for (const auto& [batch, sent_at, acknowledged] : sent) {
    if (batch.span() < query.first_span() || batch.span() >= query.end_span()) continue;
    const auto found = given.extract(PlaceOf(batch));
    const bool owed = acknowledged <= query.began() && OwedUntil(batch, retention) > event.at();
    if (found ? FormsOf(batch, event.at(), message_retention).contains(found.mapped()) : !owed) continue;
    finding.Breach(event.at(), "{}: batch {} of span {}, acknowledged at {}, is {}", batch.host(),
                   batch.index(), batch.span(), acknowledged, found ? "changed" : "missing");
  }
  if (!given.empty())
    finding.Breach(event.at(), "{}: {} batches were never sent", query.host(), given.size());
}

void CheckCopies(const History& events, const std::vector<SentBatch>& sent, Micros retention,
                 Finding& finding) {
  struct Copy {
    std::string machine;
    Micros read_at = 0;
  };
  std::map<uint64_t, std::vector<Copy>> copies;  // by digest
  const Nodes nodes = NodesOf(events);
  const Micros message_retention = MessageRetentionOf(events);
  Micros read_at = 0;
  for (const Event& event : EventsOf(events, Event::kHolding)) {
    read_at = event.at();
    const std::string& collector = event.holding().collector();
    const std::string& machine = nodes.contains(collector) ? nodes.at(collector).machine() : collector;
    for (const history::Batch& batch : event.holding().batches())
      copies[batch.digest()].push_back({machine, read_at});
  }
  for (const auto& [batch, sent_at, acknowledged] : sent) {
    if (acknowledged == kNever) continue;
    if (OwedUntil(batch, retention) <= read_at) {
      finding.counts["records past their retention"] += batch.records();
      continue;
    }
    finding.counts["acknowledged records"] += batch.records();
    std::set<std::string> machines;
    for (const uint64_t digest : std::set{batch.digest(), batch.rounded_digest()}) {
      for (const Copy& copy : copies[digest]) {
        if (digest != batch.digest()) ++finding.counts["thinned copies"];
        if (FormsOf(batch, copy.read_at, message_retention).contains(digest)) {
          machines.insert(copy.machine);
        } else {
          finding.Breach(copy.read_at, "{}: batch {} of span {} was thinned too soon on {}", batch.host(),
                         batch.index(), batch.span(), copy.machine);
        }
      }
    }
    if (machines.size() >= kCopies) continue;
    finding.Breach(read_at, "{}: batch {} of span {}, acknowledged at {}, has {} copies in the end",
                   batch.host(), batch.index(), batch.span(), acknowledged, machines.size());
  }
}

void CheckExpired(const Event& event, Micros retention, Finding& finding) {
  for (const history::Batch& batch : event.holding().batches()) {
    if (SpanStart(batch.span()) + retention + kTimeToExpire >= event.at()) continue;
    return finding.Breach(event.at(), "{} still holds span {}, long after the retention",
                          event.holding().collector(), batch.span());
  }
}

// The agents' own records, which an older program may have stored.
void CheckEarlySpans(const History& events, Micros retention, Finding& finding) {
  std::set<std::pair<std::string, int64_t>> kept;
  for (const Event& event : EventsOf(events, Event::kCompleteSpan))
    kept.emplace(event.complete_span().host(), event.complete_span().span());
  for (const Event& event : EventsOf(events, Event::kEarlySpan)) {
    const history::CompleteSpan& span = event.early_span();
    if (SpanStart(span.span() + 1) + retention <= events.back().at()) continue;
    ++finding.counts["agents' spans from before the faults"];
    if (kept.contains({span.host(), span.span()})) continue;
    finding.Breach(event.at(), "{}: span {} was complete, and is no longer", span.host(), span.span());
  }
}

}  // namespace

void CheckDurability(const History& events, Finding& finding) {
  const Micros retention = RetentionOf(events);
  for (const Event& event : EventsOf(events, Event::kHolding)) CheckExpired(event, retention, finding);
  CheckEarlySpans(events, retention, finding);
  auto sent = SentBatches(events);
  const Micros message_retention = MessageRetentionOf(events);
  for (const Event& event : EventsOf(events, Event::kQuery)) {
    ++finding.counts["queries"];
    CheckQuery(event, sent[event.query().host()], retention, message_retention, finding);
  }
  for (const auto& [host, batches] : sent) CheckCopies(events, batches, retention, finding);
}

}  // namespace ripplemesh
