#include "roles/collector/server/restorer.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/log.h"
#include "plumbing/rpc/rpc.h"
#include "proto/collector.grpc.pb.h"

namespace ripplemap {
namespace {

// Small enough not to hold up the agents' batches that share the peer's sync.
constexpr size_t kRequestBytes = 2 << 20;
constexpr Micros kStoreTimeout = 5 * kSecond;
static_assert(kSegmentSpans <= SiteClient::kMaxListedSpans);

bool HeldApart(const Listing& listing, const PieceId& id, uint32_t index, const std::vector<bool>& apart) {
  const auto found = listing.host_spans.find({id.span, id.host});
  if (found == listing.host_spans.end()) return false;
  return std::ranges::any_of(found->second.pieces, [&](const PieceCopies& piece) {
    const auto holders = piece.holders.find(index);
    return piece.id.boot == id.boot && holders != piece.holders.end() &&
           std::ranges::any_of(holders->second, [&](size_t peer) { return apart[peer]; });
  });
}

}  // namespace

Restorer::Restorer(BatchStore& store, CollectorSet peers, SiteClient& client, const PeerView& view,
                   SpanLedger& ledger)
    : store_(store), peers_(std::move(peers)), client_(client), view_(view), ledger_(ledger) {}

void Restorer::Pass(SpanId first_kept, const std::stop_token& stop) {
  const std::optional<std::vector<uint64_t>> epochs = view_.Epochs();
  if (!epochs) return;
  const std::map<SegmentId, uint64_t> segments = store_.Segments();
  std::erase_if(progress_, [&](const auto& entry) { return !segments.contains(entry.first); });
  try {
    for (auto item = segments.rbegin(); item != segments.rend() && item->first >= SegmentOf(first_kept);
         ++item) {
      const auto [segment, bytes] = *item;
      Progress& progress = progress_[segment];
      const bool settled = std::exchange(progress.seen_bytes, bytes) == bytes;
      if (progress.epochs == *epochs && (progress.compared_bytes == bytes || !settled)) continue;
      Restore(segment, *epochs, stop);
      progress = {*epochs, bytes, bytes};
    }
  } catch (const Error& error) {
    if (last_failure_ != error.what()) LogWarning("copies can't be restored yet", {{"cause", error.what()}});
    last_failure_ = error.what();
    return;
  }
  last_failure_.clear();
  const std::scoped_lock lock(mutex_);
  for (size_t i = 0; i < peers_.size(); ++i) restored_for_[peers_[i].name] = (*epochs)[i];
}

void Restorer::Restore(SegmentId segment, const std::vector<uint64_t>& epochs, const std::stop_token& stop) {
  const pb::Inventory own = store_.List(segment);
  Listing elsewhere = client_.List(FirstSpanOf(segment), FirstSpanOf(segment + 1));
  std::vector<bool> apart;
  for (size_t i = 0; i < peers_.size(); ++i) {
    apart.push_back(view_.Apart(i));
    const bool missed = std::ranges::count(elsewhere.unreachable, peers_[i].name) > 0;
    if (missed && epochs[i] != 0) throw Error("{} didn't list its batches", peers_[i].name);
  }
  std::map<size_t, pb::StoreRequest> requests;
  for (const pb::Piece& piece : own.pieces()) {
    if (stop.stop_requested()) throw Error("the collector is stopping");
    const PieceId id = {piece.span(), piece.host(), piece.boot()};
    for (const uint32_t index : piece.batches()) {
      if (HeldApart(elsewhere, id, index, apart)) continue;
      const size_t peer = ChoosePeer(id.host);
      if (std::optional<std::string> bytes = store_.Read(id, index))
        requests[peer].add_batches(*std::move(bytes));
      if (requests[peer].ByteSizeLong() >= kRequestBytes) Send(peer, requests[peer]);
    }
  }
  for (auto& [peer, request] : requests) Send(peer, request);
  ledger_.Count(own, std::move(elsewhere));
}

size_t Restorer::ChoosePeer(const std::string& host) const {
  for (const size_t peer : RankCollectors(peers_, host)) {
    if (view_.CanStore(peer)) return peer;
  }
  throw Error("{}", kNoSecondCopy);
}

void Restorer::Send(size_t peer, pb::StoreRequest& request) {
  if (request.batches().empty()) return;
  pb::StoreReply reply;
  CheckRpc(pb::Collector::NewStub(peers_[peer].channel)->Store(Within(kStoreTimeout).get(), request, &reply),
           peers_[peer].name);
  restored_ += request.batches_size();
  request.Clear();
}

std::map<std::string, uint64_t> Restorer::RestoredFor() const {
  const std::scoped_lock lock(mutex_);
  return restored_for_;
}

}  // namespace ripplemap
