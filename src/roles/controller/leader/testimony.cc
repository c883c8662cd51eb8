#include "roles/controller/leader/testimony.h"

#include <algorithm>
#include <utility>

#include "clients/collector/watermark.h"
#include "roles/controller/registry/commands.h"

namespace ripplemap::controller {
namespace {

pb::Watermark::Stamp StampOf(const pb::StoredSettings& settings) {
  pb::Watermark::Stamp stamp;
  stamp.set_term(settings.term());
  stamp.set_revision(settings.settings().revision());
  stamp.set_origin(settings.origin());
  return stamp;
}

bool Lists(const google::protobuf::RepeatedField<uint64_t>& ids, uint64_t id) {
  return std::ranges::count(ids, id) > 0;
}

// The commands reach further back than the list of pauses does.
bool Recalls(const pb::StoredSettings& settings, uint64_t pause) {
  return Lists(settings.pauses(), pause) ||
         std::ranges::any_of(settings.commands(),
                             [&](const auto& command) { return command.pauses() && command.id() == pause; });
}

// Of a pause from before this revision, they no longer tell whether it was taken in. A resume has followed
// it.
uint64_t PausesEndedBefore(const pb::StoredSettings& settings) {
  if (settings.commands_size() < kCommandsKept) return 0;
  return std::min(settings.commands(0).revision(), settings.settings().resumed_revision());
}

bool IsPast(uint64_t pause, const pb::Watermark::Stamp& beside, const pb::StoredSettings& settings) {
  return Recalls(settings, pause) || HavePausesEnded(beside, settings.origin(), PausesEndedBefore(settings));
}

void AddPause(uint64_t id, std::vector<pb::PauseFlag>& pauses) {
  if (std::ranges::count(pauses, id, &pb::PauseFlag::id) == 0) pauses.emplace_back().set_id(id);
}

}  // namespace

Testimony::Testimony(const std::vector<std::string>& sites, bool replicas_outlive_a_site)
    : heard_(sites.empty()), witnessing_sites_(sites.size() > 2 || !replicas_outlive_a_site ? 2 : 1) {
  for (const std::string& site : sites) sites_.try_emplace(site);
}

void Testimony::Learn(const pb::StoredSettings& settings) {
  if (!IsLater(settings, *known_.settings) && Includes(*known_.settings, settings)) return;
  auto other = std::make_shared<const pb::StoredSettings>(settings);
  if (IsLater(*other, *known_.settings)) known_.settings.swap(other);
  if (!Includes(*known_.settings, *other)) known_.stray = std::move(other);
  if (known_.stray && Includes(*known_.settings, *known_.stray)) known_.stray.reset();
}

bool Testimony::NoteInForce(const pb::Head& head) {
  if (head.version() < known_.version) return false;
  const bool rises = head.version() > seen_.version;
  seen_.version = known_.version = head.version();
  return NoteConfirmed(head.settings()) || rises;
}

bool Testimony::NoteConfirmed(const pb::StoredSettings& settings) {
  if (!IsLater(settings, *seen_.settings)) return false;
  seen_.settings = std::make_shared<pb::StoredSettings>(settings);
  Learn(settings);
  std::erase_if(seen_.pauses, [&](const pb::PauseFlag& pause) { return Recalls(settings, pause.id()); });
  std::erase_if(heard_pauses_,
                [&](const auto& heard) { return IsPast(heard.first, heard.second, settings); });
  return true;
}

bool Testimony::NotePause(const pb::PauseFlag& pause) {
  if (HasTaken(*seen_.settings, pause)) return false;
  AddPause(pause.id(), seen_.pauses);
  return true;
}

bool Testimony::NoteNext(uint32_t version) {
  if (version <= seen_.next_version) return false;
  seen_.next_version = version;
  return true;
}

pb::Watermark Testimony::NewsFor(const std::string& site) const {
  pb::Watermark news;
  news.set_version(seen_.version);
  news.set_next_version(seen_.next_version);
  *news.mutable_stamp() = StampOf(*seen_.settings);
  if (ripplemap::IsLater(news.stamp(), sites_.at(site).delivered)) {
    news.set_settings(seen_.settings->SerializeAsString());
    // An old pause must go in the same step, or it would look as new as these settings.
    news.set_pauses_ended_before(PausesEndedBefore(*seen_.settings));
    for (const Command& command : seen_.settings->commands()) {
      if (command.pauses()) news.add_taken_pauses(command.id());
    }
  }
  for (const pb::PauseFlag& pause : seen_.pauses) news.add_pauses(pause.id());
  for (const pb::Watermark& mark : sites_.at(site).synced) {
    for (const uint64_t id : mark.pauses()) {
      if (Recalls(*seen_.settings, id)) news.add_taken_pauses(id);
    }
  }
  return news;
}

bool Testimony::Hear(const std::string& site, std::span<const CollectorStatus> answers,
                     const pb::Watermark& told) {
  Site& state = sites_.at(site) = {.listed = answers.size(), .delivered = told.stamp()};
  bool lacks_settings = false;
  for (const CollectorStatus& answer : answers) {
    const pb::Watermark& mark = answer.state.watermark();
    pb::StoredSettings settings;
    if (!answer.error.empty() || !settings.ParseFromString(mark.settings())) continue;
    ++state.answering;
    state.working += answer.state.unsound() ? 0 : 1;
    state.remembering += mark.version() > 0 ? 1 : 0;
    if (!mark.unsynced()) {
      state.synced.push_back(mark);
      state.synced.back().clear_settings();
    }
    known_.version = std::max(known_.version, mark.version());
    known_.next_version = std::max(known_.next_version, mark.next_version());
    known_.term = std::max(known_.term, answer.state.fence());
    Learn(settings);
    for (const uint64_t id : mark.pauses()) {
      if (IsPast(id, mark.stamp(), *seen_.settings)) continue;
      pb::Watermark::Stamp& beside = heard_pauses_[id];
      if (ripplemap::IsLater(mark.stamp(), beside)) beside = mark.stamp();
    }
    if (answer.state.earliest_fence() > 0)
      earliest_fence_ = std::min(earliest_fence_, answer.state.earliest_fence());
    lacks_settings = lacks_settings || ripplemap::IsLater(told.stamp(), mark.stamp());
  }
  heard_ = heard_ || state.answering * 2 >= answers.size();
  if (HaveSynced(*known_.settings)) witnessed_ = known_.settings;
  std::erase_if(seen_.pauses, [&](const pb::PauseFlag& pause) { return Recalls(*witnessed_, pause.id()); });
  if (lacks_settings) state.delivered.Clear();
  return lacks_settings && told.settings().empty();
}

std::optional<Precedent> Testimony::Find() const {
  if (!heard_) return std::nullopt;
  size_t listed = 0;
  size_t remembering = 0;
  size_t silent_sites = 0;  // in which half of the collectors may know more, like the next
  size_t forgetful_sites = 0;
  for (const auto& [name, site] : sites_) {
    if (site.listed == 0) return std::nullopt;
    listed += site.listed;
    remembering += site.remembering;
    silent_sites += site.answering * 2 <= site.listed ? 1 : 0;
    forgetful_sites += site.remembering * 2 <= site.listed ? 1 : 0;
  }
  Precedent known = known_;
  known.pauses = Pauses();
  known.most_remember = remembering * 2 > listed && forgetful_sites < CountOf(Sites::kEnoughToWitness);
  known.witnesses_unheard = silent_sites > 0 && silent_sites >= CountOf(Sites::kEnoughToWitness);
  return known;
}

std::vector<pb::PauseFlag> Testimony::Pauses() const {
  const pb::StoredSettings& settings = *known_.settings;
  std::vector<pb::PauseFlag> pauses;
  for (const auto& [id, beside] : heard_pauses_) {
    if (!IsPast(id, beside, settings)) AddPause(id, pauses);
  }
  if (earliest_fence_ < settings.founded_term()) pauses.push_back(PauseForLostCluster(settings));
  std::erase_if(pauses, [&](const pb::PauseFlag& pause) { return Recalls(settings, pause.id()); });
  return pauses;
}

// While versions are lost too, the cluster refuses to serve, and the restore takes the stray settings in.
std::vector<pb::PauseFlag> Testimony::Objections() const {
  std::vector<pb::PauseFlag> pauses = Pauses();
  if (known_.stray && !known_.stray->commands().empty() && seen_.version >= known_.version)
    pauses.push_back(PauseForStray(*known_.stray));
  return pauses;
}

size_t Testimony::CountOf(Sites sites) const {
  return std::min<size_t>(sites == Sites::kOne ? 1 : witnessing_sites_, sites_.size());
}

template <typename Count>
bool Testimony::HalfOf(Sites sites, const Count& count) const {
  const auto has_half = [&](const auto& site) {
    return site.second.listed > 0 && static_cast<size_t>(count(site.second)) * 2 >= site.second.listed;
  };
  return std::cmp_greater_equal(std::ranges::count_if(sites_, has_half), CountOf(sites));
}

bool Testimony::AreAnswering(Sites sites) const {
  return HalfOf(sites, [](const Site& site) { return site.working; });
}

bool Testimony::HaveSynced(uint32_t version, Sites sites) const {
  return HalfOf(sites, [&](const Site& site) {
    return std::ranges::count_if(site.synced,
                                 [&](const auto& mark) { return mark.next_version() >= version; });
  });
}

bool Testimony::HaveSynced(const pb::StoredSettings& settings) const {
  const pb::Watermark::Stamp stamp = StampOf(settings);
  return HalfOf(Sites::kEnoughToWitness, [&](const Site& site) {
    return std::ranges::count_if(site.synced,
                                 [&](const auto& mark) { return !ripplemap::IsLater(stamp, mark.stamp()); });
  });
}

bool Testimony::HaveSynced(const pb::PauseFlag& pause) const {
  if (Recalls(*witnessed_, pause.id())) return true;
  return HalfOf(Sites::kOne, [&](const Site& site) {
    return std::ranges::count_if(site.synced,
                                 [&](const auto& mark) { return Lists(mark.pauses(), pause.id()); });
  });
}

bool Testimony::HaveWitnessed(const pb::StoredSettings& settings) const {
  return Includes(*witnessed_, settings);
}

}  // namespace ripplemap::controller
