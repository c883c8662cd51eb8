#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "formats/netflow/ingest/drops.h"
#include "formats/netflow/ingest/piece.h"
#include "formats/netflow/ingest/waiting_log.h"

namespace ripplemap::netflow {

// Reads pieces back from the log, one at a time, and encodes them. One thread calls SealSome and NoteStored,
// and any may call the rest.
class Sealer {
 public:
  // About an hour of 1,500 hosts. Only a collector that can't store gets there.
  static constexpr size_t kMaxOrders = 1 << 20;

  struct Order {
    PieceId id;
    Chain chain;
    std::optional<Chain> next;  // what the host's next span has so far, if an order for that will follow
    bool untimed = false;
    bool incomplete = false;
    bool preview = false;  // the piece gets no seal, and its records stay in the log for a later order
    bool further = false;  // as in OpenPiece::Marks
  };

  // A copy may lag behind a peer that still seals the same spans, so its pieces are only previews.
  enum class Of : uint8_t { kOwnLog, kCopy };

  // The references must outlive it.
  Sealer(WaitingLog& log, Drops& drops, Of of = Of::kOwnLog) : log_(log), drops_(drops), of_(of) {}

  void Add(Order order);

  // Gives `sink` the oldest pieces, a few million records at most, and returns whether there were any. What
  // earlier runs left comes first, as incomplete. What can't be read is kept, and each call tries it again.
  bool SealSome(const PieceWriter::Sink& sink);
  // Why the last call could not read something, if so.
  const std::string& read_error() const { return read_error_; }
  // Says that all that the sink has got is stored, so the log need no longer keep it.
  void NoteStored();

  // Pieces that are not stored yet. It is not 0 before the first call of SealSome.
  size_t unstored() const { return unstored_; }

 private:
  struct Carried {
    Carry carry;
    bool damaged = false;  // the span before lost records, which might have added to it
  };

  void Recover();
  std::optional<Order> Next();
  bool TrySeal(const Order& order, const PieceWriter::Sink& sink);
  void Seal(const Order& order, const PieceWriter::Sink& sink);

  WaitingLog& log_;
  Drops& drops_;
  const Of of_;
  std::atomic<size_t> unstored_ = 1;
  absl::Mutex mutex_;
  std::deque<Order> orders_ ABSL_GUARDED_BY(mutex_);
  std::vector<Chain> given_up_ ABSL_GUARDED_BY(mutex_);

  // The sealing thread's.
  bool recovered_ = false;
  std::string read_error_;
  int failures_ = 0;          // of the oldest order
  std::deque<Order> unread_;  // set aside, so that they hold up no others
  std::vector<Chain> sealed_;
  std::map<PieceId, Carried> carries_;  // by the piece that is to get each
  OpenPiece piece_;
  StartSorter sorter_;
};

}  // namespace ripplemap::netflow
