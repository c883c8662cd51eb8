// Which of two copies of the settings counts.
#pragma once

#include <vector>

#include "proto/archive.pb.h"

namespace ripplemap::controller {

// The settings list this many commands. One that more than this many others overtake is refused.
inline constexpr int kCommandsKept = 500;

// By term, then by revision. Each term begins from the latest settings that enough replicas have, and they
// then refuse earlier terms, so the latest have every confirmed change.
bool IsLater(const pb::StoredSettings& a, const pb::StoredSettings& b);

// Whether `a` has every change that `b` has. Later settings can lack one only if it was never confirmed, or
// if all its copies were out of reach or lost when their term began.
bool Includes(const pb::StoredSettings& a, const pb::StoredSettings& b);

// All that IsLater and Includes need of `b`.
pb::StoredSettings OutlineOf(const pb::StoredSettings& b);

const pb::StoredSettings& NewestSettings(const pb::ReplicaRecord& record);

bool HasTaken(const pb::StoredSettings& stored, const pb::PauseFlag& pause);

using PauseFlags = google::protobuf::RepeatedPtrField<pb::PauseFlag>;

// Adds a replica's flags to `pauses`, but for those that `later` took in too long ago to list them. The
// settings that the replica keeps `beside` them tell which those are.
void GatherPauses(const PauseFlags& flags, const pb::StoredSettings& beside, const pb::StoredSettings& later,
                  std::vector<pb::PauseFlag>& pauses);

// The pause for settings that turn up with a change that those in force lack.
pb::PauseFlag PauseForStray(const pb::StoredSettings& stray);
// The pause for a cluster that founded itself with these settings, and turns out not to have been new.
pb::PauseFlag PauseForLostCluster(const pb::StoredSettings& founded);

}  // namespace ripplemap::controller
