// Any bytes either throw Error or decode to a batch that survives encoding again. Checksums would stop nearly
// every input at the door, so the input is also tried as tables under a correct header.
#include <cstdlib>
#include <optional>

#include "formats/records/codec.h"
#include "formats/records/outline.h"
#include "formats/records/testing/sample_batch.h"
#include "formats/records/thinned.h"
#include "plumbing/base/fuzzing.h"

namespace ripplemap {
namespace {

void Try(std::string_view bytes) {
  std::optional<Batch> batch;
  MayRefuse([&] { DecodeOutline(bytes); });
  MayRefuse([&] { RepliesByClient(bytes); });
  MayRefuse([&] { DecodeForAnalysis(bytes); });
  MayRefuse([&] { batch = DecodeBatch(bytes); });
  if (batch && !SameBatch(*batch, DecodeBatch(EncodeBatch(*batch)))) std::abort();
  std::optional<std::string> thinned;
  MayRefuse([&] { thinned = ThinBatch(bytes); });
  if (batch && thinned && DecodeBatch(*thinned).channels.size() != batch->channels.size()) std::abort();
}

}  // namespace
}  // namespace ripplemap

void ripplemap::Fuzz(std::string_view input) {
  Try(input);
  if (input.size() < 2 || input.size() > kMaxBatchBytes / 2) return;
  const uint32_t count = static_cast<uint8_t>(input[0]);
  const uint32_t messages = count == 0 ? 0 : static_cast<uint8_t>(input[1]);
  const std::string table(input.substr(2));
  const BatchHeader header = {.piece = {.span = 1, .host = "h"}, .sensor = Sensor::kOwners};
  Try(AssembleBatch(header, {.counts = {.flows = count}, .flow_table = table}));
  Try(AssembleBatch(header, {.counts = {.replies = count}, .reply_tables = table}));
  Try(AssembleBatch(header, {.counts = {.census = count}, .census_table = table}));
  Try(AssembleBatch(header, {.counts = {.owners = count}, .owner_table = table}));
  EncodedRecords traced = EncodeRecords(
      {.header = header,
       .owners = {{}, {}},
       .channels = {{.inbound = true, .replies = {{1, 2}, {3, 4}}}, {.replies = {{5, 6}, {7, 8}}}}});
  traced.trace_table = table;
  Try(AssembleBatch(header, traced));
  Try(AssembleBatch(header, {.counts = {.channels = count, .messages = messages}, .channel_table = table}));
}
