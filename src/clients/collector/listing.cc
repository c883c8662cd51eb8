#include "clients/collector/listing.h"

#include <algorithm>

#include "formats/records/retraction.h"

namespace ripplemap {
namespace {

const PieceCopies* FindComplete(const std::vector<PieceCopies>& pieces, Source source) {
  const auto found = std::ranges::find_if(
      pieces, [&](const PieceCopies& piece) { return piece.source == source && piece.complete(); });
  return found == pieces.end() ? nullptr : &*found;
}

PieceCopies& FindOrAdd(std::vector<PieceCopies>& pieces, const pb::Piece& piece) {
  const auto place =
      std::ranges::lower_bound(pieces, piece.boot(), {}, [](const PieceCopies& p) { return p.id.boot; });
  if (place != pieces.end() && place->id.boot == piece.boot()) return *place;
  return *pieces.insert(place, {.id = {piece.span(), piece.host(), piece.boot()},
                                .source = static_cast<Source>(piece.source())});
}

}  // namespace

bool PieceCopies::complete() const {
  return sealed_batches > 0 && !lossy && holders.size() == sealed_batches &&
         holders.rbegin()->first == sealed_batches - 1;
}

const PieceCopies* HostSpanCopies::flows() const {
  const PieceCopies* agent = FindComplete(pieces, Source::kAgent);
  return agent != nullptr ? agent : FindComplete(pieces, Source::kExporter);
}

Source HostSpanCopies::recorder() const {
  const bool has_agent = std::ranges::count(pieces, Source::kAgent, &PieceCopies::source) > 0;
  return flows() != nullptr ? flows()->source : has_agent ? Source::kAgent : Source::kExporter;
}

std::vector<const PieceCopies*> HostSpanCopies::recorded(Source source) const {
  // An exporter's records can't tell a completed call from a dropped one as an agent's do.
  if (source == Source::kExporter && FindComplete(pieces, Source::kAgent) != nullptr) return {};
  std::vector<const PieceCopies*> chosen;
  for (const PieceCopies& piece : pieces) {
    // Collectors that get the same exports seal the same piece.
    const auto is_twin = [&](const PieceCopies* other) {
      return piece.complete() && other->complete() && piece.content != 0 && piece.content == other->content;
    };
    if (piece.source == source && std::ranges::none_of(chosen, is_twin)) chosen.push_back(&piece);
  }
  return chosen;
}

bool HostSpanCopies::retracted() const {
  return !pieces.empty() && pieces.back().id.boot == kRetractionBoot &&
         pieces.back().source == Source::kExporter;
}

SpanState HostSpanCopies::state() const {
  const auto lost_flows = [](const PieceCopies& p) { return p.source != Source::kInjector && p.lossy; };
  if (flows() != nullptr) return SpanState::kComplete;
  return std::ranges::any_of(pieces, lost_flows) ? SpanState::kLost : SpanState::kPending;
}

std::set<std::string> Listing::Absent() const {
  std::set<std::string> names(unreachable.begin(), unreachable.end());
  names.insert(catching_up.begin(), catching_up.end());
  return names;
}

void Listing::Merge(size_t position, const pb::Inventory& inventory) {
  if (inventory.caught_up())
    written_off.insert(inventory.written_off().begin(), inventory.written_off().end());
  doubted_end_span = std::max(doubted_end_span, inventory.doubted_end_span());
  first_kept_span = std::max(first_kept_span, inventory.first_kept_span());
  next_span = std::min(next_span, inventory.next_span());
  for (const auto& [span, count] : inventory.site_batches())
    site_batches[span] = std::max(site_batches[span], count);
  changed_minutes.insert(inventory.changed_minutes().begin(), inventory.changed_minutes().end());
  for (const auto& [span, count] : inventory.seals()) seals[span] += count;
  for (const pb::Piece& piece : inventory.pieces()) {
    HostSpanCopies& all = host_spans[{piece.span(), piece.host()}];
    PieceCopies& copies = FindOrAdd(all.pieces, piece);
    copies.sealed_batches = std::max(copies.sealed_batches, piece.sealed_batches());
    copies.lossy |= piece.lossy();
    if (piece.content() != 0) copies.content = piece.content();
    for (const uint32_t index : piece.batches()) copies.holders[index].push_back(position);
    if (!all.retracted()) continue;
    for (PieceCopies& other : all.pieces) other.lossy |= other.source == Source::kExporter;
  }
}

std::map<SpanId, uint32_t> Listing::CountBatches(size_t least_copies) const {
  std::map<SpanId, uint32_t> counts;
  for (const auto& [key, copies] : host_spans) {
    uint32_t& count = counts[key.first];
    for (const PieceCopies& piece : copies.pieces) {
      for (const auto& [index, holders] : piece.holders) count += holders.size() >= least_copies;
    }
  }
  return counts;
}

SpanState Listing::StateOf(SpanId span, const std::string& host) const {
  const auto found = host_spans.find({span, host});
  return found == host_spans.end() ? SpanState::kPending : found->second.state();
}

}  // namespace ripplemap
