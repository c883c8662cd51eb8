#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <vector>

#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/piece.h"
#include "formats/netflow/ingest/placement.h"
#include "formats/records/export_boot.h"

namespace ripplemap::netflow {

inline constexpr SpanId kMaxOpenSpans =
    2 * (Exporter::kLongestDelay + Exporter::kLongestSilence) / kSpanLength;

// The spans of each host that still take records. It seals each when it is due. A piece is complete only if
// all of its host's exporters prove it. Not thread safe.
class OpenSpans {
 public:
  static constexpr Micros kCatalogPeriod = 5 * kSecond;
  // With more than this in its spans, none that is due waits any longer.
  static constexpr size_t kMostWaitingBytes = 512 << 20;
  // Past either of these, MakeRoom does not even wait until a span is due.
  static constexpr size_t kMostBytes = 1 << 30;
  static constexpr size_t kMostBytesToSeal = 256 << 20;  // of one host's span

  // The references must outlive it. `run` and `sink` are as the Assembler's.
  OpenSpans(std::deque<Exporter>& exporters, const Attempts& attempts, Drops& drops, uint64_t run,
            PieceWriter::Sink sink)
      : exporters_(exporters), attempts_(attempts), drops_(drops), run_(run), sink_(std::move(sink)) {}

  // These two are as Assembler::SetCatalog and ConfirmCatalog say, and `time` is the Assembler's.
  void Follow(const std::shared_ptr<const Placement>& placement, Micros now, Micros time);
  void ConfirmCatalog(Micros time) { confirmed_at_ = time; }

  SpanId FirstOpen(HostId id) const { return hosts_[id].first_open; }
  // Of all hosts.
  SpanId FirstOpen() const;
  // Null if the span is sealed, or is far ahead since a long time was just passed over.
  SpanRecords* RecordsOf(HostId id, SpanId span) {
    Host& host = hosts_[id];
    const SpanId position = span - host.first_open;
    if (position < 0 || position >= kMaxOpenSpans) return nullptr;
    if (position >= std::ssize(host.open)) host.open.resize(position + 1);
    return &host.open[position];
  }
  // For a further, incomplete piece of a span that is sealed.
  SpanRecords& LateRecords(HostId id, SpanId span) { return late_[{id, span}]; }

  // Says that the sealed spans from `first` to `last` are incomplete after all.
  void Retract(HostId id, SpanId first, SpanId last);
  // Says that every host's open spans up to this one lack records.
  void DoubtAll(SpanId last);

  // No span that is sealed from now on is complete, or waits for its exporters.
  void StopWatching();

  // Call it after every few thousand records. What takes too much memory goes into further pieces, and leaves
  // its spans incomplete. No record is dropped.
  void MakeRoom(Micros time);
  void SealDue(Micros time);
  // Seals all that waits, in incomplete spans, and forgets the hosts.
  void SealAll(Micros time);

 private:
  // A template that is older than this proves nothing, and a record that is later spoils the spans to come.
  static constexpr SpanId kMaxRetracted = (kDescriptionLife + Exporter::kLongestDelay) / kSpanLength;

  struct Host {
    SpanId first_open = 0;
    SpanId first_watched = 0;       // an earlier span is incomplete, and gets a piece only if it has records
    SpanId first_unshown = 0;       // earlier spans have had their preview
    std::vector<SpanRecords> open;  // from `first_open` on
    std::deque<std::pair<SpanId, SpanId>> doubted;  // the first and last of each run of incomplete spans
    std::bitset<kMaxRetracted> incomplete;  // of the spans that it has sealed or retracted, latest first
    Carry carry;
    Carry shown;  // from one preview to the next
  };

  uint64_t NewBoot() const;
  const std::string& NameOf(HostId id) const { return placement_->catalog().host(id).name(); }
  Micros DelayOf(HostId id) const;
  void Seal(HostId id, const PieceId& piece, std::span<SpanRecords> records, OpenPiece::Marks marks,
            Micros time, Carry& carry);
  void SealLate(Micros time);
  void Spill(HostId id, size_t place, Micros time);
  void SealWaiting(HostId id, Micros time);
  void SealFirstSpan(HostId id, bool whole, Micros time);
  Progress ProgressOf(HostId id, Micros time);
  bool AwaitsResends(HostId id, Micros time) const;
  void PreviewOverdueSpans(HostId id, Micros time);

  std::deque<Exporter>& exporters_;
  const Attempts& attempts_;
  Drops& drops_;
  const uint64_t run_;
  const PieceWriter::Sink sink_;
  std::shared_ptr<const Placement> placement_;
  uint64_t boot_ = WithBitsOf(run_, kBitsOfShare, RandomBoot());  // whoever judges the run again shares it
  uint64_t preview_boot_ = RandomBoot();
  std::vector<Host> hosts_;
  std::map<std::pair<HostId, SpanId>, SpanRecords> late_;  // what came after its span's seal
  Micros late_sealed_at_ = 0;
  Micros confirmed_at_ = 0;
  OpenPiece piece_;
};

}  // namespace ripplemap::netflow
