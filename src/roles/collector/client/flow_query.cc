#include "roles/collector/client/flow_query.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "plumbing/base/error.h"
#include "roles/collector/client/site_client.h"

namespace ripplemap {
namespace {

using Visitor = std::function<void(const Batch&, bool)>;

// Spans are cut by another clock than the one that stamps records, so this many more are read at each end.
constexpr SpanId kSpanMargin = 1;

class SiteQuery {
 public:
  SiteQuery(const CollectorSet& collectors, const FlowQuery& query, const Visitor& visit,
            FlowQueryReport& report)
      : client_(collectors), query_(query), visit_(visit), report_(report) {}

  void Run() {
    const auto [first, end] = SpansToRead();
    for (SpanId span = first; span < end; span += SiteClient::kMaxListedSpans) {
      const Listing listing = client_.List(span, std::min(span + SiteClient::kMaxListedSpans, end));
      CheckWhole(listing.unreachable, listing.catching_up);
      for (const auto& [key, copies] : listing.host_spans) {
        if (query_.hosts && !query_.hosts(key.second)) continue;
        for (const PieceCopies& piece : copies.pieces) Visit(piece);
      }
    }
  }

 private:
  std::pair<SpanId, SpanId> SpansToRead() {
    SpanId first = kMaxSpan;
    SpanId end = 0;
    std::vector<std::string> unreachable, catching_up;
    for (const CollectorStatus& collector : client_.Collectors()) {
      if (!collector.state.caught_up())
        (collector.error.empty() ? catching_up : unreachable).push_back(collector.name);
      if (collector.state.end_span() == 0) continue;
      first = std::min(first, collector.state.first_span());
      end = std::max(end, collector.state.end_span());
    }
    CheckWhole(unreachable, catching_up);
    return {std::max(first, SpanOf(query_.from) - kSpanMargin),
            std::min(end, SpanOf(query_.until) + 1 + kSpanMargin)};
  }

  void CheckWhole(const std::vector<std::string>& unreachable, const std::vector<std::string>& catching_up) {
    if (unreachable.size() + catching_up.size() < 2) return;
    Doubt(fmt::format("records may be missing: collectors out of reach: [{}]; catching up: [{}]",
                      fmt::join(unreachable, ", "), fmt::join(catching_up, ", ")));
  }

  void Doubt(const std::string& why) {
    if (!query_.partial) throw Error("{}", why);
    if (std::ranges::count(report_.doubts, why) == 0) report_.doubts.push_back(why);
  }

  void Visit(const PieceCopies& piece) {
    std::vector<Batch> batches;
    try {
      batches = client_.ReadPiece(piece);
    } catch (const Error& error) {
      return Doubt(error.what());
    }
    const SpanId span = piece.id.span;
    const bool in_period = SpanStart(span) < query_.until && SpanStart(span + 1) > query_.from;
    report_.pieces += in_period;
    report_.incomplete_pieces += in_period && !piece.complete();
    const auto outside = [this](const auto& record) {
      return record.start < query_.from || record.start >= query_.until;
    };
    for (Batch& batch : batches) {
      std::erase_if(batch.flows, outside);
      std::erase_if(batch.replies, outside);
      if (!in_period) batch.census.clear();
      visit_(batch, piece.complete());
    }
  }

  SiteClient client_;
  const FlowQuery& query_;
  const Visitor& visit_;
  FlowQueryReport& report_;
};

}  // namespace

FlowQueryReport QueryFlows(const std::map<std::string, CollectorSet>& sites, const FlowQuery& query,
                           const Visitor& visit) {
  FlowQueryReport report;
  for (const auto& [site, collectors] : sites) SiteQuery(collectors, query, visit, report).Run();
  return report;
}

}  // namespace ripplemap
