#include "formats/records/thinned.h"

#include <algorithm>

#include "formats/records/channel_table.h"
#include "formats/records/codec.h"

namespace ripplemap {
namespace {

// It takes the place of the notes, which only tests read. To earlier releases it is their unknown field 1001.
constexpr std::string_view kThinned = "\xc8\x3e\x01";

// The record becomes one whose listing stopped at once. A `recorded_until` of 0 would mean that the beginning
// of a UDP flow was missed, and a flow without a reply that nobody answered it.
void DropMessages(ChannelRecord& channel) {
  channel.recorded_until = std::min<Offset>(channel.recorded_until, 1);
  channel.requests.clear();
  channel.replies.assign(channel.udp && !channel.replies.empty() ? 1 : 0, Message());
  for (Trial& trial : channel.trials) trial = {.coin = trial.coin};
}

}  // namespace

std::optional<std::string> ThinBatch(std::string_view bytes) {
  const BatchSummary summary = CheckHead(bytes);
  if (summary.header.source != Source::kAgent || summary.header.format == BatchFormat::kRmb1)
    return std::nullopt;
  EncodedRecords records = TakeApartBatch(bytes);
  if (records.notes == kThinned || (summary.messages == 0 && records.trace_table.empty()))
    return std::nullopt;
  ChannelTable table = DecodeChannels(records.channel_table, summary.channels, summary.messages);
  if (!table.has_marks) return std::nullopt;
  records.counts.messages = records.counts.requests = 0;
  for (ChannelRecord& channel : table.channels) {
    DropMessages(channel);
    records.counts.messages += MessageCount(channel);
  }
  records.channel_table = EncodeChannels(table.channels);
  records.trace_table.clear();
  records.notes = kThinned;
  return AssembleBatch(summary.header, records);
}

bool IsThinned(const Batch& batch) {
  return batch.header.source == Source::kAgent && batch.notes == kThinned;
}

}  // namespace ripplemap
