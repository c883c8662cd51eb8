#include "roles/controller/leader/witnesses.h"

#include <algorithm>

#include "plumbing/pki/revocations.h"
#include "questions/source/control.h"

namespace ripplemap::controller {
namespace {

using Sites = Testimony::Sites;

constexpr Micros kExchangePause = kSecond;
constexpr Micros kSyncPoll = 50 * kMillisecond;
constexpr Micros kLongestReservation = 10 * kSecond;

std::vector<std::string> NamesOf(const std::map<std::string, SiteClient>& sites) {
  std::vector<std::string> names;
  names.reserve(sites.size());
  for (const auto& site : sites) names.push_back(site.first);
  return names;
}

}  // namespace

Witnesses::Witnesses(std::map<std::string, SiteClient>& sites, const Archive& archive, const Clock& clock,
                     NodePlace place)
    : clock_(clock), testimony_(NamesOf(sites), archive.OutlivesASite()) {
  clocks_.SetOwnPlace(std::move(place));
  for (auto& site : sites) {
    threads_.emplace_back(kExchangePause,
                          [this, &site](const std::stop_token&) { Exchange(site.first, site.second); });
  }
}

std::optional<Precedent> Witnesses::Find() {
  const absl::MutexLock lock(&mutex_);
  std::optional<Precedent> known = testimony_.Find();
  if (!known) {
    WakeAll();
    return std::nullopt;
  }
  known->correction = clocks_.Now() - clock_.Now();
  known->latest_correction = clocks_.Latest() - clock_.Now();
  return known;
}

std::vector<pb::PauseFlag> Witnesses::Objections() {
  const absl::MutexLock lock(&mutex_);
  return testimony_.Objections();
}

bool Witnesses::AreAnswering() {
  const absl::MutexLock lock(&mutex_);
  return testimony_.AreAnswering();
}

Precedent Witnesses::Require() {
  std::optional<Precedent> known = Find();
  if (known) return std::move(*known);
  throw Unavailable(
      "this controller has just started, and needs half of some site's collectors to tell that its disk is "
      "not old: start them");
}

void Witnesses::NoteInForce(const pb::Head& head) {
  const absl::MutexLock lock(&mutex_);
  if (testimony_.Find() && testimony_.NoteInForce(head)) WakeAll();
}

bool Witnesses::Announce(const pb::StoredSettings& settings, Micros patience) {
  const absl::MutexLock lock(&mutex_);
  if (testimony_.NoteConfirmed(settings)) WakeAll();
  if (testimony_.HaveWitnessed(settings)) return true;
  return testimony_.AreAnswering(Sites::kEnoughToWitness) && Await(
                                                                 [&] {
                                                                   mutex_.AssertReaderHeld();
                                                                   return testimony_.HaveSynced(settings);
                                                                 },
                                                                 patience);
}

bool Witnesses::Announce(const pb::PauseFlag& pause, Micros patience) {
  const absl::MutexLock lock(&mutex_);
  if (testimony_.NotePause(pause)) WakeAll();
  const auto synced = [&] {
    mutex_.AssertReaderHeld();
    return testimony_.HaveSynced(pause);
  };
  return testimony_.AreAnswering() && Await(synced, patience);
}

bool Witnesses::CanReserve(const Archive& archive) {
  bool all_work = true;
  for (size_t i = 0; i < archive.members().size(); ++i) all_work = all_work && !archive.IsFailing(i);
  const absl::MutexLock lock(&mutex_);
  return testimony_.AreAnswering(all_work ? Sites::kOne : Sites::kEnoughToWitness);
}

bool Witnesses::AwaitVersion(uint32_t version) {
  const absl::MutexLock lock(&mutex_);
  testimony_.NoteNext(version);
  const auto synced = [&] {
    mutex_.AssertReaderHeld();
    return testimony_.HaveSynced(
        version, testimony_.AreAnswering(Sites::kEnoughToWitness) ? Sites::kEnoughToWitness : Sites::kOne);
  };
  if (!Await(synced, kLongestReservation))
    throw Unavailable("version {} waits until half of some site's collectors have saved its number", version);
  return testimony_.HaveSynced(version);
}

void Witnesses::Reserve(uint32_t version, Archive& archive) {
  const auto has_it = [&](const auto& record) { return record && record->newest().version() >= version; };
  const Micros deadline = SystemClock().Steady() + kLongestReservation;
  while (!AwaitVersion(version) && !std::ranges::all_of(archive.Survey(), has_it)) {
    if (!CanReserve(archive) || SystemClock().Steady() > deadline) {
      throw Unavailable("version {} waits for every controller, or for half of the collectors in two sites",
                        version);
    }
    SleepFor(kSyncPoll);
  }
}

bool Witnesses::Await(const std::function<bool()>& synced, Micros patience) {
  for (Micros waited = 0; !synced(); waited += kSyncPoll) {
    if (waited >= (testimony_.AreAnswering() ? patience : kExchangePause)) return false;
    WakeAll();
    mutex_.AwaitWithTimeout(absl::Condition(&synced), absl::Microseconds(kSyncPoll));
  }
  return true;
}

void Witnesses::WakeAll() {
  for (Repeater& thread : threads_) thread.Wake();
}

void Witnesses::Exchange(const std::string& site, SiteClient& collectors) {
  for (bool again = true; again;) {
    pb::StateRequest request;
    absl::ReleasableMutexLock reading(&mutex_);
    *request.mutable_watermark() = testimony_.NewsFor(site);
    reading.Release();
    const Micros asked_at = clock_.Steady();
    const std::vector<CollectorStatus> answers = collectors.Collectors(request);
    clocks_.NoteCollectors(answers, asked_at);
    const absl::MutexLock lock(&mutex_);
    again = testimony_.Hear(site, answers, request.watermark());
    // Here, so that nothing which waits for the collectors' word is done for a key that they know is revoked.
    if (const std::optional<Precedent> known = testimony_.Find()) {
      KnownRevocations().Add(known->settings->revocations());
      if (known->stray) KnownRevocations().Add(known->stray->revocations());
      if (known->settings->has_settings()) KnownRevocations().NoteCurrent();
    }
  }
}

}  // namespace ripplemap::controller
