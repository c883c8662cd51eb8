#include "clients/collector/flow_query.h"

#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <set>
#include <tuple>
#include <utility>

#include "clients/collector/exported_records.h"
#include "clients/collector/site_client.h"
#include "clients/collector/sum_calls.h"
#include "formats/records/intake_host.h"
#include "formats/sums/host_sum.h"
#include "plumbing/base/error.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemap {
namespace {

using Visitor = std::function<void(const Batch&, bool)>;

// Spans are cut by another clock than the one that stamps records, so this many more are read at each end.
constexpr SpanId kSpanMargin = 1;
// For collectors that are only busy. It is waited out only where the answer would otherwise be refused.
constexpr Micros kLongPatience = 10 * kSecond;
constexpr size_t kSiftsAtOnce = 16;

std::string TimeOf(SpanId span) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMicros(SpanStart(span)), absl::UTCTimeZone());
}

// The unexpired spans in which fewer batches were found than `stored`.
std::vector<SpanId> SpansShortOf(const std::map<SpanId, uint32_t>& stored, std::map<SpanId, uint32_t> found,
                                 const Listing& listing) {
  std::vector<SpanId> spans;
  for (const auto& [span, count] : stored) {
    if (span >= listing.first_kept_span && found[span] < count) spans.push_back(span);
  }
  return spans;
}

class SiteQuery {
 public:
  SiteQuery(const std::string& site, const CollectorSet& collectors, const FlowQuery& query,
            const Visitor& visit, FlowQueryReport& report)
      : site_(site),
        links_(collectors),
        client_(std::make_unique<SiteClient>(collectors)),
        collectors_(client_->Collectors()),
        query_(query),
        visit_(visit),
        report_(report) {}

  void Run() {
    const auto [first, end] = SpansToRead(kSpanMargin);
    if (query_.sockets && end - first <= kMaxSurveyedSpans) {
      Sift({first, end});
    } else {
      ReadAll(first, end);
    }
    Finish();
  }

  void RunSums(const SumVisitor& visit) {
    const auto [first, end] = SpansToRead(/*margin=*/0);
    const SumPlan plan = Sum({first, std::min(end, SpanOf(query_.until - 1) + 1)}, visit);
    report_.pieces += plan.pieces;
    report_.incomplete_pieces += plan.incomplete_pieces;
    ForEachListing(plan.overlaps, [&](Listing& listing) {
      for (auto& [key, copies] : listing.host_spans) {
        std::erase_if(copies.pieces,
                      [](const PieceCopies& piece) { return piece.source != Source::kExporter; });
        Visit(copies);
      }
    });
    Finish();
  }

 private:
  SumPlan Sum(SpanRun spans, const SumVisitor& visit) {
    if (boost::icl::is_empty(spans)) return {};
    std::set<size_t> absent;
    for (size_t i = 0; i < collectors_.size(); ++i) {
      if (!collectors_[i].error.empty()) absent.insert(i);
    }
    SiteSums site = SumSite(links_, absent, spans);
    NoteExpiry(spans.lower(), site.listing);
    Check(site.listing, SpansShortOf(site.listing.site_batches, std::move(site.batches), site.listing));
    for (const pb::Stint& stint : site.sums) {
      HostSum sum;
      sum.AddEncoded(stint.sum(), /*origin=*/0);
      visit(stint.host(), static_cast<Source>(stint.source()), sum);
    }
    return std::move(site.plan);
  }

  // The sums tell which hosts have recorded the sockets, and when.
  void Sift(SpanRun spans) {
    std::map<std::string, SpanSet> wanted;
    std::map<std::string, std::set<Destination>> sockets;
    const SumPlan plan = Sum(spans, [&](const std::string& host, Source, const HostSum& sum) {
      for (const auto& [key, row] : sum.rows) {
        const Destination to = {key.server, key.port};
        if (key.udp || !query_.sockets(host, to, key.direction == Direction::kOutbound)) continue;
        wanted[host] += SpanRun(row.first, row.last + 1);
        sockets[host].insert(to);
      }
    });
    for (const auto& [host, unsummed] : plan.overlaps) {
      wanted[host] += unsummed;
      sockets.erase(host);
    }
    if (query_.hosts) std::erase_if(wanted, [&](const auto& entry) { return !query_.hosts(entry.first); });
    const FlowQueryReport before = report_;
    ForEachListing(wanted, [&](const Listing& listing) {
      std::map<std::string, std::vector<const PieceCopies*>> pieces;
      for (const auto& [key, copies] : listing.host_spans) {
        if (!sockets.contains(key.second)) continue;
        for (const PieceCopies& piece : copies.pieces) pieces[key.second].push_back(&piece);
      }
      const std::vector<decltype(pieces)::value_type> jobs(pieces.begin(), pieces.end());
      std::vector<decltype(sifted_)> read(jobs.size());
      InParallel(jobs.size(), kSiftsAtOnce,
                 [&](size_t i) { read[i] = ReadSifted(links_, jobs[i].second, sockets.at(jobs[i].first)); });
      for (auto& some : read) sifted_.merge(some);
      for (const auto& [key, copies] : listing.host_spans) Visit(copies);
    });
    report_.pieces = std::max(report_.pieces, before.pieces + plan.pieces);
    report_.incomplete_pieces =
        std::max(report_.incomplete_pieces, before.incomplete_pieces + plan.incomplete_pieces);
  }

