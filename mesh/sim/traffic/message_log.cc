#include "mesh/sim/traffic/message_log.h"

#include <utility>

namespace ripplemesh::sim {

void MessageList::Grow(SpareChunks& spares) {
  std::unique_ptr<MessageChunk> chunk;
  if (!spares.try_pop(chunk)) chunk = std::make_unique<MessageChunk>();
  next_ = chunk->entries.data();
  end_ = next_ + MessageChunk::kEntries;
  chunks_.push_back(std::move(chunk));
}

void MessageList::Clear(SpareChunks& spares) {
  for (auto& chunk : chunks_) spares.push(std::move(chunk));
  *this = {};
}

SpanLog MessageLog::Seal(int64_t span) {
  current_span_ = -1;
  auto node = spans_.extract(span);
  return node.empty() ? SpanLog() : std::move(node.mapped());
}

void MessageLog::Select(int64_t span) {
  current_span_ = span;
  current_ = &spans_[span];
}

}  // namespace ripplemesh::sim
