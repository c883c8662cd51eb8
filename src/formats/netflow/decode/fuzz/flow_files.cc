// The captures and IPFIX files that `flows decode` takes.
#include "formats/netflow/decode/files.h"
#include "plumbing/base/fuzzing.h"

void ripplemap::Fuzz(std::string_view input) {
  MayRefuse([&] { netflow::DecodeFiles({FileWith(input)}, [](const netflow::Flow&) {}); });
}
