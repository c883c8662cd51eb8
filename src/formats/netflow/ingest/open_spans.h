#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <deque>
#include <vector>

#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/placement.h"
#include "formats/netflow/ingest/sealer.h"
#include "formats/netflow/ingest/waiting_piece.h"

namespace ripplemap::netflow {

inline constexpr SpanId kMaxOpenSpans =
    2 * (Exporter::kLongestDelay + Exporter::kLongestSilence) / kSpanLength;

// The spans of each host that still take records. It moves their records to the log, and orders each seal
// when it is due. A piece is complete only if all of its host's exporters prove it. Not thread safe.
class OpenSpans {
 public:
  static constexpr Micros kCatalogPeriod = 5 * kSecond;

  // The references must outlive it. `log_number` is the Account's.
  OpenSpans(std::deque<Exporter>& exporters, WaitingLog& log, Sealer& sealer, uint64_t log_number)
      : exporters_(exporters), log_(log), sealer_(sealer), log_number_(log_number) {}

  // These two are as Assembler::SetCatalog and ConfirmCatalog say. `placement` must last until the next has
  // been given, or until SealAll.
  void Follow(const Placement& placement, Micros now);
  void ConfirmCatalog(Micros time) { confirmed_at_ = time; }

  SpanId FirstOpen(HostId id) const { return hosts_[id].first_open; }
  // Null if the span is sealed, or is far ahead since the clock has just jumped.
  WaitingPiece* PieceOf(HostId id, SpanId span) {
    Host& host = hosts_[id];
    const SpanId position = span - host.first_open;
    if (position < 0 || position >= kMaxOpenSpans) return nullptr;
    if (position >= std::ssize(host.open)) host.open.resize(position + 1);
    return &host.open[position];
  }
  // A further, incomplete piece of a span that is sealed.
  WaitingPiece& LatePiece(HostId id, SpanId span);

  // Says that the sealed spans from `first` to `last` are incomplete after all.
  void Retract(HostId id, SpanId first, SpanId last);

  // Call it before either kind of seal.
  void LogNews();
  void SealDue(Micros now);
  // Seals all that waits, in incomplete spans, and forgets the hosts.
  void SealAll();

 private:
  // A template that is older than this proves nothing, and a record that is later spoils the spans to come.
  static constexpr SpanId kMaxRetracted = (kDescriptionLife + Exporter::kLongestDelay) / kSpanLength;

  struct Host {
    SpanId first_open = 0;
    SpanId first_unshown = 0;               // earlier spans have had their preview
    std::vector<WaitingPiece> open;         // from `first_open` on
    std::bitset<kMaxRetracted> incomplete;  // of the spans that it has sealed or retracted, latest first
  };

  uint64_t NewBoot() const;
  bool TimesEveryStart(HostId id, SpanId span) const;
  const std::string& NameOf(HostId id) const { return placement_->catalog().host(id).name(); }
  bool ShowsAnswers(HostId id) const;
  void SealLate();
  void SealWaiting(HostId id);
  void SealFirstSpan(HostId id, bool whole);
  void SealDueSpans(HostId id, Micros now);
  void PreviewOverdueSpans(HostId id, Micros now);

  std::deque<Exporter>& exporters_;
  WaitingLog& log_;
  Sealer& sealer_;
  const uint64_t log_number_;
  const Placement* placement_ = nullptr;
  uint64_t boot_ = NewBoot();
  uint64_t preview_boot_ = RandomBoot();
  uint64_t late_boot_ = NewBoot();
  std::vector<Host> hosts_;
  absl::btree_map<std::pair<HostId, SpanId>, WaitingPiece> late_;  // what came after its span's seal
  Micros late_sealed_at_ = 0;
  Micros confirmed_at_ = 0;
};

}  // namespace ripplemap::netflow
