#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "formats/records/codec.h"
#include "proto/collector.pb.h"
#include "proto/segment_index.pb.h"

namespace ripplemap {

// Where each batch of one segment lies in its log. Not thread-safe.
class SegmentIndex {
 public:
  struct Entry {
    uint64_t offset = 0;
    uint64_t checksum = 0;
    uint64_t content = 0;
    uint32_t index = 0;
    uint32_t bytes = 0;
    uint32_t head_bytes = 0;
    uint32_t records = 0;
    bool has_replies : 1 = false;
    bool sealed : 1 = false;
    bool lossy : 1 = false;
  };

  SegmentIndex() = default;
  explicit SegmentIndex(const pb::SegmentIndex& saved);
  pb::SegmentIndex ToProto() const;

  std::optional<Entry> Find(const PieceId& id, uint32_t index) const;
  // Replaces any entry for the same batch.
  void Add(const BatchSummary& batch, uint64_t offset);
  // Returns false if the batch isn't at that offset.
  bool Remove(const PieceId& id, uint32_t index, uint64_t offset);

  // Adds the pieces that the request asks for, and the counts of seals.
  void List(const pb::ListRequest& request, pb::Inventory& inventory) const;

 private:
  struct Piece {
    Source source = Source::kAgent;
    std::vector<Entry> entries;  // by index
  };

  static void List(const PieceId& id, const Piece& piece, pb::Inventory& inventory);

  absl::btree_map<PieceId, Piece> pieces_;
  absl::btree_map<SpanId, uint32_t> seals_;  // that have ever been added
};

}  // namespace ripplemap
