#include "formats/records/lone_trials.h"

#include <algorithm>
#include <cstdlib>
#include <map>

namespace ripplemap {
namespace {

// How far an exporter's stamp may be from the injector's for the same connection.
constexpr Micros kJoinTolerance = kSecond;
// An exporter may stamp a connection after its hold, and so file it under the next span. Whether a trial is
// used must not depend on its coin, so none this near the span's edges is.
constexpr Micros kEdgeMargin = 10 * kMillisecond;

// How far apart the two stamps are, or kDay if it is more.
Micros Distance(const FlowRecord& trial, const FlowRecord& flow) {
  return std::abs(std::clamp(flow.start, trial.start - kDay, trial.start + kDay) - trial.start);
}

}  // namespace

LoneTrials MatchLoneTrials(SpanId span, std::span<const Batch> batches) {
  struct Match {
    const FlowRecord* trial = nullptr;
    const FlowRecord* flow = nullptr;
  };
  std::multimap<Endpoints, Match> matches;
  for (const Batch& batch : batches) {
    if (batch.header.source != Source::kInjector || batch.header.format == BatchFormat::kRmb1) continue;
    for (const FlowRecord& trial : batch.flows) {
      if (trial.kind != StartKind::kTrialOnly) continue;
      if (trial.start < SpanStart(span) + kEdgeMargin || trial.start >= SpanStart(span + 1) - kEdgeMargin)
        continue;
      matches.emplace(trial.ends, Match{&trial});
    }
  }
  if (matches.empty()) return {};
  for (const Batch& batch : batches) {
    for (const FlowRecord& flow : batch.flows) {
      if (flow.kind != StartKind::kConnection || flow.refused || flow.direction == Direction::kOutbound)
        continue;
      for (auto [entry, end] = matches.equal_range(flow.ends); entry != end; ++entry) {
        Match& match = entry->second;
        const Micros best = match.flow == nullptr ? kJoinTolerance : Distance(*match.trial, *match.flow);
        if (Distance(*match.trial, flow) < best) match.flow = &flow;
      }
    }
  }
  LoneTrials trials;
  for (const auto& [ends, match] : matches) trials.emplace(match.flow, match.trial);
  return trials;
}

std::optional<Offset> ExporterLead(const LoneTrials& trials) {
  std::vector<Offset> leads;
  for (const auto& [flow, trial] : trials) {
    if (flow != nullptr && !trial->coin.marked)
      leads.push_back(static_cast<Offset>(flow->start - trial->start));
  }
  if (leads.empty()) return std::nullopt;
  std::ranges::sort(leads);
  return leads[leads.size() / 2];
}

}  // namespace ripplemap
