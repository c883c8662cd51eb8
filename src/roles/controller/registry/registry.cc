#include "roles/controller/registry/registry.h"

#include "questions/source/control.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/replica.h"

namespace ripplemap::controller {
namespace {

constexpr const char* kPrefix = "/ripplemap/control/";
constexpr const char* kLeaderKey = "/ripplemap/control/leader";
constexpr const char* kChallengeKey = "/ripplemap/control/challenge";
constexpr const char* kHeadKey = "/ripplemap/control/head";
constexpr const char* kSettingsKey = "/ripplemap/control/settings";
constexpr int64_t kLeaseSeconds = 3;

template <typename Call>
auto OrUnavailable(const Call& call) {
  try {
    return call();
  } catch (const Error& error) {
    throw Unavailable("{}", error.what());
  }
}

void Require(Transaction& transaction, const std::string& key, const std::string& bytes) {
  if (bytes.empty()) {
    transaction.IfAbsent(key);
  } else {
    transaction.IfValue(key, bytes);
  }
}

Transaction Installation(const Snapshot& seen, const Registered<pb::Head>& head) {
  Transaction transaction;
  Require(transaction, kHeadKey, seen.head.bytes);
  Require(transaction, kSettingsKey, seen.settings.bytes);
  return transaction.Put(kHeadKey, head.bytes).Put(kSettingsKey, head.value.settings().SerializeAsString());
}

Snapshot SnapshotOf(const std::vector<EtcdEntry>& entries) {
  Snapshot snapshot;
  for (const EtcdEntry& entry : entries) {
    const std::string& bytes = entry.value();
    if (entry.key() == kLeaderKey) snapshot.leader_token = bytes;
    if (entry.key() == kChallengeKey) snapshot.challenged_token = bytes;
    if (entry.key() == kHeadKey) snapshot.head = {ParseMessage<pb::Head>(bytes), bytes};
    if (entry.key() == kSettingsKey) snapshot.settings = {ParseMessage<pb::StoredSettings>(bytes), bytes};
  }
  CheckFormat(snapshot.head.value);
  return snapshot;
}

}  // namespace

Snapshot Registry::Read() {
  return SnapshotOf(OrUnavailable([&] { return store_.ListThroughLog(kPrefix); }));
}

Snapshot Registry::Peek() {
  return SnapshotOf(OrUnavailable([&] { return store_.List(kPrefix); }));
}

std::optional<Claim> Registry::Campaign(const std::string& name) {
  const LeaseId lease = OrUnavailable([&] { return store_.GrantLease(kLeaseSeconds); });
  Claim claim{.token = fmt::format("{} {:x}", name, lease), .lease = lease};
  if (!Commit(Transaction().IfAbsent(kLeaderKey).Put(kLeaderKey, claim.token, lease))) return std::nullopt;
  return claim;
}

bool Registry::Renew(const Claim& claim) {
  return OrUnavailable([&] { return store_.RenewLease(claim.lease); });
}

void Registry::Resign(const Claim& claim) {
  OrUnavailable([&] { store_.RevokeLease(claim.lease); });
}

bool Registry::Challenge(const std::string& token) {
  return Commit(Transaction().IfValue(kLeaderKey, token).Put(kChallengeKey, token));
}

void Registry::AnswerChallenge(const Claim& claim) {
  Commit(Transaction().IfValue(kChallengeKey, claim.token).Delete(kChallengeKey));
}

bool Registry::Depose(const std::string& token) {
  return Commit(Transaction()
                    .IfValue(kLeaderKey, token)
                    .IfValue(kChallengeKey, token)
                    .Delete(kLeaderKey)
                    .Delete(kChallengeKey));
}

bool Registry::MoveHead(const Claim& claim, const Registered<pb::Head>& from,
                        const Registered<pb::Head>& to) {
  return Commit(
      Transaction().IfValue(kLeaderKey, claim.token).IfValue(kHeadKey, from.bytes).Put(kHeadKey, to.bytes));
}

bool Registry::ChangeSettings(const Registered<pb::StoredSettings>& from, const pb::StoredSettings& to) {
  return Commit(Transaction().IfValue(kSettingsKey, from.bytes).Put(kSettingsKey, to.SerializeAsString()));
}

bool Registry::Install(const Snapshot& seen, const Registered<pb::Head>& head) {
  return Commit(Installation(seen, head).IfValue(kLeaderKey, seen.leader_token));
}

bool Registry::Overthrow(const Snapshot& seen, const pb::Head& head) {
  return Commit(Installation(seen, Registered<pb::Head>::Of(head)).Delete(kLeaderKey));
}

bool Registry::Commit(const Transaction& transaction) {
  return OrUnavailable([&] { return store_.Commit(transaction); });
}

}  // namespace ripplemap::controller
