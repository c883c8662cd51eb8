#include "questions/source/tidy_entries.h"

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "engine/catalog/transport.h"

namespace ripplemap {

void TidyEntries(pb::Map& map) {
  // The earlier rows count nothing more, so the busier entry is today's.
  const auto rank = [](const pb::Unexplained& entry) {
    return std::pair(entry.doubt(), -entry.requests_per_s());
  };
  absl::flat_hash_map<std::tuple<std::string, std::string, uint32_t, bool>, int> places;
  auto& entries = *map.mutable_unexplained();
  int kept = 0;
  for (int i = 0; i < entries.size(); ++i) {
    pb::Unexplained& entry = entries[i];
    if (entry.doubt() != DoubtOf(entry)) entry.set_doubt(DoubtOf(entry));
    int place = kept;
    if (IsOutsideClient(entry)) {
      place =
          places
              .try_emplace({entry.client_address(), entry.to(), entry.port(), IsUdp(entry.transport())}, kept)
              .first->second;
    }
    if (place == kept || rank(entry) < rank(entries[place])) entries.SwapElements(place, i);
    kept += place == kept;
  }
  entries.DeleteSubrange(kept, entries.size() - kept);
}

}  // namespace ripplemap
