// Any bytes either throw Error or decode to a batch that survives encoding again. Checksums would stop nearly
// every input at the door, so the input is also tried as tables under a correct header.
#include <cstdlib>
#include <optional>

#include "formats/records/codec.h"
#include "formats/records/testing/sample_batch.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

void Try(std::string_view bytes) {
  std::optional<Batch> batch;
  try {
    DecodeForAnalysis(bytes);
    batch = DecodeBatch(bytes);
  } catch (const Error&) {
    return;
  }
  if (!SameBatch(*batch, DecodeBatch(EncodeBatch(*batch)))) std::abort();
}

}  // namespace
}  // namespace ripplemap

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace ripplemap;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  Try(input);
  if (size < 2 || size > kMaxBatchBytes / 2) return 0;
  const uint32_t count = data[0];
  const uint32_t messages = count == 0 ? 0 : data[1];
  const std::string table(input.substr(2));
  const BatchHeader header = {.piece = {.span = 1, .host = "h"}, .sensor = Sensor::kOwners};
  Try(AssembleBatch(header, {.counts = {.flows = count}, .flow_table = table}));
  Try(AssembleBatch(header, {.counts = {.replies = count}, .reply_tables = table}));
  Try(AssembleBatch(header, {.counts = {.census = count}, .census_table = table}));
  Try(AssembleBatch(header, {.counts = {.owners = count}, .owner_table = table}));
  Try(AssembleBatch(header, {.counts = {.channels = count, .messages = messages}, .channel_table = table}));
  return 0;
}
