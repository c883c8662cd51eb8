#include "roles/collector/server/peer_view.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

constexpr Micros kAloneAfter = 2 * kSecond;
constexpr Micros kUnknownRetention = 10'000 * kDay;

std::optional<Micros> ReachedByTwo(std::span<const Vote> votes) {
  const std::vector<Micros> values = OnePerMachine(votes);
  if (values.size() < 2) return std::nullopt;
  return values[values.size() - 2];
}

pb::Sharers::Retention RetentionOf(const std::string& name, const pb::CollectorState& state) {
  pb::Sharers::Retention said;
  said.set_peer(name);
  said.set_retention_us(state.retention_us());
  if (state.has_message_retention_us()) said.set_message_retention_us(state.message_retention_us());
  return said;
}

bool HasRestored(const pb::CollectorState& peer, const std::string& name, uint64_t epoch) {
  const auto found = peer.restored_for().find(name);
  return found != peer.restored_for().end() && found->second == epoch;
}

bool Lists(const google::protobuf::RepeatedPtrField<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

}  // namespace

PeerView::PeerView(Own own, Machines machines, Micros gone_after, Micros now, const pb::Sharers& saved)
    : own_(std::move(own)),
      gone_after_(gone_after),
      machines_(std::move(machines)),
      peers_(machines_.peer_count(), Peer{.answered_at = now}),
      refilling_(saved.refilling()),
      relied_on_(saved.relied_on().begin(), saved.relied_on().end()),
      written_off_(saved.written_off().begin(), saved.written_off().end()),
      generation_(saved.generation()),
      updated_at_(now),
      accompanied_at_(now) {
  for (const auto& known : saved.retentions()) retentions_[known.peer()] = known;
  for (const auto& seen : saved.generations()) generations_[seen.collector()] = seen;
}

void PeerView::Update(const std::vector<CollectorStatus>& statuses, uint64_t own_epoch, Micros now,
                      const std::function<void()>& on_double_loss) {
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
    began_behind_ |= refilling_ && peer.state.disk() == 0 && status.state.sharers().generation() > 0;
    peer.state = status.state;
    peer.done_without.clear();
    if (peer.state.caught_up() && peer.state.settled())
      peer.done_without.insert(peer.state.done_without().begin(), peer.state.done_without().end());
    peer.answered_at = now;
    retentions_[peer.name] = RetentionOf(peer.name, peer.state);
    machines_.Note(i, peer.state.kernel());
    if (HasRestored(peer.state, own_.name, own_epoch)) peer.restored_for = own_epoch;
  }
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (CanStoreLocked(i)) accompanied_at_ = now;
  }
  ReviewSharers(own_epoch);
  began_behind_ |= HasLostOwnBatches();
  if (SharesALoss()) on_double_loss();
  if (!RestoredForLocked(own_epoch)) return;
  refilling_ = false;
  generation_ = std::max(generation_, HighestGeneration(own_.name, own_.disk));
}

// An idle disk moves on with its peers, since it may take batches once they are no longer there to see it.
void PeerView::NoteStored(uint64_t batches, uint64_t own_epoch) {
  const std::scoped_lock lock(mutex_);
  uint64_t activity = batches;
  for (const Peer& peer : peers_) activity += peer.state.stored_bytes();
  if (RestoredForLocked(own_epoch) && std::exchange(activity_, activity) != activity) ++generation_;
}

void PeerView::ReviewSharers(uint64_t own_epoch) {
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (!peers_[i].answering) continue;
    const pb::CollectorState& state = peers_[i].state;
    if (!state.unsound()) NoteReturned(peers_[i].name);
    if (!state.unsound() && !state.sharers().refilling() && !HasLostBatches(peers_[i]))
      relied_on_.insert(peers_[i].name);
    pb::Sharers::Sighting& seen = generations_[peers_[i].name];
    seen.set_generation(
        std::max(state.sharers().generation(), HighestGeneration(peers_[i].name, state.disk())));
    seen.set_collector(peers_[i].name);
    seen.set_disk(state.disk());
    for (const auto& [name, epoch] : state.restored_for()) {
      if (epoch != 0 && !Lists(state.done_without(), name)) NoteReturned(name);
    }
    for (Peer& other : peers_) {
      if (machines_.Apart(i) && Lists(state.sharers().written_off(), other.name))
        other.restored_for = own_epoch;
    }
  }
}

