#include "roles/controller/registry/backing.h"

#include "roles/controller/registry/commands.h"

namespace ripplemap::controller {

void RequireBacking(const Standings& standings, const Snapshot& snapshot) {
  const pb::StoredSettings& stored = snapshot.settings.value;
  for (const auto& standing : standings) {
    if (!standing) continue;
    if (standing->term() > stored.term()) throw Unavailable("a new leader is taking over");
    if (standing->settings().term() == stored.term() && !Includes(stored, standing->settings()))
      throw Unavailable(
          "etcd has gone back to an earlier state, and no leader has brought it up to date yet");
  }
}

std::vector<pb::PauseFlag> PausesIn(const Standings& standings, const pb::StoredSettings& in_force) {
  std::vector<pb::PauseFlag> pauses;
  for (const auto& standing : standings) {
    if (standing) GatherPauses(standing->pauses(), standing->settings(), in_force, pauses);
  }
  return pauses;
}

bool MayAct(uint64_t term, const Standings& standings, std::vector<pb::PauseFlag> pauses,
            const Snapshot& snapshot, Registry& registry) {
  if (snapshot.head.value.term() > term) throw Unavailable("an operator has replaced the map");
  if (snapshot.head.value.term() < term) throw Unavailable("etcd has gone back to an earlier term");
  RequireBacking(standings, snapshot);
  pb::StoredSettings stored = snapshot.settings.value;
  for (const pb::PauseFlag& pause : PausesIn(standings, stored)) pauses.push_back(pause);
  if (!TakePauses(pauses, stored)) return true;
  registry.ChangeSettings(snapshot.settings, stored);
  return false;
}

bool HaveAllBeenHeard(const Records& records) {
  return std::ranges::all_of(records, [](const auto& record) {
    return record && NewestSettings(*record).in_doubt() && record->pauses().empty();
  });
}

void EndDoubt(const Snapshot& snapshot, Registry& registry) {
  pb::StoredSettings stored = snapshot.settings.value;
  if (!stored.in_doubt()) return;
  stored.clear_in_doubt();
  NoteCommand(snapshot.settings.value, {}, {}, stored);
  registry.ChangeSettings(snapshot.settings, stored);
}

PauseFlags PausesToSpread(const Records& records) {
  const pb::StoredSettings* newest = &pb::StoredSettings::default_instance();
  for (const auto& record : records) {
    if (record && IsLater(NewestSettings(*record), *newest)) newest = &NewestSettings(*record);
  }
  std::vector<pb::PauseFlag> pauses;
  for (const auto& record : records) {
    if (record) GatherPauses(record->pauses(), NewestSettings(*record), *newest, pauses);
  }
  return {pauses.begin(), pauses.end()};
}

}  // namespace ripplemap::controller
