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
  // Those of `others` that would add to this.
  RevocationList Lacking(const RevocationList& others) const;
  // The highest `through_us` of all, or 0.
  Micros Latest() const;
  // It rises with each change.
  uint64_t version() const;

  // A process that has just started may lack some. AwaitNews then waits for NoteCurrent, but not beyond
  // `patience` from now.
  void ExpectNews(Micros patience);
  void NoteCurrent();
  void AwaitNews() const;

 private:
  mutable absl::Mutex mutex_;
  absl::flat_hash_map<std::pair<std::string, std::string>, Micros> through_ ABSL_GUARDED_BY(mutex_);
  Micros latest_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t version_ ABSL_GUARDED_BY(mutex_) = 0;
  bool current_ ABSL_GUARDED_BY(mutex_) = true;
  Micros news_due_ ABSL_GUARDED_BY(mutex_) = 0;  // by the steady clock
};

// Those that this process has heard of. Every server and channel of plumbing/rpc goes by them.
Revocations& KnownRevocations();

}  // namespace ripplemap
