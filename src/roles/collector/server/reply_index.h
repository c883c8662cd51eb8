#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "formats/records/codec.h"
#include "proto/collector.pb.h"
#include "roles/collector/store/batch_store.h"

namespace ripplemap {

// Finds the reply trials for some clients, so that a detector gets only those of its own hosts. Each batch's
// head is read once, however many detectors ask, and no trial is decoded here. Thread-safe.
//
// Which batch a trial is in can depend on its coin. So a piece gives all of its trials or none, and only if
// this collector holds the whole piece and its seal admits no loss.
class ReplyIndex {
 public:
  // `store` must outlive it.
  explicit ReplyIndex(BatchStore& store) : store_(store) {}

  // For each batch that a peer sends as a second copy, before it is stored.
  void NoteCopy(const BatchHeader& header);

  // Throws Error if the request is malformed, or the store can't be listed.
  pb::ReplyTrials Find(const pb::ReplyTrialsRequest& request);

 private:
  struct Piece {
    PieceId id;
    Sensor sensor = Sensor::kConnections;
    std::deque<std::string> heads;
  };
  struct Entry {
    const Piece* piece = nullptr;
    StoredRows table;  // in one of the piece's heads
  };
  struct Span {
    std::mutex mutex;
    std::map<PieceId, std::unique_ptr<Piece>> pieces;
    absl::flat_hash_map<Address, std::vector<Entry>> by_client;
    absl::flat_hash_map<std::string, std::vector<Entry>> over_loopback;  // by host
    uint32_t seals_indexed = 0;
    uint64_t last_used = 0;
  };

  using Key = std::pair<SpanId, bool>;  // and whether copies are left out

  std::shared_ptr<Span> Acquire(Key key);
  bool IsCopy(const PieceId& id);
  void CatchUp(Key key, Span& span);
  void Add(const pb::Piece& listed, Span& span);

  BatchStore& store_;
  std::mutex mutex_;
  std::map<Key, std::shared_ptr<Span>> spans_;
  std::map<SpanId, absl::flat_hash_set<std::pair<std::string, uint64_t>>> copies_;  // their hosts and boots
  uint64_t uses_ = 0;
};

}  // namespace ripplemap
