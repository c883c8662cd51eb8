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

// Which ends of a UDP flow have sent datagrams.
struct Senders {
  bool client = false;
  bool server = false;
};

// Gathers one host's exported records for one span, which may repeat each other.
class OpenPiece {
 public:
  // `offset` counts from the span's start.
  void AddStart(const Endpoints& ends, Direction direction, Micros offset, uint32_t duration_us) {
    starts_.Add(ends, direction, offset, duration_us);
  }
  void AddRefused(const Endpoints& ends, Direction direction, Micros start) {
    if (refused_.try_emplace({ends, direction}, start).second) new_refused_.emplace_back(ends, direction);
  }
  // A TCP connection that was already open, or a UDP flow.
  void AddActive(const Endpoints& ends, Direction direction, bool udp, Senders senders = {}) {
    const auto [entry, added] = active_.try_emplace({ends, direction, udp});
    Senders& all = entry->second;
    if (added || (senders.client && !all.client) || (senders.server && !all.server))
      new_active_.push_back(entry->first);
    all.client |= senders.client;
    all.server |= senders.server;
  }
  // Since the channels' starts are then not all known, the piece keeps none and only counts connections.
  void MarkUntimed() { untimed_ = true; }
  void MarkIncomplete() { incomplete_ = true; }

  bool incomplete() const { return incomplete_; }
  size_t size() const { return starts_.size() + active_.size() + refused_.size(); }

  // Writes each connection once, with its earliest start, and closes the writer. `next` learns of the starts
  // at the end of the span, and leaves out their repeats. A connection that only its server's direction shows
  // makes the piece untimed.
  void Seal(SpanId span, StartSorter& sorter, PieceWriter& writer, OpenPiece& next);
  // Readies it for another span, and keeps the memory that its starts took.
  void Clear();

  // Fills in the records that it has gained since the last call, and whether it is untimed or, by `untimed`,
  // is to be sealed so. Returns whether any of that is new.
  bool TakeNews(pb::WaitingRecords& news, bool untimed);
  // Takes in another piece's news, which must all be given, in order, before any other change.
  void Restore(const pb::WaitingRecords& news);

 private:
  using ActiveFlow = std::tuple<Endpoints, Direction, bool>;  // the last is whether it is UDP
  using Attempts = absl::flat_hash_map<std::pair<Endpoints, Direction>, Micros>;

  void FinishHandshakes(SpanId span, StartSorter& sorter, const OpenPiece& next);
  void WriteCensus(PieceWriter& writer, OpenPiece& next) const;

  StartList starts_;
  absl::flat_hash_map<ActiveFlow, Senders> active_;
  absl::flat_hash_set<ActiveFlow> asked_;  // UDP flows whose clients had no reply yet as the span began
  Attempts refused_;
  std::vector<ActiveFlow> new_active_;  // since TakeNews, like the next
  std::vector<Attempts::key_type> new_refused_;
  bool has_given_news_ = false;
  bool told_untimed_ = false;  // in the last news
  bool untimed_ = false;
  bool incomplete_ = false;
};

}  // namespace netflow
}  // namespace ripplemap
