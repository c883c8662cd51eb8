#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <string_view>
#include <vector>

#include "engine/span/host_span.h"
#include "engine/span/pair.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

enum class Kind : uint8_t { kCalls, kReaches, kPrecedes };
inline constexpr std::array kKinds = {Kind::kCalls, Kind::kReaches, Kind::kPrecedes};
std::string_view NameOf(Kind kind);

using Claim = pb::MapperState::Claim;

// Every edge that has ever been published, with its latest test. An edge enters and leaves only by a record.
class Claims {
 public:
  using OfKind = absl::btree_map<PairKey, Claim>;

  const OfKind& of(Kind kind) const { return claims_[static_cast<size_t>(kind)]; }
  OfKind& of(Kind kind) { return claims_[static_cast<size_t>(kind)]; }
  // Null unless the edge is in the map.
  const Claim* Published(Kind kind, PairKey pair) const;
  uint64_t published(Kind kind) const { return published_[static_cast<size_t>(kind)]; }
  // Whether the edge is in the map and neither in doubt nor due to be tested again.
  bool Settled(Kind kind, PairKey pair, Micros now) const;

  // Whether the call is settled, and was confirmed longer ago than `age`.
  bool SettledFor(PairKey pair, Micros age, Micros now) const;

  Claim& Confirm(Kind kind, PairKey pair, const pb::TestRecord& record);
  void Remove(Kind kind, PairKey pair, const pb::TestRecord& record);
  void SetStale(Claim& claim, bool stale);
  // Whether the edges have changed since the last call.
  bool TakeChanged() { return std::exchange(changed_, false); }

  void Store(pb::MapperState& state) const;
  // Throws Error on an unknown kind.
  void Load(const pb::MapperState& state);

 private:
  std::array<OfKind, kKinds.size()> claims_;
  std::array<uint64_t, kKinds.size()> published_{};
  bool changed_ = false;
};

// Completes a record that has its parts: names, outcome, statistic, and an ID that no other record has.
void Conclude(pb::TestRecord& record, Kind kind, PairKey pair, std::string_view outcome,
              const Catalog& catalog, Micros now);

}  // namespace ripplemap
