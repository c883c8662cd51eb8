#include "roles/collector/exports/site_intake.h"

#include "formats/records/intake_host.h"

namespace ripplemap {
namespace {

std::vector<std::string> OnlyIntake() { return {std::string(kIntakeHost)}; }

}  // namespace

void SiteIntake::CheckWhole() const {
  if (listing_.may_lack_batches || std::ranges::count(listing_.unreachable, own_) > 0)
    throw Error("these collectors are out of reach or catching up: {}", fmt::join(listing_.Absent(), ", "));
}

std::vector<netflow::IntakeBatch> SiteIntake::List(SpanId first, SpanId end) {
  std::vector<netflow::IntakeBatch> batches;
  while (first < end) {
    const SpanId next = std::min(end, first + SiteClient::kMaxListedSpans);
    listing_ = client_.List(first, next, OnlyIntake());
    CheckWhole();
    for (const auto& [key, copies] : listing_.host_spans) {
      for (const PieceCopies& piece : copies.pieces) {
        for (const auto& [index, holders] : piece.holders)
          batches.push_back({key.first, piece.id.boot, index});
      }
    }
    first = std::max(next, listing_.next_span);
  }
  return batches;
}

std::optional<PieceCopies> SiteIntake::Find(const netflow::IntakeBatch& batch) const {
  const auto found = listing_.host_spans.find({batch.span, std::string(kIntakeHost)});
  if (found == listing_.host_spans.end()) return std::nullopt;
  for (const PieceCopies& piece : found->second.pieces) {
    if (const auto holders = piece.holders.find(batch.index);
        piece.id.boot == batch.boot && holders != piece.holders.end())
      return PieceCopies{.id = piece.id, .holders = {*holders}};
  }
  return std::nullopt;
}

std::optional<std::string> SiteIntake::Read(const netflow::IntakeBatch& batch) try {
  if (!Find(batch)) listing_ = client_.List(batch.span, batch.span + 1, OnlyIntake());
  if (const std::optional<PieceCopies> piece = Find(batch))
    return std::move(client_.ReadPiece(*piece).at(0).notes);
  CheckWhole();
  return std::nullopt;
} catch (const Error&) {
  listing_ = {};
  throw;
}

}  // namespace ripplemap