  // Lists just those spans of those hosts, in order. The sums have been checked against the ledgers already.
  void ForEachListing(const std::map<std::string, SpanSet>& wanted,
                      const std::function<void(Listing&)>& use) {
    SpanSet left;
    for (const auto& [host, spans] : wanted) left += spans;
    while (!left.empty()) {
      const SpanRun run(left.begin()->lower(), left.begin()->lower() + SiteClient::kMaxListedSpans);
      left -= run;
      std::vector<std::string> hosts;
      for (const auto& [host, spans] : wanted) {
        if (boost::icl::intersects(spans, run)) hosts.push_back(host);
      }
      Listing listing = ListPatiently(run.lower(), run.upper(), hosts);
      Check(listing, {});
      NoteExpiry(run.lower(), listing);
      std::erase_if(listing.host_spans, [&](const auto& entry) {
        return !boost::icl::contains(wanted.at(entry.first.second), entry.first.first);
      });
      use(listing);
    }
  }

  void ReadAll(SpanId first, SpanId end) {
    for (SpanId span = first; span < end;) {
      const Listing listing = List(span, std::min(span + SiteClient::kMaxListedSpans, end));
      // A collector with a longer retention than the rest has only its share of such spans.
      NoteExpiry(span, listing);
      for (const auto& [key, copies] : listing.host_spans) {
        if (key.second == kIntakeHost || (query_.hosts && !query_.hosts(key.second))) continue;
        Visit(copies);
      }
      // A host with a wrong clock can leave records years before the rest.
      span = std::max(span + SiteClient::kMaxListedSpans, listing.next_span);
    }
  }

  void Finish() {
    if (expired_before_ > 0) {
      report_.notes.push_back(fmt::format("Some of site {}'s records from before {} have expired.", site_,
                                          TimeOf(expired_before_)));
    }
    NoteUnlistedExports();
    for (const CollectorStatus& collector : collectors_) {
      if (const SpanId doubted = collector.state.doubted_end_span();
          doubted > std::max<SpanId>(0, SpanOf(query_.from))) {
        Doubt(fmt::format("records may be missing from before {}: site {} lost two machines' disks at once",
                          TimeOf(doubted), site_));
      }
    }
  }

  // The collectors were asked before anything was read, so this misses none that were judged meanwhile.
  void NoteUnlistedExports() {
    SpanId first = kMaxSpan;
    for (const CollectorStatus& collector : collectors_) {
      if (collector.state.has_unlisted_exports_span())
        first = std::min(first, collector.state.unlisted_exports_span());
    }
    if (first == kMaxSpan || SpanStart(first) >= query_.until) return;
    report_.notes.push_back(
        fmt::format("Exported flows from {} on may be missing: site {} has stored some that still wait for a "
                    "collector, the controllers or their template.",
                    TimeOf(first), site_));
  }

  // Returns whether the span has expired, as any may while the query runs.
  bool NoteExpiry(SpanId span, const Listing& listing) {
    if (listing.first_kept_span > std::max(span, SpanOf(query_.from)))
      expired_before_ = std::max(expired_before_, listing.first_kept_span);
    return listing.first_kept_span > span;
  }

  bool HasExpired(SpanId span) {
    try {
      return span < expired_before_ || NoteExpiry(span, client_->List(span, span + 1));
    } catch (const Error&) {
      return false;  // no collector answers
    }
  }

  // Asks again, and waits longer, if two machines or all collectors were too slow.
  Listing ListPatiently(SpanId first, SpanId end, const std::optional<std::vector<std::string>>& hosts = {}) {
    try {
      Listing listing = client_->List(first, end, hosts);
      if (!BecomesPatient(listing)) return listing;
    } catch (const Error&) {
      if (!BecomesPatient()) throw;
    }
    return client_->List(first, end, hosts);
  }

  Listing List(SpanId first, SpanId end) {
    Listing listing = ListPatiently(first, end);
    // One collector may have counted a batch that the others stored just after they answered.
    const std::map<SpanId, uint32_t> stored = listing.site_batches;
    const auto short_spans = [&] {
      return SpansShortOf(stored, listing.CountBatches(/*least_copies=*/1), listing);
    };
    if (!short_spans().empty()) listing = ListPatiently(first, end);
    Check(listing, short_spans());
    return listing;
  }

  void Check(const Listing& listing, const std::vector<SpanId>& lost) {
    CheckWhole(listing);
    if (!lost.empty()) {
      Doubt(fmt::format("records are missing: site {} has lost some that it stored between {} and {}", site_,
                        TimeOf(lost.front()), TimeOf(lost.back() + 1)));
    }
  }

