#include "formats/records/piece_writer.h"

#include <algorithm>
#include <utility>

#include "formats/records/codec.h"

namespace ripplemap {

PieceWriter::PieceWriter(PieceId piece, Source source, Sink sink)
    : batch_{.header = {.piece = std::move(piece), .source = source}}, sink_(std::move(sink)) {}

void PieceWriter::Add(const FlowRecord& record) {
  if (MakeRoom()) batch_.flows.push_back(record);
}

void PieceWriter::Add(const ReplyRecord& record) {
  if (MakeRoom()) batch_.replies.push_back(record);
}

void PieceWriter::Add(const CensusRecord& record) {
  if (MakeRoom()) batch_.census.push_back(record);
}

void PieceWriter::Add(FlowChannel channel) {
  for (std::span<const FlowChannel::Start> rest = channel.starts; !rest.empty();) {
    channel.starts = rest.first(MakeRoom() ? std::min(rest.size(), kMaxBatchRecords - pending()) : 1);
    rest = rest.subspan(channel.starts.size());
    if (pending() == kMaxBatchRecords) continue;  // counted as dropped
    channels_.push_back(channel);
    channel_starts_ += channel.starts.size();
  }
}

void PieceWriter::Flush() {
  const bool index_is_the_seals = batch_.header.index + 1 == kMaxPieceBatches;
  if (pending() == 0 || index_is_the_seals) return;
  sink_(EncodeBatch(batch_, channels_));
  ++batch_.header.index;
  channels_.clear();
  channel_starts_ = 0;
  batch_.flows.clear();
  batch_.replies.clear();
  batch_.census.clear();
}

void PieceWriter::Close(Seal seal) {
  seal.dropped += dropped_;
  batch_.header.seal = seal;
  sink_(EncodeBatch(batch_, channels_));
}

bool PieceWriter::MakeRoom() {
  if (pending() == kMaxBatchRecords) Flush();
  if (pending() < kMaxBatchRecords) return true;
  ++dropped_;
  return false;
}

}  // namespace ripplemap
