#pragma once

#include <optional>
#include <string>

#include "proto/archive.pb.h"
#include "roles/controller/registry/key_store.h"

namespace ripplemap::controller {

// A message with the exact bytes that etcd holds for it, which are empty if it holds none. Transactions
// compare these bytes, because revisions start again when etcd is restored.
template <typename Message>
struct Registered {
  Message value;
  std::string bytes;

  static Registered Of(const Message& value) { return {value, value.SerializeAsString()}; }
  bool exists() const { return !bytes.empty(); }
};

// One controller's claim to lead. No two claims have the same token.
struct Claim {
  std::string token;
};

// The name of the controller that made a claim.
inline std::string HolderOf(const std::string& token) { return token.substr(0, token.rfind(' ')); }

// All that the controllers keep in etcd, at one instant. The replicas have every confirmed part of it.
struct Snapshot {
  std::string leader_token;
  Registered<pb::Head> head;
  Registered<pb::StoredSettings> settings;
  std::string renewal;  // the leader's last, as etcd holds it
  std::string offer;    // the last that a follower has made, likewise

  // The leading controller's name, or "".
  std::string leader() const { return HolderOf(leader_token); }
  // When the leader asked for that renewal, by its own steady clock. 0 before the first.
  Micros renewed_at() const;
  // Likewise for the renewal after which a follower last offered to replace this leader, if any has.
  std::optional<Micros> offered_at() const;
};

// The controllers' keys in etcd. Thread-safe. Each method throws Unavailable if etcd doesn't answer; a
// change may then still take effect. Those that return bool say whether their condition held.
class Registry {
 public:
  explicit Registry(KeyStore& store) : store_(store) {}

  // What was in force at some moment during the call.
  Snapshot Read();
  // Cheaper, but it may be out of date, so no promise may rest on it.
  Snapshot Peek();

  // Succeeds if the leader and its last renewal are still as in `seen`. A claim ends in no other way, and
  // LeaseWatch says when it may.
  std::optional<Claim> Campaign(const std::string& name, const Snapshot& seen = {});
  // A Read that also renews the claim, if the answer shows that it still leads. `asked_at` is by the steady
  // clock.
  Snapshot Renew(const Claim& claim, Micros asked_at);
  // Tells the leader of `seen` that this controller would be much quicker. No promise rests on it.
  void Offer(const Snapshot& seen);

  // If `claim` still leads and the head is still `from`.
  bool MoveHead(const Claim& claim, const Registered<pb::Head>& from, const Registered<pb::Head>& to);
  // If the settings are still `from`.
  bool ChangeSettings(const Registered<pb::StoredSettings>& from, const pb::StoredSettings& to);
  // If the leader and the head are still as in `seen`: puts the head and its settings in force. Any change
  // of the settings that this overwrites was made after its term had ended, so it can't be confirmed.
  bool Install(const Snapshot& seen, const Registered<pb::Head>& head);

 private:
  bool Commit(const Transaction& transaction);

  KeyStore& store_;
};

}  // namespace ripplemap::controller
