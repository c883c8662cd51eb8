#include "formats/records/thinned.h"

#include <algorithm>

#include "formats/records/channel_table.h"
#include "formats/records/codec.h"
#include "formats/records/reply_label.h"
#include "formats/records/table.h"

namespace ripplemap {
namespace {

// It takes the place of the notes, which only tests read. To earlier releases it is their unknown field 1001,
// whose value is the version of the thinned form.
constexpr std::string_view kThinned = "\xc8\x3e\x01";

// No query prints a trial's name.
std::string ThinReplyTables(std::string_view bytes) {
  std::string tables;
  for (const auto& [client, table] : RepliesByClient(bytes))
    tables += WithReplyLabel(client, table.count, ThinTable(table.bytes, table.count, /*drops_extras=*/true));
  return tables;
}

}  // namespace

std::optional<std::string> ThinBatch(std::string_view bytes) {
  const BatchSummary summary = CheckHead(bytes);
  if (summary.header.source != Source::kAgent || summary.header.format == BatchFormat::kRmb1)
    return std::nullopt;
  EncodedRecords records = TakeApartBatch(bytes);
  if (records.notes == kThinned ||
      (summary.messages + summary.flows + summary.replies == 0 && records.trace_table.empty()))
    return std::nullopt;
  ChannelTable table = DecodeWithoutMessages(records.channel_table, summary.channels, summary.messages);
  if (!table.has_marks) return std::nullopt;
  records.counts.messages = records.counts.requests = 0;
  for (ChannelRecord& channel : table.channels) {
    // Its listing stopped at once. 0 would mean that the beginning of a UDP flow was missed.
    channel.recorded_until = std::min<Offset>(channel.recorded_until, 1);
    records.counts.messages += MessageCount(channel);
  }
  records.channel_table = EncodeChannels(table.channels);
  records.flow_table = ThinTable(records.flow_table, summary.flows, /*drops_extras=*/false);
  records.reply_tables = ThinReplyTables(bytes);
  records.trace_table.clear();
  records.notes = kThinned;
  return AssembleBatch(summary.header, records);
}

bool IsThinned(const Batch& batch) {
  return batch.header.source == Source::kAgent && batch.notes == kThinned;
}

}  // namespace ripplemap
