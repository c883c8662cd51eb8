#include "roles/controller/leader/succession.h"

#include <algorithm>

#include "roles/controller/archive/precedence.h"

namespace ripplemap::controller {
namespace {

constexpr int kInstallAttempts = 5;
constexpr const char* kWaysOut =
    "start any controller that is off. If none has more, run `ripplemap restore` with a backup, `ripplemap "
    "restore --without-backup` to go on from what is left, or `ripplemap start-afresh`";

std::string DescribeLoss(uint32_t version, uint32_t highest) {
  return fmt::format("the map has gone back to version {}, but {} has been in force; {}", version, highest,
                     kWaysOut);
}

void AddStray(const pb::StoredSettings& settings, Estate& estate) {
  const auto includes = [&](const pb::StoredSettings& other) { return Includes(other, settings); };
  if (!includes(estate.settings) && std::ranges::none_of(estate.strays, includes))
    estate.strays.push_back(settings);
}

// A replica's settings of an earlier term than the newest were passed over, and so were never confirmed.
void AppraiseSettings(const Precedent& known, Estate& estate) {
  std::vector<const pb::StoredSettings*> copies = {known.settings.get(), &estate.etcd.head.value.settings()};
  for (const auto& record : estate.records) {
    if (record) copies.push_back(&NewestSettings(*record));
  }
  const pb::StoredSettings* newest =
      std::ranges::max(copies, [](const auto* a, const auto* b) { return IsLater(*b, *a); });
  const pb::StoredSettings& in_etcd = estate.etcd.settings.value;
  if (IsLater(in_etcd, *newest) && Includes(in_etcd, *newest)) newest = &in_etcd;
  estate.settings = *newest;
  estate.settings.DiscardUnknownFields();
  AddStray(*known.settings, estate);
  if (known.stray) AddStray(*known.stray, estate);
  for (const pb::StoredSettings* copy : copies) {
    if (copy->term() == newest->term() || copy->origin() != newest->origin()) AddStray(*copy, estate);
  }
}

bool EnoughHaveTheirDisks(Records records, const Archive& archive) {
  for (auto& record : records) {
    if (record && !record->has_newest()) record.reset();
  }
  return archive.AreEnough(records);
}

}  // namespace

uint64_t NextTerm(uint64_t term, Micros now) { return std::max<uint64_t>(term + 1, now / kSecond); }

Estate Appraise(Snapshot etcd, Records records, const Precedent& known) {
  Estate estate{.etcd = std::move(etcd), .records = std::move(records)};
  estate.head = estate.etcd.head.value;
  estate.term = std::max({estate.head.term(), known.term, known.settings->term()});
  for (const auto& record : estate.records) {
    if (!record) continue;
    if (IsOlder(estate.head, record->newest())) estate.head = record->newest();
    estate.term = std::max(estate.term, TermOf(*record));
  }
  AppraiseSettings(known, estate);
  estate.pauses = known.pauses;
  for (const auto& record : estate.records) {
    if (record) GatherPauses(record->pauses(), NewestSettings(*record), estate.settings, estate.pauses);
  }
  return estate;
}

std::string WhyNotNewest(const Estate& estate, const Precedent& known, const Archive& archive) {
  const uint32_t version = estate.head.version();
  if (version < known.highest_version()) return DescribeLoss(version, known.highest_version());
  if (estate.settings.origin() != estate.head.settings().origin())
    return "the collectors have the settings of another cluster; run `ripplemap restore`";
  if (estate.etcd.head.exists() || known.most_remember) return {};
  const bool all_answer = std::ranges::all_of(estate.records, &Records::value_type::has_value);
  if (version == 0 && all_answer) return {};
  // One of the disks may be old, and the only other copy out of reach.
  if (EnoughHaveTheirDisks(estate.records, archive) && (all_answer || !known.witnesses_unheard)) return {};
  return fmt::format("too few controllers and collectors are left to show that version {} was the last; {}",
                     version, kWaysOut);
}

bool MayLackASetting(const Estate& estate, const Archive& archive) {
  return !EnoughHaveTheirDisks(estate.records, archive) &&
         !std::ranges::all_of(estate.records, &Records::value_type::has_value);
}

void CheckNotBehind(const Snapshot& snapshot, const Precedent& known) {
  if (snapshot.head.value.version() < known.version)
    throw Unavailable("{}", DescribeLoss(snapshot.head.value.version(), known.version));
  const pb::StoredSettings& stored = snapshot.settings.value;
  if (stored.term() < known.settings->term() ||
      (stored.term() == known.settings->term() && !Includes(stored, *known.settings)))
    throw Unavailable("the settings have gone back, and no leader has put the newest in force; {}", kWaysOut);
}

Fence EndEarlierTerms(uint64_t term, Snapshot etcd, const Precedent& known, Archive& archive,
                      const Clock& clock) {
  Standings standings = archive.Promise(term);
  Records records(standings.size());
  Micros quiet_for = kDay;
  for (size_t i = 0; i < standings.size(); ++i) {
    if (!standings[i]) continue;
    records[i] = std::move(*standings[i]->mutable_record());
    quiet_for = std::min<Micros>(quiet_for, standings[i]->since_renewal_us());
  }
  return {.estate = Appraise(std::move(etcd), std::move(records), known),
          .last_renewed_at = clock.Steady() - quiet_for};
}

// The collectors hear only of what is safe, so a version of theirs that no replica has is a true loss.
void Propose(const pb::Head& head, std::vector<pb::Blob> blobs, uint32_t in_force, Archive& archive,
             const Reserve& reserve) {
  pb::ReplicaRecord proposal;
  *proposal.mutable_newest() = head;
  proposal.set_published_version(in_force);
  archive.Write(std::move(blobs), proposal);
  if (head.version() > in_force) reserve(head.version());
}

// The last leader may yet move the head to one that it had made safe.
void Install(const Registered<pb::Head>& head, Registry& registry,
             const std::function<bool(const Snapshot&)>& holds) {
  for (int attempt = 0; attempt < kInstallAttempts; ++attempt) {
    const Snapshot now = registry.Read();
    if (now.head.value.term() >= head.value.term() || !holds(now)) break;
    if (registry.Install(now, head)) return;
  }
  throw Unavailable("etcd changed meanwhile: another controller is taking over");
}

}  // namespace ripplemap::controller
