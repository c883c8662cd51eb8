#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <tuple>

#include "formats/netflow/ingest/starts.h"
#include "formats/records/piece_writer.h"

namespace ripplemap {

template <typename H>
H AbslHashValue(H state, const Endpoints& ends) {
  return H::combine_contiguous(std::move(state), reinterpret_cast<const char*>(&ends), sizeof ends);
}
static_assert(std::has_unique_object_representations_v<Endpoints>);

namespace netflow {

uint64_t RandomBoot();

using ActiveFlow = std::tuple<Endpoints, Direction, bool>;  // the last is whether it is UDP

// What the seal of a span passes on to that of the host's next.
struct Carry {
  StartList starts;                       // those at its end, whose repeats the next leaves out
  absl::flat_hash_set<ActiveFlow> asked;  // UDP flows whose clients have had no reply yet
};

// Gathers one host's exported records for one span, which may repeat each other, and seals them.
class OpenPiece {
 public:
  struct Marks {
    // Since the channels' starts are then not all known, the piece keeps none and only counts connections.
    bool untimed = false;
    bool incomplete = false;
    bool preview = false;  // the writer is only flushed, so readers still wait for the span
  };

  void Inherit(const Carry& carry);
  void Add(const News& news);
  // Takes records of the next span, which may show that a handshake was finished after all.
  void Foresee(const News& news);
  bool has_refused() const { return !refused_.empty(); }

  // Writes each connection once, with its earliest start, and closes the writer. A connection that only its
  // server's direction shows is only counted, and so are all others if the piece could be tested.
  Carry Seal(SpanId span, Marks marks, StartSorter& sorter, PieceWriter& writer);
  // Readies it for another piece, and keeps the memory that its starts took.
  void Clear();

 private:
  using Attempt = std::pair<Endpoints, Direction>;
  using Attempts = absl::flat_hash_map<Attempt, Micros>;

  void FinishHandshakes(SpanId span, StartSorter& sorter);
  void WriteCensus(PieceWriter& writer, Carry& carry) const;

  StartList starts_;
  absl::flat_hash_map<ActiveFlow, Senders> active_;
  absl::flat_hash_set<ActiveFlow> asked_;  // as the span began
  Attempts refused_;
  absl::flat_hash_set<Attempt> unclear_;
  absl::flat_hash_set<Attempt> active_later_;  // of the refused ones
};

}  // namespace netflow
}  // namespace ripplemap
