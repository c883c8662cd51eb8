#include "roles/collector/server/peer_view.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

constexpr Micros kAloneAfter = 2 * kSecond;

std::optional<Micros> ReachedByTwo(std::span<const Vote> votes) {
  const std::vector<Micros> values = OnePerMachine(votes);
  if (values.size() < 2) return std::nullopt;
  return values[values.size() - 2];
}

}  // namespace

PeerView::PeerView(std::string own_name, uint64_t own_disk, Machines machines, Micros gone_after, Micros now)
    : own_name_(std::move(own_name)),
      own_disk_(own_disk),
      gone_after_(gone_after),
      machines_(std::move(machines)),
      peers_(machines_.peer_count(), Peer{.answered_at = now}),
      updated_at_(now),
      accompanied_at_(now) {}

void PeerView::Update(const std::vector<CollectorStatus>& statuses, Micros now) {
  const std::scoped_lock lock(mutex_);
  updated_at_ = now;
  for (size_t i = 0; i < peers_.size(); ++i) {
    Peer& peer = peers_[i];
    const CollectorStatus& status = statuses[i];
    peer.name = status.name;
    const bool was_answering = std::exchange(peer.answering, status.error.empty());
    if (!peer.answering) {
      if (was_answering)
        LogWarning("a peer stopped answering", {{"peer", status.name}, {"cause", status.error}});
      continue;
    }
    if (!was_answering) LogInfo("a peer is answering", {{"peer", status.name}});
    peer.state = status.state;
    peer.answered_at = now;
    machines_.Note(i, peer.state.kernel());
    const auto restored = peer.state.restored_for().find(own_name_);
    if (restored != peer.state.restored_for().end()) peer.restored_for = restored->second;
  }
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (CanStoreLocked(i)) accompanied_at_ = now;
  }
}

bool PeerView::CanStoreLocked(size_t peer) const {
  const pb::CollectorState& state = peers_[peer].state;
  return peers_[peer].answering && machines_.Apart(peer) && (state.refusal().empty() || state.alone()) &&
         state.disk() != own_disk_;
}

bool PeerView::Apart(size_t peer) const {
  const std::scoped_lock lock(mutex_);
  return machines_.Apart(peer);
}

void PeerView::Describe(pb::CollectorState& state) const {
  const std::scoped_lock lock(mutex_);
  state.set_one_machine(machines_.all_on_one());
  for (const Peer& peer : peers_) {
    if (updated_at_ - peer.answered_at > kAloneAfter) state.add_unreached(peer.name);
  }
}

bool PeerView::CanStore(size_t peer) const {
  const std::scoped_lock lock(mutex_);
  return CanStoreLocked(peer);
}

bool PeerView::Alone() const {
  const std::scoped_lock lock(mutex_);
  return updated_at_ - accompanied_at_ > kAloneAfter;
}

std::optional<std::vector<uint64_t>> PeerView::Epochs() const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> epochs;
  for (const Peer& peer : peers_) {
    if (!peer.answering && updated_at_ - peer.answered_at < gone_after_) return std::nullopt;
    epochs.push_back(peer.answering ? peer.state.epoch() : 0);
  }
  return epochs;
}

bool PeerView::RestoredFor(uint64_t epoch) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(peers_, [&](const Peer& peer) { return peer.restored_for == epoch; });
}

Micros PeerView::AgreedTime(Micros own_clock) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Vote> votes = {{machines_.own_number(), own_clock}};
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (peers_[i].answering) votes.push_back({machines_.NumberOf(i), peers_[i].state.now()});
  }
  return ReachedByTwo(votes).value_or(0);
}

}  // namespace ripplemap
