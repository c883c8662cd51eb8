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

  PieceWriter(PieceId piece, Source source, Sink sink);

  // Each sends a batch to the sink when it is full. Records past the piece's limit count as dropped.
  void Add(const FlowRecord& record);
  void Add(const ReplyRecord& record);
  void Add(const CensusRecord& record);
  // The channel's starts must stay where they are until the next Flush or Close.
  void Add(FlowChannel channel);

  // Sends what has been added, if anything has. Batches of under a thousand records or so cost more a record.
  void Flush();

  // Sends the last batch, even if it is empty. Nothing may be added afterwards.
  void Close(Seal seal);

 private:
  size_t pending() const {
    return channel_starts_ + batch_.flows.size() + batch_.replies.size() + batch_.census.size();
  }
  bool MakeRoom();

  Batch batch_;
  std::vector<FlowChannel> channels_;
  size_t channel_starts_ = 0;
  Sink sink_;
  uint32_t dropped_ = 0;
};

}  // namespace ripplemap
