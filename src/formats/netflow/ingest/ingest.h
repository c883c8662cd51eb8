#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/netflow/ingest/assembler.h"
#include "formats/netflow/ingest/receiver.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemap::netflow {

// Takes flow exports. Receiving, placing, syncing and sealing each have a thread, so a slow sync or a store
// that refuses only makes the log longer. What is not stored when it is destroyed stays in `folder`.
class Ingest {
 public:
  // `sink` gets encoded batches on the sealing thread, which waits for `all_stored` before it gives more.
  // Throws Unreadable, or Error that names the field, if it can't start.
  Ingest(const pb::FlowExports& config, const std::filesystem::path& folder, const Clock& clock,
         Metrics& metrics, PieceWriter::Sink sink, std::function<bool()> all_stored,
         std::set<uint16_t> own_ports);
  ~Ingest();

  // Any thread may call these. `catalog` was the newest at `time`, and is null if it has not changed.
  void ConfirmCatalog(std::shared_ptr<const Catalog> catalog, Micros time);
  // As in Assembler.
  std::vector<std::string> ExportedHosts();
  size_t unstored_pieces() const { return sealer_.unstored(); }
  size_t undecided() const { return undecided_; }
  WaitingLog& log() { return log_; }
  Account& account() { return assembler_.account(); }

  // Takes no more, and has all that waits sealed, in incomplete spans.
  void Close();

 private:
  void Place();
  void Seal(const std::stop_token& stop);

  const Clock& clock_;
  Metrics& metrics_;
  PieceWriter::Sink sink_;
  std::function<bool()> all_stored_;
  absl::Mutex mutex_;
  std::shared_ptr<const Catalog> new_catalog_ ABSL_GUARDED_BY(mutex_);
  Micros confirmed_at_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::string> exported_hosts_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> undecided_ = 0;
  Drops drops_;
  WaitingLog log_;
  Sealer sealer_;
  Assembler assembler_;
  std::optional<Receiver> receiver_;
  Arrivals arrivals_;
  Repeater syncing_;
  std::optional<Repeater> saving_;
  std::optional<Repeater> sealing_;
  std::optional<Repeater> placing_;
};

}  // namespace ripplemap::netflow
