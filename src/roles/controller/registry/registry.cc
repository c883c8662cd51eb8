#include "roles/controller/registry/registry.h"

#include <absl/random/random.h>
#include <absl/strings/numbers.h>

#include "questions/source/control.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/replica.h"

namespace ripplemap::controller {
namespace {

constexpr const char* kPrefix = "/ripplemap/control/";
constexpr const char* kLeaderKey = "/ripplemap/control/leader";
constexpr const char* kRenewalKey = "/ripplemap/control/renewal";
constexpr const char* kOfferKey = "/ripplemap/control/offer";
constexpr const char* kHeadKey = "/ripplemap/control/head";
constexpr const char* kSettingsKey = "/ripplemap/control/settings";

// Of one width, since etcd compares values as bytes.
std::string RenewalAt(Micros time) { return fmt::format("{:020}", time); }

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

Snapshot SnapshotOf(const std::vector<EtcdEntry>& entries) {
  Snapshot snapshot;
  for (const EtcdEntry& entry : entries) {
    const std::string& bytes = entry.value();
    if (entry.key() == kLeaderKey) snapshot.leader_token = bytes;
    if (entry.key() == kRenewalKey) snapshot.renewal = bytes;
    if (entry.key() == kOfferKey) snapshot.offer = bytes;
    if (entry.key() == kHeadKey) snapshot.head = {ParseMessage<pb::Head>(bytes), bytes};
    if (entry.key() == kSettingsKey) snapshot.settings = {ParseMessage<pb::StoredSettings>(bytes), bytes};
  }
  CheckFormat(snapshot.head.value);
  return snapshot;
}

}  // namespace

Micros Snapshot::renewed_at() const {
  Micros time = 0;
  return absl::SimpleAtoi(renewal, &time) ? time : 0;
}

std::optional<Micros> Snapshot::offered_at() const {
  Micros time = 0;
  if (offer.starts_with(leader_token + " ") && absl::SimpleAtoi(offer.substr(leader_token.size()), &time))
    return time;
  return std::nullopt;
}

Snapshot Registry::Read() {
  return SnapshotOf(OrUnavailable([&] { return store_.ListThroughLog(kPrefix, {}); }));
}

Snapshot Registry::Peek() {
  return SnapshotOf(OrUnavailable([&] { return store_.List(kPrefix); }));
}

std::optional<Claim> Registry::Campaign(const std::string& name, const Snapshot& seen) {
  Claim claim{.token = fmt::format("{} {:x}", name, absl::Uniform<uint64_t>(absl::BitGen()))};
  Transaction transaction;
  Require(transaction, kLeaderKey, seen.leader_token);
  Require(transaction, kRenewalKey, seen.renewal);
  if (!Commit(transaction.Put(kLeaderKey, claim.token).Put(kRenewalKey, RenewalAt(0)))) return std::nullopt;
  return claim;
}

Snapshot Registry::Renew(const Claim& claim, Micros asked_at) {
  const std::string renewal = RenewalAt(asked_at);
  Transaction transaction;
  transaction.IfValue(kLeaderKey, claim.token).IfValueBelow(kRenewalKey, renewal).Put(kRenewalKey, renewal);
  return SnapshotOf(OrUnavailable([&] { return store_.ListThroughLog(kPrefix, transaction); }));
}

void Registry::Offer(const Snapshot& seen) {
  Commit(Transaction().Put(kOfferKey, seen.leader_token + " " + seen.renewal));
}

bool Registry::MoveHead(const Claim& claim, const Registered<pb::Head>& from,
                        const Registered<pb::Head>& to) {
  return Commit(
      Transaction().IfValue(kLeaderKey, claim.token).IfValue(kHeadKey, from.bytes).Put(kHeadKey, to.bytes));
}

bool Registry::ChangeSettings(const Registered<pb::StoredSettings>& from, const pb::StoredSettings& to) {
  Transaction transaction;
  Require(transaction, kSettingsKey, from.bytes);
  return Commit(transaction.Put(kSettingsKey, to.SerializeAsString()));
}

bool Registry::Install(const Snapshot& seen, const Registered<pb::Head>& head) {
  Transaction transaction;
  Require(transaction, kLeaderKey, seen.leader_token);
  Require(transaction, kHeadKey, seen.head.bytes);
  return Commit(
      transaction.Put(kHeadKey, head.bytes).Put(kSettingsKey, head.value.settings().SerializeAsString()));
}

bool Registry::Commit(const Transaction& transaction) {
  return OrUnavailable([&] { return store_.Commit(transaction); });
}

}  // namespace ripplemap::controller
