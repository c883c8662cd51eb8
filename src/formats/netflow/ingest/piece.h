#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <tuple>

#include "formats/netflow/ingest/attempts.h"
#include "formats/netflow/ingest/span_records.h"
#include "formats/records/piece_writer.h"

namespace ripplemap::netflow {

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
  std::vector<RefusedRecord> undecided;  // attempts whose clients were still asking
};

// Makes a piece of one host's exported records for one span, which may repeat each other. It keeps its memory
// between pieces.
class OpenPiece {
 public:
  struct Marks {
    bool incomplete = false;
    bool preview = false;        // the writer is only flushed, so readers still wait for the span
    bool further = false;        // it only adds to a span, so it is left out if it is empty
    bool shows_answers = false;  // the host's exporters are known to export what servers send
  };
  // What is known of the attempts to connect. All that began before `heard_until` have been exported.
  struct Outlook {
    const Attempts& attempts;
    Micros heard_until;
  };

  // Writes each connection once, with its earliest start, and closes the writer. `records` are the span's
  // own, and those that have come of the next span and of any later ones. It replaces `carry` with that for
  // the next span. Returns how many records carried nothing, and were of no connection that is stored.
  //
  // Anyone can send a client's packets, and an exporter sees them before the firewall does. So a channel is
  // in doubt unless its server has answered in this span or one beside it.
  //
  // An unanswered SYN is a refusal only once its client has stopped asking. Until then it is in doubt, and
  // the span in which the client gives up has a StartKind::kFailure, as from an agent.
  uint64_t Seal(SpanId span, std::span<const SpanRecords> records, Marks marks, const Outlook& outlook,
                Carry& carry, PieceWriter& writer);

 private:
  class Draft;

  StartList starts_;
  StartSorter sorter_;
};

}  // namespace ripplemap::netflow
