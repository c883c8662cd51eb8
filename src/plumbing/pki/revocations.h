#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <string>
#include <utility>

#include "plumbing/pki/identity.h"
#include "proto/revocation.pb.h"

namespace ripplemap {

using RevocationList = google::protobuf::RepeatedPtrField<pb::Revocation>;

// Of that key, and of the earlier ones with its name.
pb::Revocation RevocationOf(const Holder& holder);

// Leaves `list` sorted, with one entry for each name in either list, which has the later time.
void JoinRevocations(const RevocationList& others, RevocationList& list);

// An indexed list that only grows. Thread-safe.
class Revocations {
 public:
  void Add(const RevocationList& list);
  // The time up to which the name's keys are revoked, or 0.
  Micros Through(std::string_view role, const std::string& name) const;
  bool Covers(const Holder& holder) const;
  // Sorted.
  RevocationList List() const;

 private:
  mutable absl::Mutex mutex_;
  absl::flat_hash_map<std::pair<std::string, std::string>, Micros> through_ ABSL_GUARDED_BY(mutex_);
};

// Those that this process has heard of. Every server and channel of plumbing/rpc goes by them.
Revocations& KnownRevocations();

}  // namespace ripplemap
