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

// A peer that has done without this collector, or whose config lacks it, relies on it for nothing.
bool HasRestored(const pb::CollectorState& peer, const std::string& name, uint64_t epoch) {
  const auto found = peer.restored_for().find(name);
  const uint64_t restored = found == peer.restored_for().end() ? 0 : found->second;
  return restored == epoch || (restored == 0 && peer.settled());
}

}  // namespace

PeerView::PeerView(Own own, Machines machines, Micros gone_after, Micros now)
    : own_(std::move(own)),
      gone_after_(gone_after),
      machines_(std::move(machines)),
      peers_(machines_.peer_count(), Peer{.answered_at = now}),
      updated_at_(now),
      accompanied_at_(now) {}

void PeerView::Update(const std::vector<CollectorStatus>& statuses, uint64_t own_epoch, Micros now) {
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
    if (HasRestored(peer.state, own_.name, own_epoch)) peer.restored_for = own_epoch;
    if (!peer.state.unsound()) written_off_.erase(peer.name);
  }
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (CanStoreLocked(i)) accompanied_at_ = now;
  }
}

bool PeerView::CanStoreLocked(size_t peer) const {
  const pb::CollectorState& state = peers_[peer].state;
  return peers_[peer].answering && machines_.Apart(peer) && (state.refusal().empty() || state.alone()) &&
         !state.unsound() && state.disk() != own_.disk;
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

std::optional<PeerView::Survey> PeerView::TakeSurvey() const {
  const std::scoped_lock lock(mutex_);
  Survey survey{.own_retention = own_.retention};
  Micros longest = own_.retention;  // which a peer that was never heard may have too
  for (const Peer& peer : peers_) longest = std::max(longest, peer.state.retention_us());
  std::vector<Vote> votes = {{machines_.own_number(), own_.retention}};
  for (size_t i = 0; i < peers_.size(); ++i) {
    const Peer& peer = peers_[i];
    if (!peer.answering && updated_at_ - peer.answered_at < gone_after_) return std::nullopt;
    survey.epochs.push_back(peer.answering && !peer.state.unsound() ? peer.state.epoch() : 0);
    survey.retentions.push_back(peer.state.retention_us() > 0 ? peer.state.retention_us() : longest);
    survey.machines.push_back(machines_.NumberOf(i));
    votes.push_back({machines_.NumberOf(i), survey.retentions.back()});
  }
  survey.site_retention = ReachedByTwo(votes).value_or(own_.retention);
  return survey;
}

bool PeerView::RestoredFor(uint64_t epoch) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(peers_, [&](const Peer& peer) {
    return peer.restored_for == epoch || written_off_.contains(peer.name);
  });
}

void PeerView::NoteCopiedAgain(const Survey& survey, uint64_t epoch) {
  const std::scoped_lock lock(mutex_);
  for (size_t i = 0; i < peers_.size(); ++i) {
    const Peer& peer = peers_[i];
    const bool still_lost = !peer.answering || peer.state.unsound();
    if (survey.epochs[i] == 0 && still_lost && peer.restored_for == epoch) written_off_.insert(peer.name);
  }
}

std::set<std::string> PeerView::written_off() const {
  const std::scoped_lock lock(mutex_);
  return written_off_;
}

void PeerView::SetWrittenOff(std::set<std::string> names) {
  const std::scoped_lock lock(mutex_);
  written_off_ = std::move(names);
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
