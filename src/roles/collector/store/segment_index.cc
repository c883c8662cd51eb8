#include "roles/collector/store/segment_index.h"

#include <algorithm>

namespace ripplemap {
namespace {

using Entry = SegmentIndex::Entry;

template <typename Message>
Message& Describe(const PieceId& id, Source source, Message& message) {
  message.set_span(id.span);
  message.set_host(id.host);
  message.set_boot(id.boot);
  message.set_source(static_cast<uint32_t>(source));
  return message;
}

}  // namespace

SegmentIndex::SegmentIndex(const pb::SegmentIndex& saved) {
  for (const pb::SegmentIndex::Piece& saved_piece : saved.pieces()) {
    Piece& piece = pieces_[{saved_piece.span(), saved_piece.host(), saved_piece.boot()}];
    piece.source = static_cast<Source>(saved_piece.source());
    piece.entries.reserve(saved_piece.batches_size());
    for (const pb::SegmentIndex::Batch& batch : saved_piece.batches()) {
      piece.entries.push_back({.offset = batch.offset(),
                               .checksum = batch.checksum(),
                               .content = batch.content(),
                               .index = batch.index(),
                               .bytes = batch.bytes(),
                               .head_bytes = batch.head_bytes(),
                               .records = batch.records(),
                               .has_replies = batch.has_replies(),
                               .sealed = batch.sealed(),
                               .lossy = batch.lossy()});
      seals_[saved_piece.span()] += batch.sealed() ? 1 : 0;
    }
  }
}

pb::SegmentIndex SegmentIndex::ToProto() const {
  pb::SegmentIndex saved;
  for (const auto& [id, piece] : pieces_) {
    pb::SegmentIndex::Piece& saved_piece = Describe(id, piece.source, *saved.add_pieces());
    for (const Entry& entry : piece.entries) {
      pb::SegmentIndex::Batch& batch = *saved_piece.add_batches();
      batch.set_index(entry.index);
      batch.set_offset(entry.offset);
      batch.set_bytes(entry.bytes);
      batch.set_head_bytes(entry.head_bytes);
      batch.set_records(entry.records);
      batch.set_checksum(entry.checksum);
      batch.set_content(entry.content);
      batch.set_has_replies(entry.has_replies);
      batch.set_sealed(entry.sealed);
      batch.set_lossy(entry.lossy);
    }
  }
  return saved;
}

std::optional<Entry> SegmentIndex::Find(const PieceId& id, uint32_t index) const {
  const auto piece = pieces_.find(id);
  if (piece == pieces_.end()) return std::nullopt;
  const auto entry = std::ranges::lower_bound(piece->second.entries, index, {}, &Entry::index);
  if (entry == piece->second.entries.end() || entry->index != index) return std::nullopt;
  return *entry;
}

void SegmentIndex::Add(const BatchSummary& batch, uint64_t offset) {
  const BatchHeader& header = batch.header;
  Piece& piece = pieces_[header.piece];
  piece.source = header.source;
  auto place = std::ranges::lower_bound(piece.entries, header.index, {}, &Entry::index);
  if (place == piece.entries.end() || place->index != header.index) place = piece.entries.emplace(place);
  if (header.seal && !place->sealed) ++seals_[header.piece.span];
  *place = {.offset = offset,
            .checksum = batch.checksum,
            .content = header.source == Source::kExporter ? batch.body_checksum : 0,
            .index = header.index,
            .bytes = batch.bytes,
            .head_bytes = batch.head_bytes,
            .records = batch.records(),
            .has_replies = batch.replies > 0,
            .sealed = header.seal.has_value(),
            .lossy = header.seal && header.seal->lossy()};
}

bool SegmentIndex::Remove(const PieceId& id, uint32_t index, uint64_t offset) {
  const auto piece = pieces_.find(id);
  if (piece == pieces_.end()) return false;
  const size_t removed = std::erase_if(piece->second.entries, [&](const Entry& entry) {
    return entry.index == index && entry.offset == offset;
  });
  if (piece->second.entries.empty()) pieces_.erase(piece);
  return removed > 0;
}

void SegmentIndex::List(const PieceId& id, const Piece& piece, pb::Inventory& inventory) {
  pb::Piece& listed = Describe(id, piece.source, *inventory.add_pieces());
  for (const Entry& entry : piece.entries) {
    listed.add_batches(entry.index);
    listed.set_records(listed.records() + entry.records);
    if (entry.has_replies) listed.set_has_replies(true);
    if (entry.sealed) listed.set_sealed_batches(entry.index + 1);
    if (entry.lossy) listed.set_lossy(true);
    listed.set_content(listed.content() + entry.content);
  }
  if (listed.sealed_batches() != piece.entries.size()) listed.clear_content();
}

void SegmentIndex::List(const pb::ListRequest& request, pb::Inventory& inventory) const {
  for (SpanId span = request.first_span(); span < request.end_span(); ++span) {
    if (const auto seals = seals_.find(span); seals != seals_.end())
      (*inventory.mutable_seals())[span] = seals->second;
    const auto list_from = [&](const std::string& host) {
      for (auto item = pieces_.lower_bound({span, host}); item != pieces_.end() && item->first.span == span &&
                                                          (!request.has_only() || item->first.host == host);
           ++item)
        List(item->first, item->second, inventory);
    };
    if (!request.has_only()) list_from("");
    for (const std::string& host : request.only().names()) list_from(host);
  }
}

}  // namespace ripplemap
