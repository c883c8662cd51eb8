// How a term begins, by a takeover or by a restore. The replicas decide what it begins from, and etcd is then
// told. So it is safe whatever etcd has forgotten, and even if another etcd still serves an earlier leader.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/leader/testimony.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Higher than `term`, and than any that a cluster which has since lost all its disks can have used.
uint64_t NextTerm(uint64_t term, Micros now);

// The newest of all that etcd, the replicas and the collectors have.
struct Estate {
  Snapshot etcd;
  Records records;
  pb::Head head;
  pb::StoredSettings settings;
  std::vector<pb::StoredSettings>
      strays;  // they may have been confirmed, and `settings` lack a change of theirs
  std::vector<pb::PauseFlag> pauses;
  uint64_t term = 0;
};

// `known` must have been read first.
Estate Appraise(Snapshot etcd, Records records, const Precedent& known);

// Why its head may not be the newest that there was, and what the operator can do. Empty if it is.
std::string WhyNotNewest(const Estate& estate, const Precedent& known, const Archive& archive);

// Whether a replica that is out of reach may have the last copy of a confirmed pause or change.
bool MayLackASetting(const Estate& estate, const Archive& archive);

// Throws Unavailable if etcd holds less than `known`, which must have been read first.
void CheckNotBehind(const Snapshot& snapshot, const Precedent& known);

struct Fence {
  Estate estate;               // to which no earlier term can add
  Micros last_renewed_at = 0;  // by the steady clock: no earlier leader's plans date from later than this
};

// Has the replicas end all terms before `term`. Throws Unavailable if too few do.
Fence EndEarlierTerms(uint64_t term, Snapshot etcd, const Precedent& known, Archive& archive,
                      const Clock& clock);

// Waits until the collectors have synced a version's number. Throws Unavailable if they don't.
using Reserve = std::function<void(uint32_t version)>;

// Makes a head and its blobs safe, so that it may be put in force. `in_force` is the version that it follows.
void Propose(const pb::Head& head, std::vector<pb::Blob> blobs, uint32_t in_force, Archive& archive,
             const Reserve& reserve);

// Puts a term's first head in force, if `holds` for what etcd has. Throws Unavailable otherwise.
void Install(const Registered<pb::Head>& head, Registry& registry,
             const std::function<bool(const Snapshot&)>& holds);

}  // namespace ripplemap::controller
