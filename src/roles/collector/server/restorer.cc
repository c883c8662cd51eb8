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
// A copy that a peer will delete early stops counting this long before.
constexpr Micros kExpiryNotice = 10 * kMinute;
// While no peer has changed, a batch has one copy only because the other is still being stored, or because it
// was never acknowledged. To send it sooner would load a slow peer with it twice.
constexpr Micros kTimeInFlight = 10 * kSecond;
static_assert(kSegmentSpans <= SiteClient::kMaxListedSpans);

// The machines whose copies of the batch count.
std::set<size_t> HoldersOf(const Listing& listing, const PieceId& id, uint32_t index,
                           const std::vector<uint64_t>& epochs, const PeerView::Survey& survey) {
  std::set<size_t> machines;
  const auto found = listing.host_spans.find({id.span, id.host});
  if (found == listing.host_spans.end()) return machines;
  for (const PieceCopies& piece : found->second.pieces) {
    const auto holders = piece.holders.find(index);
    if (piece.id.boot != id.boot || holders == piece.holders.end()) continue;
    for (const size_t peer : holders->second) {
      if (epochs[peer] != 0) machines.insert(survey.machines[peer]);
    }
  }
  return machines;
}

}  // namespace

Restorer::Restorer(const Parts& parts, CollectorSet peers) : parts_(parts), peers_(std::move(peers)) {}

void Restorer::Pass(const std::stop_token& stop) try {
  const uint64_t own_epoch = parts_.store.epoch();
  const std::optional<PeerView::Survey> survey = parts_.view.TakeSurvey();
  if (!survey) return;
  const Micros now = parts_.view.AgreedTime(parts_.clock.Now());
  if (std::exchange(compared_epoch_, own_epoch) != own_epoch) {
    progress_.clear();
    const std::scoped_lock lock(mutex_);
    finished_.reset();
  }
  RestoreAll(*survey, now, stop);
  // What can't be read here has its second copy, unless a peer has lost that.
  const std::string unread = parts_.store.unread();
  if (!unread.empty() && parts_.view.PeersMayLackCopies()) throw Error("{}", unread);
  if (parts_.store.epoch() != own_epoch) return;
  if (unread.empty()) {
    passed_at_ = now;
    parts_.view.NoteCopiedAgain(*survey, own_epoch);
  }
  last_failure_.clear();
  const std::scoped_lock lock(mutex_);
  finished_ = survey;
} catch (const Error& error) {
  if (last_failure_ != error.what()) LogWarning("copies can't be restored yet", {{"cause", error.what()}});
  last_failure_ = error.what();
}

Restorer::Need Restorer::NeedOf(SegmentId segment, const PeerView::Survey& survey, Micros now) const {
  const Micros age = now - SpanStart(FirstSpanOf(segment + 1));
  const Micros wanted = std::min(survey.site_retention, age + kExpiryNotice);
  Need need = {.epochs = survey.epochs,
               .strangers = survey.strangers,
               .copies = survey.own_retention >= wanted ? 1U : 2U};
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (survey.retentions[i] < wanted || !parts_.view.Apart(i)) need.epochs[i] = 0;
    need.urgent |= survey.retentions[i] < wanted || survey.epochs[i] == 0;
  }
  need.urgent |= need.copies > 1 || !survey.strangers.empty();
  return need;
}

void Restorer::RestoreAll(const PeerView::Survey& survey, Micros now, const std::stop_token& stop) {
  const SegmentId first = FirstKeptSegment(now, survey.site_retention);
  const bool settled = [&] {
    const std::scoped_lock lock(mutex_);
    return finished_ == survey;
  }();
  const std::map<SegmentId, uint64_t> segments = parts_.store.Segments();
  std::erase_if(progress_, [&](const auto& entry) { return !segments.contains(entry.first); });
  for (const auto& [segment, bytes] : std::vector(segments.rbegin(), segments.rend())) {
    if (segment < first && parts_.store.KeptUntil(segment) <= now) continue;
    const Need need = NeedOf(segment, survey, now);
    Progress& progress = progress_[segment];
    const bool growing = std::exchange(progress.seen_bytes, bytes) != bytes;
    if (growing) progress.send_at.reset();
    if (progress.need == need && (progress.compared_bytes == bytes || growing)) continue;
    const bool urgent = need.urgent || !settled;
    const Micros steady = parts_.clock.Steady();
    if (!urgent && progress.send_at && steady < *progress.send_at) continue;
    if (Restore(segment, need, survey, urgent || progress.send_at, stop)) {
      progress = {need, bytes, bytes};
    } else {
      progress.need = need;
      progress.compared_bytes = 0;
      progress.send_at = steady + kTimeInFlight;
    }
  }
}

