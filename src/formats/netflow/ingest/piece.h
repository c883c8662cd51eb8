#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <functional>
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

// What one span's records show of a TCP channel.
struct ChannelSigns {
  bool connection = false;
  bool answer = false;
};

// What the seal of a span passes on to that of the host's next.
struct Carry {
  StartList starts;                       // those at its end, whose repeats the next leaves out
  absl::flat_hash_set<ActiveFlow> asked;  // UDP flows whose clients have had no reply yet
  absl::flat_hash_map<ChannelKey, ChannelSigns> channels;
};

// Gathers one host's exported records for one span, which may repeat each other, and seals them.
class OpenPiece {
 public:
  struct Marks {
    // Since the channels' starts are then not all known, the piece keeps none and only counts connections.
    bool untimed = false;
    bool incomplete = false;
    bool preview = false;  // the writer is only flushed, so readers still wait for the span
    bool further = false;  // it only adds to a sealed span, so it is left out if it is empty
  };

  void Inherit(const Carry& carry);
  void Add(const News& news);
  // Takes records of the next span, which may show that a handshake was finished or answered after all.
  void Foresee(const News& news);

  // Writes each connection once, with its earliest start, and closes the writer. A connection that only its
  // server's direction shows is only counted, and so are all others if the piece could be tested.
  //
  // Anyone can send a client's packets, and an exporter sees them before the firewall does. So a channel is
  // in doubt unless its server has answered in this span or one beside it. From exporters
  // that have never shown an answer, a client's whole handshake has to do.
  //
  // If the next span matters, `read_next` is called before anything is written. It should call Foresee, and
  // return false if some records are lost.
  Carry Seal(
      SpanId span, Marks marks, StartSorter& sorter, PieceWriter& writer,
      const std::function<bool()>& read_next = [] { return true; });
  // After Seal: how many records carried nothing, and were of no connection that is stored.
  uint64_t strays() const { return strays_; }
  // Readies it for another piece, and keeps the memory that its starts took.
  void Clear();

 private:
  using Attempt = std::pair<Endpoints, Direction>;
  struct Activity {
    Senders senders;
    std::vector<int16_t> starts_ms;  // as in CountedConnection
  };

  void FinishHandshakes(SpanId span, StartSorter& sorter);
  void NoteSequels(const StartList& starts, Micros after_span_start);
  void NoteSigns(std::span<const StartSorter::Channel> channels);
  bool IsAnswered(const ChannelKey& channel) const;
  bool LacksItsStart(const FlowChannel& channel, const FlowChannel::Start& start) const;
  void WriteStarts(SpanId span, const FlowChannel& channel, bool untimed, PieceWriter& writer);
  std::vector<FlowRecord> Refusals(SpanId span, StartSorter& sorter) const;
  void AddIdleConnections();
  void WriteCensus(PieceWriter& writer, Carry& carry) const;

  StartList starts_;
  absl::flat_hash_map<ActiveFlow, Activity> active_;
  absl::flat_hash_set<ActiveFlow> asked_;  // as the span began
  absl::flat_hash_map<Attempt, std::vector<RefusedRecord>> refused_;
  absl::flat_hash_set<Attempt> unclear_;
  std::vector<RefusedRecord> without_data_;
  absl::flat_hash_set<Attempt> active_later_;  // of the refused ones, like the next
  absl::flat_hash_set<Attempt> started_later_;
  absl::flat_hash_map<ChannelKey, ChannelSigns> signs_;
  absl::flat_hash_map<ChannelKey, ChannelSigns> signs_beside_;  // in the spans before and after
  bool shows_answers_ = false;
  uint64_t strays_ = 0;
};

}  // namespace netflow
}  // namespace ripplemap
