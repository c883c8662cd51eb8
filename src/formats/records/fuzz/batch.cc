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
    DecodeReplies(bytes);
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
  if (size == 0) return 0;
  const uint32_t count = data[0];
  const std::string table(input.substr(1));
  const BatchHeader header = {.piece = {.span = 1, .host = "h"}};
  Try(AssembleBatch(header, {.flows = count, .flow_table = table}));
  Try(AssembleBatch(header, {.replies = count, .reply_table = table}));
  Try(AssembleBatch(header, {.census = count, .census_table = table}));
  return 0;
}
