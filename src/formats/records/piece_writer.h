#pragma once

#include <functional>
#include <string>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// Cuts the records of one piece into numbered, encoded batches. Not thread-safe.
class PieceWriter {
 public:
  using Sink = std::function<void(std::string batch)>;

  PieceWriter(PieceId piece, Source source, Sink sink, Sensor sensor = Sensor::kConnections);

  // For the header of each later batch.
  void SetClockError(Micros error) { batch_.header.clock_error = error; }

  // The `owner` of each later record is 1 + a place in this list, or 0. Each batch gets the owners that its
  // records name, and the last ones get all the rest. A later call may add owners to the end of the list.
  // Names are cut to their limit, and an owner with too many listeners becomes unknown.
  void SetOwners(std::vector<OwnerRecord> owners);

  // Each sends a batch to the sink when it is full. Records past the piece's limit count as dropped.
  void Add(const FlowRecord& record);
  void Add(const ReplyRecord& record);
  void Add(CensusRecord record);
  // It may have any number of messages.
  void Add(ChannelRecord channel);
  void Add(CallTrace trace);
  void Add(FollowedRecord record);
  // The channel's starts must stay where they are until the next Flush or Close.
  void Add(FlowChannel channel);
  // A part of Batch::notes that can be parsed by itself.
  void AddNotes(std::string_view notes);

  // Sends what has been added, if anything has. Batches of under a thousand records or so cost more a record.
  void Flush();

  // Sends the last batch, even if it is empty. Nothing may be added afterwards.
  void Close(Seal seal);

 private:
  struct KnownOwner {
    OwnerRecord record;
    uint32_t batch = kMaxPieceBatches;  // the last that has it
    uint32_t number = 0;                // in that batch
  };

  // Makes room for `bytes` and for `owner`, and changes that to its number in the batch. If there is none, it
  // counts a drop and returns false.
  bool Reserve(size_t bytes, uint32_t& owner);
  bool Reserve(size_t bytes);

  Batch batch_;
  std::vector<FlowChannel> more_flows_;
  std::vector<KnownOwner> owners_;
  size_t reserved_ = 0;  // the most bytes that the batch's records can take
  Sink sink_;
  uint32_t dropped_ = 0;
};

}  // namespace ripplemap
