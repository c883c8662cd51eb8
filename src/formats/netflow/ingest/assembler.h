#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/filer.h"
#include "formats/netflow/ingest/open_spans.h"
#include "formats/netflow/ingest/orienter.h"

namespace ripplemap::netflow {

// Takes the exporters' messages, works out which end of each record is the client, and has it filed.
// Not thread safe, but for its Account.
class Assembler {
 public:
  static constexpr Micros kCatalogPeriod = OpenSpans::kCatalogPeriod;

  // They must outlive it.
  struct Outputs {
    Metrics& metrics;
    Drops& drops;
    WaitingLog& log;
    Sealer& sealer;
  };

  // `own_ports` are those on which collectors take agents' records and exports. Templates are kept in
  // `folder`. Throws Unreadable, or Error that names the field if the config is wrong.
  Assembler(const pb::FlowExports& config, const std::filesystem::path& folder, Outputs outputs,
            std::set<uint16_t> own_ports = {});

  // Traffic from `now` on is resolved by this catalog, and earlier traffic by the one before. It may
  // have changed at any time since that was last confirmed, so those spans are incomplete for a host whose
  // addresses or sockets differ. Until the first call, flows wait, up to a limit.
  void SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now);
  // The catalog was still the newest at `time`. Call every kCatalogPeriod: only a span that ended before such
  // a time can be complete.
  void ConfirmCatalog(Micros time) { spans_.ConfirmCatalog(time); }

  // `exporter` is its position in the config.
  void Receive(size_t exporter, Session session, std::string_view message, Micros now);

  // Call before the first message of a TCP connection, and after its last.
  void EndSession(size_t exporter, Session session) { exporters_[exporter].EndSession(session); }

  // Call many times a second. Writes what has come to the log, and orders the seals that are due.
  void Advance(Micros now);

  // Orders the seal of all that waits, in incomplete spans, and forgets the catalog.
  void Close(Micros now);

  // Another thread should save it, since thousands of files change at once when a collector first starts.
  Account& account() { return account_; }

  // How many flows wait for a catalog, or for a sign of their client. They are in a file, but not in the log.
  size_t undecided() const { return orienter_.waiting().size() + unplaced_.size(); }

  // The names of the hosts that can be tested by their exporters: all are sending, and have a declared delay.
  std::vector<std::string> ExportedHosts(Micros now) const;

 private:
  void SealAll(Micros now);
  void RecallUndecided();
  void NoteUndecided(Micros now);
  void NoteMemory(Exporter& exporter);
  void NoteAccount(const std::map<std::string, uint64_t>& untold);
  void Add(size_t exporter, Flow& flow, Micros now);
  void AddDecided(size_t exporter, const Flow& flow, Initiator initiator, Micros now);
  bool AddPair(size_t exporter, Flow& first, Flow& second, Micros now);
  void AddUnoriented(size_t exporter, const Flow& flow, Micros now);
  void AddWaiting(Micros now, bool all);
  void Count(size_t exporter, Drop cause) { exporters_[exporter].Count(cause); }
  void Maintain(Micros now);

  const pb::FlowExports config_;
  const std::set<uint16_t> own_ports_;
  Metrics& metrics_;
  prometheus::Counter& unoriented_total_;
  Drops& drops_;
  WaitingLog& log_;
  std::deque<Exporter> exporters_;
  Account account_;
  std::vector<Flow> flows_;                        // of the message at hand
  std::vector<std::pair<size_t, Flow>> unplaced_;  // with their exporters, until there is a catalog
  Eras eras_;
  Orienter orienter_;
  OpenSpans spans_;
  Filer filer_;
  const std::filesystem::path undecided_file_;
  size_t saved_undecided_ = 0;
  size_t unsaved_undecided_ = 0;  // that have come since
  Micros undecided_saved_at_ = 0;
  Micros maintained_at_ = 0;
  SpanId pruned_at_ = 0;
};

}  // namespace ripplemap::netflow
