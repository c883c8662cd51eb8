#include "mesh/faults/watch/wire_spans.h"

#include <algorithm>

#include "mesh/faults/watch/digests.h"

namespace ripplemesh {
namespace {

using ripplemap::SpanId;
using ripplemap::SpanOf;

// The capture and the agent read the clock at different moments.
constexpr Micros kSpanEdge = 100 * ripplemap::kMillisecond;

void Cancel(history::WireSpan& wire, history::CompleteSpan& recorded) {
  absl::flat_hash_map<uint32_t, int> unmatched;
  for (const uint32_t key : recorded.connections()) ++unmatched[key];
  for (auto* seen : {wire.mutable_sure(), wire.mutable_maybe()}) {
    const auto matched =
        std::remove_if(seen->begin(), seen->end(), [&](uint32_t key) { return unmatched[key]-- > 0; });
    recorded.set_matched(recorded.matched() + (seen->end() - matched));
    seen->erase(matched, seen->end());
  }
  recorded.clear_connections();
  for (const auto& [key, count] : unmatched) {
    for (int i = 0; i < count; ++i) recorded.add_connections(key);
  }
}

}  // namespace

void WireSpans::Add(const Segment& syn) {
  const uint32_t key = ConnectionKey({syn.from.address, syn.to.address, syn.from.port, syn.to.port});
  const bool repeated = std::exchange(last_sequence_[key], syn.sequence) == syn.sequence;
  const SpanId first = SpanOf(syn.TimeOfDay() - kSpanEdge);
  const SpanId last = SpanOf(syn.TimeOfDay() + kSpanEdge);
  if (first == last && !repeated) return spans_[{syn.clock_step, first}].add_sure(key);
  for (SpanId span = first; span <= last; ++span) spans_[{syn.clock_step, span}].add_maybe(key);
}

void WireSpans::AddRequest(const Segment& request) {
  const auto [entry, is_first] = latest_requests_.try_emplace({request.from, request.to});
  LatestRequest& latest = entry->second;
  if (!is_first && latest.sequence == request.sequence) return;
  latest = {.sequence = request.sequence};
  const SpanId first = SpanOf(request.TimeOfDay() - kSpanEdge);
  const SpanId last = SpanOf(request.TimeOfDay() + kSpanEdge);
  for (SpanId number = first; number <= last; ++number) {
    history::WireSpan& span = spans_[{request.clock_step, number}];
    span.set_maybe_requests(span.maybe_requests() + 1);
    if (first == last) latest.sure_once_answered = &span;
  }
}

void WireSpans::AddReply(const Segment& reply) {
  const auto latest = latest_requests_.find({reply.to, reply.from});
  if (latest == latest_requests_.end()) return;
  if (history::WireSpan* span = std::exchange(latest->second.sure_once_answered, nullptr)) {
    span->set_maybe_requests(span->maybe_requests() - 1);
    span->set_sure_requests(span->sure_requests() + 1);
  }
}

std::vector<history::WireSpan> WireSpans::Take(const std::string& host, const std::vector<ClockStay>& stays) {
  std::vector<history::WireSpan> taken;
  const auto add = [&](SpanId span, history::WireSpan entry) {
    entry.set_host(host);
    entry.set_span(span);
    taken.push_back(std::move(entry));
  };
  history::WireSpan cut_short;
  cut_short.set_cut_short(true);
  for (size_t i = 0; i < stays.size(); ++i) {
    const auto [from, until, step] = stays[i];
    for (SpanId span = SpanOf(from + step + kSpanEdge) + 1; span < SpanOf(until + step - kSpanEdge); ++span) {
      add(span, std::move(spans_[{step, span}]));
    }
    if (i + 1 == stays.size() || std::abs(stays[i + 1].step - step) < 2 * kSpanEdge) continue;
    const SpanId last = SpanOf(until + std::max(step, stays[i + 1].step) - kSpanEdge);
    for (SpanId span = SpanOf(until + step + kSpanEdge); span <= last; ++span) add(span, cut_short);
  }
  return taken;
}

void CancelMatches(std::vector<history::WireSpan>& wire, std::vector<history::CompleteSpan>& recorded) {
  std::map<SpanId, std::vector<history::CompleteSpan*>> pieces;
  for (history::CompleteSpan& piece : recorded) pieces[piece.span()].push_back(&piece);
  std::map<SpanId, int> passes;
  for (const history::WireSpan& span : wire) passes[span.span()] += span.cut_short() ? 0 : 1;
  for (history::WireSpan& span : wire) {
    const auto& complete = pieces[span.span()];
    if (complete.empty()) {
      span.clear_sure();
      span.clear_maybe();
    } else if (complete.size() == 1 && passes[span.span()] == 1 && !span.cut_short()) {
      Cancel(span, *complete.front());
    }
  }
}

}  // namespace ripplemesh
