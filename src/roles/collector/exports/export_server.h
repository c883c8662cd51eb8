// Takes flow exports on four threads, none of which waits for a later one:
//
// - The receiver empties the sockets.
// - The intake decodes the messages, and has the flows stored on two machines. It touches no disk itself.
// - The assembler reads them back when they are due, and has the hosts' pieces stored. If it is short of CPU
//   or a catalog, it only falls behind. Without a peer it goes on for as long as its outbox has room.
// - The account's thread saves what the next run needs.
//
// Each queue between them is bounded in bytes. Whatever overflows is counted, and a fifth thread, which does
// nothing else, shows that within a second or two of CPU.
#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/netflow/ingest/assembler.h"
#include "formats/netflow/ingest/intake.h"
#include "plumbing/tasks/repeater.h"
#include "roles/collector/exports/account.h"
#include "roles/collector/exports/outbox.h"
#include "roles/collector/exports/receiver.h"

namespace ripplemap::netflow {

class ExportServer {
 public:
  // The references must outlive it.
  struct Parts {
    const Clock& clock;
    Metrics& metrics;
    Drops& drops;
    Outbox::Append append;
    IntakeStore& store;
    std::set<uint16_t> collector_ports;
    uint64_t run;  // as in Intake
    // For so long it judges no flow, unless Inherit says that the legacies are whole.
    Micros legacy_patience = 0;
  };

  // Throws Unreadable, or Error that names the field, if it can't start.
  ExportServer(const pb::FlowExports& config, const std::filesystem::path& folder, const Parts& parts);
  // Takes no more, and spends a few seconds at most on storing and judging what it has. The next run or a
  // peer judges the rest.
  ~ExportServer();

  // Any thread may call these. `catalog` was the newest at `time`, and is null if it has not changed.
  void ConfirmCatalog(std::shared_ptr<const Catalog> catalog, Micros time);
  // `whole` says that the earlier runs have left no more.
  void Inherit(std::vector<Legacy> legacies, bool whole);
  // As CollectorState.unlisted_exports_span.
  std::optional<SpanId> FirstOverdueSpan() const;
  // As in Assembler.
  std::vector<std::string> ExportedHosts();
  Account& account() { return account_; }

 private:
  void TakeMessages();
  void NoteAccount();
  bool TakeNews();
  void NoteJudged();
  Micros Lag() const;
  void Assemble(const std::stop_token& stop);
  void RemoveConverted();
  void Watch();
  void Close();

  const Clock& clock_;
  Metrics& metrics_;
  Drops& drops_;
  const std::shared_ptr<Outbox> flows_;
  const std::shared_ptr<Outbox> pieces_;
  Account account_;
  std::deque<Exporter> exporters_;
  Shelf shelf_;
  Intake intake_;
  Assembler assembler_;
  std::optional<Receiver> receiver_;

  absl::Mutex mutex_;
  std::shared_ptr<const Catalog> new_catalog_ ABSL_GUARDED_BY(mutex_);
  Micros confirmed_at_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::string> exported_hosts_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<const Legacy>> for_intake_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<const Legacy>> for_assembler_ ABSL_GUARDED_BY(mutex_);
  Micros inherits_until_ ABSL_GUARDED_BY(mutex_);  // by the steady clock
  std::atomic<Micros> assembled_until_;

  // The intake's thread's. The account must not be ahead of the disks, or a crash would go uncounted.
  Arrivals arrivals_;
  Account::Files described_;
  uint64_t described_after_ = 0;  // so many batches
  Micros described_all_at_ = 0;

  // The account's thread's. An earlier release's file goes once so many batches are on a disk.
  std::filesystem::path converted_;
  uint64_t converted_after_ = 0;

  // The watching thread's.
  uint64_t overflows_ = 0;
  std::optional<Micros> overflowed_at_;

  std::optional<Repeater> saving_;
  std::optional<Repeater> watching_;
  std::optional<Repeater> assembling_;
  std::optional<Repeater> taking_;
};

}  // namespace ripplemap::netflow
