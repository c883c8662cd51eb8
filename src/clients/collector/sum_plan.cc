#include "clients/collector/sum_plan.h"

#include <algorithm>

#include "clients/collector/listing.h"
#include "formats/records/intake_host.h"

namespace ripplemap {
namespace {

namespace icl = boost::icl;

// One boot's pieces, on all the collectors.
struct Copies {
  Source source = Source::kAgent;
  std::map<size_t, SpanSet> held;  // whole, by collector
  SpanSet spans;                   // of those, and of the loose pieces
  SpanSet incomplete;
  SpanSet unsealed;
  std::vector<const PieceCopies*> loose;  // whole nowhere
  SpanSet unsummed;
};
using Boots = std::map<uint64_t, Copies>;

SpanRun Only(SpanId span) { return {span, span + 1}; }

// An exporter may send to several collectors. Their complete pieces are alike, and have all of a preview.
SpanSet LeaveOutRepeats(Boots& boots) {
  SpanSet complete, any, overlaps;
  for (auto& [boot, copies] : boots) {
    if (copies.source != Source::kExporter) continue;
    copies.unsummed = (copies.spans - copies.incomplete) & complete;
    complete += copies.spans - copies.incomplete;
  }
  for (auto& [boot, copies] : boots) {
    if (copies.source != Source::kExporter) continue;
    copies.unsummed += copies.unsealed & complete;
    overlaps += (copies.spans - copies.unsummed) & any;
    any += copies.spans - copies.unsummed;
  }
  for (auto& [boot, copies] : boots) {
    if (copies.source == Source::kExporter) copies.unsummed += overlaps;
  }
  return overlaps;
}

// The collector that has most gets all that it has, since it can then use its longest sums.
void Assign(const std::string& host, uint64_t boot, const Copies& copies, SumPlan& plan) {
  const auto name = [&](auto* message) {
    message->set_host(host);
    message->set_boot(boot);
    message->set_source(static_cast<uint32_t>(copies.source));
    return message;
  };
  std::vector<size_t> holders;
  for (const auto& [position, spans] : copies.held) holders.push_back(position);
  std::ranges::sort(holders, std::greater(), [&](size_t position) {
    return std::pair(icl::length(copies.held.at(position)), -plan.requests[position].stints_size());
  });
  SpanSet given;
  for (const size_t position : holders) {
    const SpanSet& spans = copies.held.at(position);
    for (const bool only_count : {false, true}) {
      const SpanSet share = (only_count ? spans & copies.unsummed : spans - copies.unsummed) - given;
      if (share.empty()) continue;
      pb::Stint* stint = name(plan.requests[position].add_stints());
      stint->set_only_count(only_count);
      WriteSpans(share, *stint->mutable_spans());
    }
    given += spans;
  }
  for (const PieceCopies* piece : copies.loose) {
    for (const auto& [index, positions] : piece->holders) {
      pb::SumRequest& request = plan.requests[positions.front()];
      const bool only_count = icl::contains(copies.unsummed, piece->id.span);
      pb::Piece* wanted = name(only_count ? request.add_counted_pieces() : request.add_pieces());
      wanted->set_span(piece->id.span);
      wanted->add_batches(index);
    }
  }
  plan.pieces += icl::length(copies.spans - copies.unsummed);
  plan.incomplete_pieces += icl::length(copies.incomplete - copies.unsummed);
}

}  // namespace

SumPlan PlanSums(std::span<const pb::Holdings> collectors) {
  std::map<std::string, Boots> hosts;
  Listing loose;
  for (size_t position = 0; position < collectors.size(); ++position) {
    loose.Merge(position, collectors[position].loose());
    for (const pb::Stint& stint : collectors[position].stints()) {
      Copies& copies = hosts[stint.host()][stint.boot()];
      copies.source = static_cast<Source>(stint.source());
      copies.spans += copies.held[position] = ReadSpans(stint.spans());
      copies.incomplete += ReadSpans(stint.lossy_spans());
    }
  }
  for (const auto& [key, host_span] : loose.host_spans) {
    for (const PieceCopies& piece : host_span.pieces) {
      Copies& copies = hosts[piece.id.host][piece.id.boot];
      if (icl::contains(copies.spans, piece.id.span)) continue;
      copies.source = piece.source;
      copies.spans += Only(piece.id.span);
      if (!piece.complete()) copies.incomplete += Only(piece.id.span);
      if (piece.sealed_batches == 0) copies.unsealed += Only(piece.id.span);
      copies.loose.push_back(&piece);
    }
  }
  SumPlan plan = {.requests = std::vector<pb::SumRequest>(collectors.size())};
  for (auto& [host, boots] : hosts) {
    if (host == kIntakeHost) {
      for (auto& [boot, copies] : boots) copies.unsummed = copies.spans;
    } else if (SpanSet overlaps = LeaveOutRepeats(boots); !overlaps.empty()) {
      plan.overlaps[host] = std::move(overlaps);
    }
    for (const auto& [boot, copies] : boots) Assign(host, boot, copies, plan);
  }
  return plan;
}

}  // namespace ripplemap