// Returns false if a batch lacks a copy, and it may not send one.
bool Restorer::Restore(SegmentId segment, Need need, const PeerView::Survey& survey, bool may_send,
                       const std::stop_token& stop) {
  const pb::Inventory own = parts_.store.List(segment);
  Listing elsewhere = parts_.client.List(FirstSpanOf(segment), FirstSpanOf(segment + 1));
  DropUnlisted(elsewhere, need.epochs);
  std::map<size_t, pb::StoreRequest> requests;
  bool whole = true;
  for (const pb::Piece& piece : own.pieces()) {
    if (stop.stop_requested()) throw Error("the collector is stopping");
    const PieceId id = {piece.span(), piece.host(), piece.boot()};
    for (const uint32_t index : piece.batches()) {
      std::set<size_t> holders = HoldersOf(elsewhere, id, index, need.epochs, survey);
      whole &= may_send || holders.size() >= need.copies;
      while (may_send && holders.size() < need.copies) {
        const size_t peer = ChoosePeer(id.host, need.epochs, holders, survey);
        holders.insert(survey.machines[peer]);
        if (std::optional<std::string> bytes = parts_.store.Read(id, index))
          requests[peer].add_batches(*std::move(bytes));
        if (requests[peer].ByteSizeLong() >= kRequestBytes) Send(peer, segment, requests[peer]);
      }
    }
  }
  for (auto& [peer, request] : requests) Send(peer, segment, request);
  parts_.ledger.Count(own, std::move(elsewhere));
  return whole;
}

// A peer that answers but lists nothing is waited for as long as a silent one.
void Restorer::DropUnlisted(const Listing& listing, Epochs& epochs) {
  const Micros now = parts_.clock.Steady();
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (epochs[i] == 0 || std::ranges::count(listing.unreachable, peers_[i].name) == 0) {
      unlisted_since_.erase(i);
    } else if (now - unlisted_since_.try_emplace(i, now).first->second < parts_.view.gone_after()) {
      throw Error("{} didn't list its batches", peers_[i].name);
    } else {
      epochs[i] = 0;
    }
  }
}

size_t Restorer::ChoosePeer(const std::string& host, const Epochs& epochs, const std::set<size_t>& used,
                            const PeerView::Survey& survey) const {
  for (const size_t peer : RankCollectors(peers_, host)) {
    if (epochs[peer] != 0 && !used.contains(survey.machines[peer]) && parts_.view.CanStore(peer)) return peer;
  }
  throw Error("{}", kNoSecondCopy);
}

void Restorer::Send(size_t peer, SegmentId segment, pb::StoreRequest& request) {
  if (request.batches().empty()) return;
  request.set_kept_until(parts_.store.KeptUntil(segment));
  pb::StoreReply reply;
  const auto context = Within(kStoreTimeout);
  peers_[peer].badge.Show(*context);
  CheckRpc(pb::Collector::NewStub(peers_[peer].channel)->Store(context.get(), request, &reply),
           peers_[peer].name);
  restored_ += request.batches_size();
  request.Clear();
}

bool Restorer::Settled() const {
  const std::scoped_lock lock(mutex_);
  return finished_ && finished_ == parts_.view.TakeSurvey();
}

void Restorer::Describe(pb::CollectorState& state) const {
  state.set_restored_batches(restored_);
  const std::scoped_lock lock(mutex_);
  if (!finished_) return;
  state.set_settled(finished_ == parts_.view.TakeSurvey());
  auto& restored_for = *state.mutable_restored_for();
  for (size_t i = 0; i < peers_.size(); ++i) {
    restored_for[peers_[i].name] = finished_->epochs[i];
    if (finished_->epochs[i] == 0) state.add_done_without(peers_[i].name);
  }
  for (const auto& [name, epoch] : finished_->strangers) restored_for[name] = epoch;
}

}  // namespace ripplemap