void PeerView::NoteReturned(const std::string& name) {
  written_off_.erase(name);
  for (Peer& peer : peers_) peer.done_without.erase(name);
}

bool PeerView::IsReliedOn(const std::string& name) const {
  return relied_on_.contains(name) || std::ranges::any_of(peers_, [&](const Peer& peer) {
           return peer.answering && Lists(peer.state.sharers().relied_on(), name);
         });
}

uint64_t PeerView::HighestGeneration(const std::string& name, uint64_t disk) const {
  uint64_t highest = 0;
  const auto take = [&](const pb::Sharers::Sighting& seen) {
    if (seen.collector() == name && seen.disk() == disk) highest = std::max(highest, seen.generation());
  };
  for (const auto& [peer, seen] : generations_) take(seen);
  for (const Peer& peer : peers_) std::ranges::for_each(peer.state.sharers().generations(), take);
  return highest;
}

// Its disk began empty or has gone back in time, and has not been refilled.
bool PeerView::HasLostBatches(const Peer& peer) const {
  const pb::Sharers& sharers = peer.state.sharers();
  return peer.answering && !peer.state.caught_up() &&
         (sharers.refilling() || sharers.generation() < HighestGeneration(peer.name, peer.state.disk()));
}

bool PeerView::HasLostOwnBatches() const {
  return (refilling_ || generation_ < HighestGeneration(own_.name, own_.disk)) && IsReliedOn(own_.name);
}

bool PeerView::BeganBehind() const {
  const std::scoped_lock lock(mutex_);
  return began_behind_;
}

// Two such disks each wait for the other, so the first to be refilled sees that the other is not.
bool PeerView::SharesALoss() const {
  if (!HasLostOwnBatches()) return false;
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (HasLostBatches(peers_[i]) && machines_.Apart(i) && IsReliedOn(peers_[i].name)) return true;
  }
  return false;
}

void PeerView::NoteCaller(const pb::StateRequest::Caller& caller, Micros now) {
  const std::scoped_lock lock(mutex_);
  callers_[caller.name()] = caller.epoch();
  const auto peer = std::ranges::find(peers_, caller.name(), &Peer::name);
  if (peer == peers_.end()) return;
  peer->called_at = now;
  if (!peer->answering) NoteReturned(peer->name);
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

bool PeerView::Apart(size_t peer, size_t other) const {
  const std::scoped_lock lock(mutex_);
  return machines_.Apart(peer) && machines_.Apart(other) &&
         machines_.NumberOf(peer) != machines_.NumberOf(other) &&
         peers_[peer].state.disk() != peers_[other].state.disk();
}

bool PeerView::InDoubt() const {
  const std::scoped_lock lock(mutex_);
  return machines_.InDoubt();
}

void PeerView::Describe(pb::CollectorState& state) const {
  const std::scoped_lock lock(mutex_);
  state.set_one_machine(machines_.all_on_one());
  if (machines_.InDoubt()) {
    state.set_refusal(kNameTheMachines);
    state.set_alone(false);  // nor may a peer count on its copy
  }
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

bool PeerView::PeersMayLackCopies() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(peers_, [this](const Peer& peer) {
    return !peer.answering || peer.state.unsound() || HasLostBatches(peer);
  });
}

std::optional<PeerView::Survey> PeerView::TakeSurvey() const {
  const std::scoped_lock lock(mutex_);
  Survey survey{.strangers = callers_, .own_retention = own_.retention};
  std::vector<Vote> votes = {{machines_.own_number(), own_.retention}};
  for (size_t i = 0; i < peers_.size(); ++i) {
    const Peer& peer = peers_[i];
    if (!peer.answering && updated_at_ - peer.answered_at < gone_after_) return std::nullopt;
    survey.epochs.push_back(peer.answering && !peer.state.unsound() ? peer.state.epoch() : 0);
    if (survey.epochs.back() != 0) survey.strangers.erase(peer.name);
    const auto said = retentions_.find(peer.name);
    survey.retentions.push_back(said == retentions_.end() || said->second.retention_us() <= 0
                                    ? kUnknownRetention
                                    : said->second.retention_us());
    survey.machines.push_back(machines_.NumberOf(i));
    votes.push_back({machines_.NumberOf(i), survey.retentions.back()});
  }
  survey.site_retention = ReachedByTwo(votes).value_or(own_.retention);
  return survey;
}

Micros PeerView::MessageRetention() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Vote> votes = {{machines_.own_number(), own_.message_retention}};
  for (size_t i = 0; i < peers_.size(); ++i) {
    const auto said = retentions_.find(peers_[i].name);
    const bool is_known = said != retentions_.end() && said->second.has_message_retention_us();
    votes.push_back(
        {machines_.NumberOf(i), is_known ? said->second.message_retention_us() : kUnknownRetention});
  }
  return std::max(own_.message_retention, ReachedByTwo(votes).value_or(0));
}

