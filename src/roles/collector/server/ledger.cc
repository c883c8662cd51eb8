#include "roles/collector/server/ledger.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kLedgerFile = "ledger";
constexpr uint32_t kFormat = 1;
constexpr size_t kOwnPosition = std::numeric_limits<size_t>::max();

}  // namespace

SpanLedger::SpanLedger(Disk& disk, const Clock& clock) : disk_(disk), clock_(clock) {
  pb::LedgerFile file;
  if (file.ParseFromString(LoadSmallFile(disk, kLedgerFile).value_or("")) && file.format() == kFormat) {
    first_kept_ = file.first_kept_span();
    Learn(file);
  }
  changed_ = false;
}

void SpanLedger::Raise(SpanId span, uint32_t count) {
  if (span < first_kept_ || count == 0 || count <= batches_[span]) return;
  batches_[span] = count;
  changed_ = true;
}

bool SpanLedger::IsToCome(SpanId span) const { return span > SpanOf(std::max(agreed_time_, clock_.Now())); }

void SpanLedger::RaiseFirstKept(SpanId span) {
  if (span <= first_kept_ || IsToCome(span)) return;
  first_kept_ = span;
  batches_.erase(batches_.begin(), batches_.lower_bound(span));
  std::erase_if(acknowledged_, [&](const auto& entry) { return entry.second.end <= span; });
  changed_ = true;
}

void SpanLedger::Count(const pb::Inventory& own, Listing peers) {
  peers.Merge(kOwnPosition, own);
  const auto counted = peers.CountBatches(/*least_copies=*/2);
  const std::scoped_lock lock(mutex_);
  RaiseFirstKept(peers.first_kept_span);
  for (const auto& counts : {counted, peers.site_batches}) {
    for (const auto& [span, count] : counts) Raise(span, count);
  }
}

void SpanLedger::Learn(const pb::LedgerFile& peer) {
  NoteDoubt(peer.doubted_end_span());
  const std::scoped_lock lock(mutex_);
  RaiseFirstKept(peer.first_kept_span());
  for (const auto& [span, count] : peer.site_batches()) Raise(span, count);
}

pb::LedgerFile SpanLedger::Whole(SpanId first) const {
  pb::LedgerFile file;
  file.set_format(kFormat);
  const std::scoped_lock lock(mutex_);
  file.set_first_kept_span(first_kept_);
  file.set_doubted_end_span(doubted_end_);
  file.mutable_site_batches()->insert(batches_.lower_bound(first), batches_.end());
  return file;
}

void SpanLedger::NoteExpired(SpanId first_kept, Micros agreed_time) {
  const std::scoped_lock lock(mutex_);
  agreed_time_ = agreed_time;
  if (agreed_time > 0 && IsToCome(first_kept_)) first_kept_ = 0;
  RaiseFirstKept(first_kept);
}

void SpanLedger::NoteDoubt(SpanId end) {
  const std::scoped_lock lock(mutex_);
  if (end <= doubted_end_) return;
  doubted_end_ = end;
  changed_ = true;
}

void SpanLedger::NoteAcknowledged(const std::string& host, SpanId first, SpanId end) {
  end = std::min(end, SpanOf(clock_.Now()) + 1);
  if (first >= end) return;
  const std::scoped_lock lock(mutex_);
  Acknowledged& spans = acknowledged_[host];
  if (!spans.counted && first > spans.first) CountAcknowledged();
  spans = {.first = first, .end = end, .counted = false};
  if (end <= first_kept_) return;
  first_acknowledged_ = std::min(first_acknowledged_, first);
  end_acknowledged_ = std::max(end_acknowledged_, end);
}

void SpanLedger::CountHosts(SpanId first, SpanId end,
                            const std::function<void(SpanId, uint32_t)>& take) const {
  std::map<SpanId, int> steps;
  for (const auto& [host, spans] : acknowledged_) {
    ++steps[std::max(first, spans.first)];
    --steps[std::max(first, spans.end)];
  }
  uint32_t hosts = 0;
  for (SpanId span = first; span < end; ++span) {
    if (const auto step = steps.find(span); step != steps.end()) hosts += step->second;
    take(span, hosts);
  }
}

// A run may be months long, and a new disk doesn't know yet what has expired.
void SpanLedger::CountAcknowledged() {
  bool has_news = false;
  for (auto& [host, spans] : acknowledged_) has_news |= !std::exchange(spans.counted, true);
  if (!has_news) return;
  const Micros now = clock_.Now();
  CountHosts(SpanOf(now - kDay), SpanOf(now) + 1,
             [this](SpanId span, uint32_t hosts) { Raise(span, hosts); });
}

void SpanLedger::Save() try {
  {
    const std::scoped_lock lock(mutex_);
    CountAcknowledged();
    if (!std::exchange(changed_, false)) return;
  }
  SaveDurably(disk_, kLedgerFile, Whole().SerializeAsString());
} catch (const Error&) {
  const std::scoped_lock lock(mutex_);
  changed_ = true;
  throw;
}

void SpanLedger::Describe(const pb::ListRequest& request, pb::Inventory& inventory) const {
  const std::scoped_lock lock(mutex_);
  inventory.set_first_kept_span(first_kept_);
  inventory.set_doubted_end_span(doubted_end_);
  if (request.has_only()) return;
  inventory.set_next_span(std::min(inventory.next_span(), first_kept_));
  CountHosts(std::max(request.first_span(), first_kept_), request.end_span(),
             [&](SpanId span, uint32_t hosts) {
               const auto counted = batches_.find(span);
               const uint32_t count = std::max(hosts, counted == batches_.end() ? 0 : counted->second);
               if (count > 0) (*inventory.mutable_site_batches())[span] = count;
             });
}

void SpanLedger::Describe(pb::CollectorState& state) const {
  const auto widen = [&](SpanId first, SpanId end) {
    first = std::max(first, first_kept_);
    if (first >= end) return;
    state.set_first_span(state.end_span() == 0 ? first : std::min(first, state.first_span()));
    state.set_end_span(std::max(end, state.end_span()));
  };
  const std::scoped_lock lock(mutex_);
  if (doubted_end_ > first_kept_) state.set_doubted_end_span(doubted_end_);
  if (!batches_.empty()) widen(batches_.begin()->first, batches_.rbegin()->first + 1);
  widen(first_acknowledged_, end_acknowledged_);
}

}  // namespace ripplemap
