#include "formats/records/piece_writer.h"

#include <algorithm>
#include <utility>

#include "formats/records/channel_table.h"
#include "formats/records/codec.h"
#include "formats/records/trace_table.h"
#include "formats/records/unanswered.h"

namespace ripplemap {
namespace {

// Upper bounds on encoded sizes. Each leaves room for a share of the header.
constexpr size_t kRecordBytes = kMaxBatchBytes / kMaxBatchRecords;
constexpr size_t kReplyTrialBytes = 2 * kRecordBytes;  // it may have a table to itself
constexpr size_t kMessageBytes = 24;
constexpr size_t kTraceBytes = kMaxBatchBytes / kMaxBatchTraces;
constexpr size_t kListenerBytes = 24;
static_assert(kMaxBatchBytes / kMessageBytes <= kMaxBatchMessages);
// The most messages in one part of a long channel. Such a part fits in a batch beside any owner.
constexpr size_t kPartMessages = 16384;

size_t BytesOf(const OwnerRecord& owner) {
  return kRecordBytes + owner.unit.size() + owner.container.size() + owner.command.size() +
         kListenerBytes * (owner.listeners.size() + owner.learned.size() + owner.taken.size()) +
         (kListenerBytes + kMaxOwnerNameBytes) * owner.unix_ends.size();
}

template <typename Item>
std::vector<Item> PartOf(const std::vector<Item>& list, size_t part, size_t parts) {
  return {list.begin() + list.size() * part / parts, list.begin() + list.size() * (part + 1) / parts};
}

// The first part counts the requests that were left out.
std::vector<ChannelRecord> CutUp(ChannelRecord channel) {
  const size_t count = (MessageCount(channel) + kPartMessages - 1) / kPartMessages;
  const std::vector<Message> requests = std::exchange(channel.requests, {});
  const std::vector<Message> replies = std::exchange(channel.replies, {});
  const std::vector<Trial> trials = std::exchange(channel.trials, {});
  std::vector<ChannelRecord> parts(count, channel);
  for (size_t i = 0; i < count; ++i) {
    parts[i].requests = PartOf(requests, i, count);
    parts[i].replies = PartOf(replies, i, count);
    parts[i].trials = PartOf(trials, i, count);
    parts[i].request_count = parts[i].requests.size();
  }
  parts[0].request_count += channel.request_count - requests.size();
  for (ChannelRecord& part : parts) {
    part.extra_turns = std::min(channel.extra_turns, part.request_count);
    channel.extra_turns -= part.extra_turns;
    part.doubtful = std::min(channel.doubtful, part.request_count - part.extra_turns);
    channel.doubtful -= part.doubtful;
    part.pings = std::exchange(channel.pings, 0);
  }
  return parts;
}

}  // namespace

PieceWriter::PieceWriter(PieceId piece, Source source, Sink sink, Sensor sensor)
    : batch_{.header = {.piece = std::move(piece), .source = source, .sensor = sensor}},
      sink_(std::move(sink)) {}

void PieceWriter::SetOwners(std::vector<OwnerRecord> owners) {
  owners_.resize(owners.size());
  for (size_t i = 0; i < owners.size(); ++i) {
    for (std::string* name : {&owners[i].unit, &owners[i].container, &owners[i].command}) {
      name->resize(std::min(name->size(), kMaxOwnerNameBytes));
    }
    owners_[i].record = std::move(owners[i]);
  }
}

void PieceWriter::Add(const FlowRecord& record) {
  if (Reserve(kRecordBytes)) batch_.flows.push_back(record);
}

void PieceWriter::Add(const ReplyRecord& record) {
  if (Reserve(kReplyTrialBytes)) batch_.replies.push_back(record);
}

void PieceWriter::Add(CensusRecord record) {
  if (record.connections.size() > kMaxCountedConnections) record.connections.clear();
  if (Reserve(kRecordBytes + sizeof(CountedConnection) * record.connections.size(), record.owner))
    batch_.census.push_back(std::move(record));
}

void PieceWriter::Add(ChannelRecord channel) {
  const auto add = [this](ChannelRecord& part) {
    if (Reserve(kRecordBytes + kMessageBytes * MessageCount(part), part.owner)) {
      batch_.channels.push_back(std::move(part));
    }
  };
  if (MessageCount(channel) <= kPartMessages) return add(channel);
  for (ChannelRecord& part : CutUp(std::move(channel))) add(part);
}

// Both of its owners must be in its batch.
void PieceWriter::Add(CallTrace trace) {
  size_t bytes = kTraceBytes;
  for (const uint32_t owner : {trace.owner, trace.unix_server})
    bytes += owner == 0 ? 0 : BytesOf(owners_.at(owner - 1).record);
  if (reserved_ + bytes > kMaxBatchBytes) Flush();
  if (bytes <= kMaxBatchBytes && Reserve(0, trace.unix_server) && Reserve(kTraceBytes, trace.owner))
    batch_.traces.push_back(trace);
}

void PieceWriter::Add(FollowedRecord record) {
  if (Reserve(kRecordBytes, record.owner)) batch_.followed.push_back(record);
}

void PieceWriter::Add(FlowChannel channel) {
  for (std::span<const FlowChannel::Start> rest = channel.starts; !rest.empty();) {
    const bool has_room = Reserve(kRecordBytes);
    const size_t more = has_room ? std::min(rest.size() - 1, (kMaxBatchBytes - reserved_) / kRecordBytes) : 0;
    reserved_ += more * kRecordBytes;
    channel.starts = rest.first(1 + more);
    rest = rest.subspan(1 + more);
    if (has_room) more_flows_.push_back(channel);
  }
}

void PieceWriter::AddNotes(std::string_view notes) {
  if (Reserve(kRecordBytes + notes.size())) batch_.notes += notes;
}

void PieceWriter::Flush() {
  const bool index_is_the_seals = batch_.header.index + 1 == kMaxPieceBatches;
  if (reserved_ == 0 || index_is_the_seals) return;
  sink_(EncodeBatch(batch_, more_flows_));
  ++batch_.header.index;
  more_flows_.clear();
  batch_.flows.clear();
  batch_.replies.clear();
  // The flows of the last channel that was marked may go on in the next batch.
  const size_t kept = !batch_.census.empty() && Unanswered::IsMark(batch_.census.back()) ? 1 : 0;
  batch_.census.erase(batch_.census.begin(), batch_.census.end() - static_cast<ptrdiff_t>(kept));
  reserved_ = kept * kRecordBytes;
  batch_.owners.clear();
  batch_.channels.clear();
  batch_.traces.clear();
  batch_.followed.clear();
  batch_.notes.clear();
}

void PieceWriter::Close(Seal seal) {
  for (uint32_t place = 0; place < owners_.size(); ++place) {
    uint32_t owner = place + 1;
    if (owners_[place].batch == kMaxPieceBatches) Reserve(0, owner);
  }
  seal.dropped += dropped_;
  batch_.header.seal = seal;
  sink_(EncodeBatch(batch_, more_flows_));
}

bool PieceWriter::Reserve(size_t bytes) {
  if (reserved_ + bytes > kMaxBatchBytes) Flush();
  const bool fits = reserved_ + bytes <= kMaxBatchBytes;
  reserved_ += fits ? bytes : 0;
  dropped_ += !fits;
  return fits;
}

bool PieceWriter::Reserve(size_t bytes, uint32_t& owner) {
  if (owner != 0 && owners_.at(owner - 1).record.listeners.size() > kMaxOwnerListeners) owner = 0;
  if (owner == 0) return Reserve(bytes);
  KnownOwner& known = owners_[owner - 1];
  if (!Reserve(bytes + BytesOf(known.record))) return false;
  if (std::exchange(known.batch, batch_.header.index) == batch_.header.index) {
    reserved_ -= BytesOf(known.record);
  } else {
    batch_.owners.push_back(known.record);
    known.number = batch_.owners.size();
  }
  owner = known.number;
  return true;
}

}  // namespace ripplemap