bool PeerView::RestoredFor(uint64_t epoch) const {
  const std::scoped_lock lock(mutex_);
  return RestoredForLocked(epoch);
}

bool PeerView::RestoredForLocked(uint64_t epoch) const {
  return std::ranges::all_of(peers_, [&](const Peer& peer) { return peer.restored_for == epoch; });
}

// One that can't be reached, but calls, may still be writing.
bool PeerView::IsLost(const Peer& peer) const {
  if (peer.answering) return peer.state.unsound();
  return !peer.called_at || updated_at_ - *peer.called_at >= gone_after_;
}

bool PeerView::OthersHaveDoneWithout(size_t lost) const {
  for (size_t i = 0; i < peers_.size(); ++i) {
    const Peer& peer = peers_[i];
    if (machines_.NumberOf(i) == machines_.NumberOf(lost) && IsLost(peer)) continue;
    if (!peer.answering && IsLost(peer) && peer.done_without.contains(peers_[lost].name)) continue;
    const bool done = peer.answering && peer.state.caught_up() && peer.state.settled() &&
                      Lists(peer.state.done_without(), peers_[lost].name);
    if (!done && !written_off_.contains(peer.name)) return false;
  }
  return true;
}

void PeerView::NoteCopiedAgain(const Survey& survey, uint64_t epoch) {
  const std::scoped_lock lock(mutex_);
  if (!RestoredForLocked(epoch)) return;
  const auto removed = [this](const std::string& name) {
    return std::ranges::count(peers_, name, &Peer::name) == 0;
  };
  std::erase_if(relied_on_, removed);
  const auto of_removed = [&](const auto& entry) { return removed(entry.first); };
  std::erase_if(retentions_, of_removed);
  std::erase_if(generations_, of_removed);
  for (size_t i = 0; i < peers_.size(); ++i) {
    if (survey.epochs[i] != 0 || !IsLost(peers_[i]) || !OthersHaveDoneWithout(i)) continue;
    written_off_.insert(peers_[i].name);
    relied_on_.erase(peers_[i].name);
  }
}

pb::Sharers PeerView::sharers() const {
  pb::Sharers sharers;
  const std::scoped_lock lock(mutex_);
  sharers.set_refilling(refilling_);
  sharers.mutable_relied_on()->Assign(relied_on_.begin(), relied_on_.end());
  sharers.mutable_written_off()->Assign(written_off_.begin(), written_off_.end());
  for (const auto& [peer, said] : retentions_) *sharers.add_retentions() = said;
  sharers.set_generation(generation_);
  for (const auto& [peer, seen] : generations_) *sharers.add_generations() = seen;
  return sharers;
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
