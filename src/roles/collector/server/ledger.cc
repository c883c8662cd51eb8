#include "roles/collector/server/ledger.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kLedgerFile = "ledger";
constexpr uint32_t kFormat = 1;
// Collectors delete old records at slightly different times, which must not look like a loss.
constexpr Micros kExpiryMargin = 2 * kMinute;
constexpr size_t kOwnPosition = std::numeric_limits<size_t>::max();

}  // namespace

SpanLedger::SpanLedger(Disk& disk, const Clock& clock, Micros retention)
    : disk_(disk), clock_(clock), retention_(retention) {
  pb::LedgerFile file;
  if (file.ParseFromString(LoadSmallFile(*disk.Open(kLedgerFile)).value_or("")) && file.format() == kFormat)
    batches_.insert(file.site_batches().begin(), file.site_batches().end());
}

SpanId SpanLedger::FirstVouched() const {
  return SpanOf(std::max<Micros>(clock_.Now() - retention_ + kExpiryMargin, 0));
}

void SpanLedger::Count(const pb::Inventory& own, Listing peers) {
  peers.Merge(kOwnPosition, own);
  const auto counted = peers.CountBatches(/*least_copies=*/2);
  const std::scoped_lock lock(mutex_);
  for (const auto& counts : {counted, peers.site_batches}) {
    for (const auto& [span, count] : counts) {
      if (count <= batches_[span]) continue;
      batches_[span] = count;
      changed_ = true;
    }
  }
}

void SpanLedger::NoteAcknowledged(const std::string& host, SpanId first, SpanId end) {
  end = std::min(end, SpanOf(clock_.Now()) + 1);
  if (first >= end) return;
  const std::scoped_lock lock(mutex_);
  acknowledged_[host] = {first, end};
}

void SpanLedger::Save() {
  const SpanId first = FirstVouched();
  std::unique_lock lock(mutex_);
  batches_.erase(batches_.begin(), batches_.lower_bound(first));
  std::erase_if(acknowledged_, [&](const auto& entry) { return entry.second.second <= first; });
  if (!std::exchange(changed_, false)) return;
  pb::LedgerFile file;
  file.set_format(kFormat);
  file.mutable_site_batches()->insert(batches_.begin(), batches_.end());
  lock.unlock();
  const std::unique_ptr<DiskFile> saved = disk_.Open(kLedgerFile);
  SaveSmallFile(*saved, file.SerializeAsString());
  saved->Sync();
}

void SpanLedger::Describe(const pb::ListRequest& request, pb::Inventory& inventory) const {
  if (request.has_only()) return;
  const std::scoped_lock lock(mutex_);
  for (SpanId span = std::max(request.first_span(), FirstVouched()); span < request.end_span(); ++span) {
    const auto counted = batches_.find(span);
    const uint32_t hosts = std::ranges::count_if(acknowledged_, [&](const auto& entry) {
      return entry.second.first <= span && span < entry.second.second;
    });
    const uint32_t count = std::max(hosts, counted == batches_.end() ? 0 : counted->second);
    if (count > 0) (*inventory.mutable_site_batches())[span] = count;
  }
}

void SpanLedger::Describe(pb::CollectorState& state) const {
  const SpanId vouched = FirstVouched();
  const auto widen = [&](SpanId first, SpanId end) {
    first = std::max(first, vouched);
    if (first >= end) return;
    state.set_first_span(state.end_span() == 0 ? first : std::min(first, state.first_span()));
    state.set_end_span(std::max(end, state.end_span()));
  };
  const std::scoped_lock lock(mutex_);
  if (!batches_.empty()) widen(batches_.begin()->first, batches_.rbegin()->first + 1);
  for (const auto& [host, spans] : acknowledged_) widen(spans.first, spans.second);
}

}  // namespace ripplemap