  // A listing of no span, which tells who is absent.
  Listing RollCall() const {
    Listing listing;
    for (const CollectorStatus& collector : collectors_) {
      if (!collector.state.caught_up())
        (collector.error.empty() ? listing.catching_up : listing.unreachable).push_back(collector.name);
    }
    return listing;
  }

  std::pair<SpanId, SpanId> SpansToRead(SpanId margin) {
    if (BecomesPatient(RollCall())) collectors_ = client_->Collectors();
    CheckWhole(RollCall());
    SpanId first = kMaxSpan;
    SpanId end = 0;
    for (const CollectorStatus& collector : collectors_) {
      if (collector.state.end_span() == 0) continue;
      first = std::min(first, collector.state.first_span());
      end = std::max(end, collector.state.end_span());
    }
    if (end != 0 && first > SpanOf(query_.from))
      report_.notes.push_back(fmt::format("Site {} has no records from before {}.", site_, TimeOf(first)));
    return {std::max(first, SpanOf(query_.from) - margin), std::min(end, SpanOf(query_.until) + 1 + margin)};
  }

  // Returns whether to ask again.
  bool BecomesPatient(const Listing& listing) {
    return !listing.unreachable.empty() && MayLackBatches(collectors_, listing.Absent()) && BecomesPatient();
  }

  bool BecomesPatient() {
    if (std::exchange(patient_, true)) return false;
    for (CollectorLink& link : links_) link.patience = std::max(link.patience, kLongPatience);
    client_ = std::make_unique<SiteClient>(links_);
    return true;
  }

  void CheckWhole(const Listing& listing) {
    if (!MayLackBatches(collectors_, listing.Absent())) return;
    const auto failed = std::ranges::find_if(collectors_, [](const auto& one) { return !one.error.empty(); });
    Doubt(
        fmt::format("records may be missing: collectors out of reach: [{}]; catching up: [{}]{}",
                    fmt::join(listing.unreachable, ", "), fmt::join(listing.catching_up, ", "),
                    failed == collectors_.end() ? "" : fmt::format("; {}: {}", failed->name, failed->error)));
  }

  void Doubt(const std::string& why) {
    if (!query_.partial) throw Error("{}", why);
    if (std::ranges::count(report_.doubts, why) == 0) report_.doubts.push_back(why);
  }

  void Visit(const HostSpanCopies& copies) {
    std::vector<const PieceCopies*> exported;
    for (const PieceCopies& piece : copies.pieces) {
      if (piece.source == Source::kExporter) {
        exported.push_back(&piece);
      } else {
        Visit(piece, Read(piece));
      }
    }
    std::ranges::stable_sort(exported, std::greater(), [](const PieceCopies* piece) {
      return std::pair(piece->complete(), piece->sealed_batches > 0);
    });
    std::vector<std::vector<Batch>> pieces(exported.size());
    std::ranges::transform(exported, pieces.begin(), [&](const PieceCopies* piece) { return Read(*piece); });
    KeepEachRecordOnce(pieces);
    for (size_t i = 0; i < pieces.size(); ++i) Visit(*exported[i], std::move(pieces[i]));
  }

  // Empty if it can't be read, and the query may go on without it.
  std::vector<Batch> Read(const PieceCopies& piece) try {
    auto sifted = sifted_.extract(piece.id);
    return sifted ? std::move(sifted.mapped()) : client_->ReadPiece(piece);
  } catch (const Error& error) {
    if (!HasExpired(piece.id.span)) Doubt(error.what());
    return {};
  }

  void Visit(const PieceCopies& piece, std::vector<Batch> batches) {
    if (batches.empty()) return;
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
      if (!in_period) {
        batch.census.clear();
        batch.channels.clear();
      }
      visit_(batch, piece.complete());
    }
  }

  const std::string& site_;
  CollectorSet links_;
  bool patient_ = false;
  SpanId expired_before_ = 0;  // 0 unless some of the period is missing for that
  std::unique_ptr<SiteClient> client_;
  std::vector<CollectorStatus> collectors_;
  std::map<PieceId, std::vector<Batch>> sifted_;  // read, and not yet visited
  const FlowQuery& query_;
  const Visitor& visit_;
  FlowQueryReport& report_;
};

}  // namespace

FlowQueryReport QueryFlows(const std::map<std::string, CollectorSet>& sites, const FlowQuery& query,
                           const Visitor& visit) {
  FlowQueryReport report;
  for (const auto& [site, collectors] : sites) SiteQuery(site, collectors, query, visit, report).Run();
  return report;
}

FlowQueryReport SumFlows(const std::string& site, const CollectorSet& collectors, const FlowQuery& query,
                         const SumVisitor& visit) {
  FlowQueryReport report;
  const Visitor sum_batch = [&](const Batch& batch, bool) {
    HostSum sum;
    sum.Add(batch);
    visit(batch.header.piece.host, batch.header.source, sum);
  };
  SiteQuery(site, collectors, query, sum_batch, report).RunSums(visit);
  return report;
}

}  // namespace ripplemap
