#include "roles/controller/server/current.h"

#include "plumbing/base/clock.h"
#include "questions/source/control.h"
#include "roles/controller/archive/precedence.h"

namespace ripplemap::controller {
namespace {

// A new version is on the replicas a moment before it is in etcd.
constexpr Micros kPublishingWait = 500 * kMillisecond;
constexpr Micros kPauseBetweenReads = 20 * kMillisecond;

// An empty replica may have lost anything. A version from an earlier term than the head's was passed over.
bool HasNothingLater(const pb::ReplicaRecord& record, const pb::Head& head) {
  if (!record.has_newest() || record.published_version() > head.version()) return false;
  return record.newest().version() <= head.version() || IsOlder(record.newest(), head);
}

}  // namespace

void CheckNotGoneBack(const Snapshot& snapshot, const pb::ReplicaRecord& known) {
  if (snapshot.head.value.version() < known.published_version() ||
      snapshot.settings.value.settings().revision() < NewestSettings(known).settings().revision()) {
    throw Unavailable("etcd has gone back to an earlier state, and no leader has brought it up to date yet");
  }
}

Snapshot ReadCurrent(Registry& registry, ReplicaLink& replica, Snapshot (Registry::*read)()) {
  const pb::ReplicaRecord known = replica.Describe();  // first, so that nothing in it is newer than the read
  Snapshot snapshot = (registry.*read)();
  if (!snapshot.head.exists()) throw NotFounded("the cluster is starting, and no leader has taken over yet");
  CheckNotGoneBack(snapshot, known);
  return snapshot;
}

std::optional<Snapshot> TryReadConfirmed(Registry& registry, ReplicaLink& replica, Archive& archive) {
  Snapshot snapshot = ReadCurrent(registry, replica);
  if (archive.EnoughAgree([&](const auto& record) { return HasNothingLater(record, snapshot.head.value); }))
    return snapshot;
  return std::nullopt;
}

Snapshot ReadConfirmed(Registry& registry, ReplicaLink& replica, Archive& archive) {
  const Micros deadline = SystemClock().Steady() + kPublishingWait;
  do {
    if (std::optional<Snapshot> snapshot = TryReadConfirmed(registry, replica, archive))
      return std::move(*snapshot);
    SleepFor(kPauseBetweenReads);
  } while (SystemClock().Steady() < deadline);
  throw Unavailable("too few controllers confirm that etcd has the newest version");
}

void FallBackOnHead(Snapshot& snapshot) {
  pb::StoredSettings safe = snapshot.head.value.settings();
  if (snapshot.settings.value.settings().policy().paused())
    safe.mutable_settings()->mutable_policy()->set_paused(true);
  snapshot.settings = Registered<pb::StoredSettings>::Of(safe);
}

bool SecureSettings(Snapshot& snapshot, Archive& archive, SettingsEditor& editor) {
  const pb::StoredSettings& stored = snapshot.settings.value;
  try {
    if (!Includes(snapshot.head.value.settings(), stored)) {
      pb::Motion motion;
      *motion.mutable_settings() = stored;
      archive.Agree(motion);
    }
    editor.CopyAgain(stored);
    return true;
  } catch (const Unavailable&) {
    for (const auto& record : archive.Survey()) {
      if (record && TermOf(*record) > stored.term()) throw Unavailable("a new leader is taking over");
    }
  }
  FallBackOnHead(snapshot);
  return false;
}

}  // namespace ripplemap::controller
