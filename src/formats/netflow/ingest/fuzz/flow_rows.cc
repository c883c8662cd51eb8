// Stored flows, each of which takes at least a byte.
#include "formats/netflow/ingest/flow_rows.h"

#include "plumbing/base/fuzzing.h"

void ripplemap::Fuzz(std::string_view input) {
  size_t flows = 0;
  MayRefuse([&] {
    netflow::ReadFlowRows(input,
                          [&](size_t, Micros, std::span<netflow::Flow> some) { flows += some.size(); });
  });
  if (flows > input.size()) std::abort();
}
