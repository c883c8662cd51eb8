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

// A section has the rate of its own service, and of no other.
bool IsStray(const pb::Unexplained& entry, const pb::Map& section) {
  const auto& own = section.requests_per_s();
  if (!entry.from().empty()) return !own.contains(entry.from());
  return (IsOutsideClient(entry) || !own.empty()) && !own.contains(entry.to());
}

void DropRepeatedStrays(const absl::flat_hash_set<const pb::Unexplained*>& strays, pb::Map& map) {
  using Text = std::string_view;
  const auto call_of = [](const pb::Unexplained& entry) {
    const bool is_unix = entry.transport() == kUnix;
    return std::tuple(Text(entry.host()), Text(entry.client_address()), Text(entry.from()),
                      Text(entry.owner()), Text(entry.to()), Text(entry.server_address()),
                      entry.to().empty() ? entry.port() : 0, IsUdp(entry.transport()), is_unix,
                      entry.doubt());
  };
  absl::flat_hash_map<decltype(call_of({})), bool> repeated;
  absl::flat_hash_map<std::pair<Text, Text>, bool> proved;
  for (const pb::Unexplained* stray : strays) {
    repeated[call_of(*stray)];
    // A retired service's entries are strays too, but its edges admit nobody.
    if (map.requests_per_s().contains(stray->from())) proved[{stray->from(), stray->to()}];
  }
  for (const pb::Edge& edge : map.edges()) {
    const auto pair = proved.find(std::pair<Text, Text>(edge.from(), edge.to()));
    if (pair != proved.end() && edge.kind() == "calls") pair->second = true;
  }
  for (const pb::Unexplained& entry : map.unexplained()) {
    const auto call = repeated.find(call_of(entry));
    if (call != repeated.end() && !strays.contains(&entry)) call->second = true;
  }
  // TidyEntries keeps the busier entry of an outside client.
  const auto is_spare = [&](const pb::Unexplained& entry) {
    if (!strays.contains(&entry) || IsOutsideClient(entry)) return false;
    const auto pair = proved.find(std::pair<Text, Text>(entry.from(), entry.to()));
    return repeated.at(call_of(entry)) ||
           (pair != proved.end() && pair->second && entry.doubt() == pb::CONFIRMED);
  };
  auto& entries = *map.mutable_unexplained();
  int kept = 0;
  for (int i = 0; i < entries.size(); ++i) {
    if (!is_spare(entries[i])) entries.SwapElements(kept++, i);
  }
  entries.DeleteSubrange(kept, entries.size() - kept);
}

}  // namespace ripplemap
