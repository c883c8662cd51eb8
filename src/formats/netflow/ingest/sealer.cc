#include "formats/netflow/ingest/sealer.h"

#include "formats/records/export_boot.h"
#include "formats/records/retraction.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kRecordsAtATime = 2'000'000;
constexpr int kTriesInTurn = 3;
constexpr size_t kPiecesAtATime = 16384;
constexpr SpanId kSpansCarried = kHour / kSpanLength;  // a host that has gone never takes its carry

uint64_t BootOfCopy(uint64_t boot) {
  uint64_t copy = boot;
  while (copy == boot) copy = WithBitsOf(boot, kBitsOfShare, RandomBoot());
  return copy;
}

}  // namespace

void Sealer::Add(Order order) {
  const absl::MutexLock lock(&mutex_);
  if (orders_.size() < kMaxOrders) {
    orders_.push_back(std::move(order));
    ++unstored_;
    return;
  }
  if (order.preview) return;
  drops_.Add(Drop::kNoSecondCopy, order.chain.records);
  if (!order.chain.empty()) given_up_.push_back(order.chain);
}

// A run may have stored some of a piece's batches, and records may have been missed since, so each leftover
// becomes a new piece, and an incomplete one.
void Sealer::Recover() {
  std::map<uint64_t, uint64_t> boots;
  std::multimap<PieceId, WaitingLog::Leftover> leftovers;
  std::vector<Order> orders;
  WaitingLog::Recovered recovered = log_.Recover();
  drops_.Add(Drop::kDamagedLog, recovered.damaged);
  drops_.Add(Drop::kCrash, recovered.torn);
  for (WaitingLog::Leftover& leftover : recovered.leftovers) {
    if (leftover.id.boot == kRetractionBoot) {
      orders.push_back({.id = leftover.id, .chain = leftover.chain, .incomplete = true});
      continue;
    }
    const auto [boot, added] = boots.try_emplace(leftover.id.boot);
    if (added) boot->second = BootOfCopy(leftover.id.boot);
    leftover.id.boot = boot->second;
    if (leftovers.contains(leftover.id))
      leftover.id.boot = BootOfCopy(leftover.id.boot);  // a migration was cut short
    leftovers.emplace(leftover.id, leftover);
  }
  for (const auto& [id, leftover] : leftovers) {
    orders.push_back({.id = id,
                      .chain = leftover.chain,
                      .untimed = leftover.untimed,
                      .incomplete = true,
                      .preview = of_ == Of::kCopy});
    if (const auto next = leftovers.find({id.span + 1, id.host, id.boot}); next != leftovers.end())
      orders.back().next = next->second.chain;
  }
  const absl::MutexLock lock(&mutex_);
  orders_.insert(orders_.begin(), orders.begin(), orders.end());
  unstored_ += orders.size();
  --unstored_;
}

std::optional<Sealer::Order> Sealer::Next() {
  const absl::MutexLock lock(&mutex_);
  if (orders_.empty()) return std::nullopt;
  return orders_.front();
}

// If it throws, the sink has got nothing of the piece.
void Sealer::Seal(const Order& order, const PieceWriter::Sink& sink) {
  piece_.Clear();
  const auto carried = carries_.find(order.id);
  if (carried != carries_.end()) piece_.Inherit(carried->second.carry);
  const bool incomplete = order.incomplete || (carried != carries_.end() && carried->second.damaged);
  const uint64_t lost = log_.Read(order.chain, [&](const News& news) { piece_.Add(news); });
  const auto read_next = [&] {
    return log_.Read(order.next.value_or(Chain()), [&](const News& news) { piece_.Foresee(news); }) == 0;
  };
  PieceWriter writer(order.id, Source::kExporter, sink);
  Carry carry = piece_.Seal(order.id.span,
                            {.untimed = order.untimed,
                             .incomplete = incomplete || lost > 0,
                             .preview = order.preview,
                             .further = order.further},
                            sorter_, writer, read_next);
  if (!order.preview) {
    drops_.Add(Drop::kDamagedLog, lost);
    drops_.Add(Drop::kNoConnection, piece_.strays());
  }
  if (carried != carries_.end()) carries_.erase(carried);
  carries_.erase(carries_.begin(), carries_.lower_bound({order.id.span - kSpansCarried}));
  if (order.next) carries_[{order.id.span + 1, order.id.host, order.id.boot}] = {std::move(carry), lost > 0};
}

bool Sealer::TrySeal(const Order& order, const PieceWriter::Sink& sink) try {
  Seal(order, sink);
  sealed_.push_back(order.preview ? Chain() : order.chain);
  return true;
} catch (const Error& error) {
  read_error_ = error.what();
  return false;
}

bool Sealer::SealSome(const PieceWriter::Sink& sink) {
  read_error_.clear();
  try {
    if (!recovered_) Recover();
    recovered_ = true;
  } catch (const Error& error) {
    read_error_ = error.what();
  }
  size_t pieces = 0;
  size_t records = 0;
  const auto has_room = [&] { return records < kRecordsAtATime && pieces < kPiecesAtATime; };
  const auto seal = [&](const Order& order) {
    if (!TrySeal(order, sink)) return false;
    ++pieces;
    records += order.chain.records;
    return true;
  };
  std::erase_if(unread_, [&](const Order& order) { return has_room() && seal(order); });
  while (has_room()) {
    const std::optional<Order> order = Next();
    if (!order) break;
    if (!seal(*order)) {
      if (++failures_ < kTriesInTurn) break;
      unread_.push_back(*order);
      log_.NoteUnreadable(order->chain);
      if (order->next) carries_[{order->id.span + 1, order->id.host, order->id.boot}].damaged = true;
    }
    if (unread_.empty()) failures_ = 0;
    const absl::MutexLock lock(&mutex_);
    orders_.pop_front();
  }
  return pieces > 0;
}

void Sealer::NoteStored() {
  const size_t stored = sealed_.size();
  {
    const absl::MutexLock lock(&mutex_);
    std::ranges::copy(std::exchange(given_up_, {}), std::back_inserter(sealed_));
  }
  log_.Release(std::exchange(sealed_, {}));
  unstored_ -= stored;
}

}  // namespace ripplemap::netflow
