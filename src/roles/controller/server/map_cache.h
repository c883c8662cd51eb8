#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "questions/source/map_assembler.h"
#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// One version in the forms in which it is served. Each is made on first use. The parsed one is many times
// larger, so it lasts only while a caller holds it. Thread-safe.
class ServedMap {
 public:
  ServedMap(Archive& archive, MapAssembler& assembler, pb::StoredMap stored)
      : archive_(archive), assembler_(assembler), stored_(std::move(stored)) {}

  const pb::StoredMap& stored() const { return stored_; }
  // These throw as Archive::Read does.
  std::shared_ptr<const pb::Map> Parsed();
  pb::MapReply ReplyTo(const pb::MapRequest& request);
  pb::ClusterStatus::MapSummary Summary();

 private:
  std::string Packed();
  std::shared_ptr<const pb::Map> ParsedLocked() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Archive& archive_;
  MapAssembler& assembler_;
  const pb::StoredMap stored_;
  absl::Mutex mutex_;
  std::weak_ptr<const pb::Map> parsed_ ABSL_GUARDED_BY(mutex_);
  std::optional<pb::ClusterStatus::MapSummary> summary_ ABSL_GUARDED_BY(mutex_);
  std::string packed_ ABSL_GUARDED_BY(mutex_);
};

// The few versions that were asked for last. Thread-safe.
class MapCache {
 public:
  explicit MapCache(Archive& archive) : archive_(archive) {}
  std::shared_ptr<ServedMap> Get(const pb::StoredMap& stored);
  // Of the head's version, as `coverage` counts it. It reads the version only while its sections may list a
  // client twice, and then throws as Archive::Read does.
  pb::ClusterStatus::MapSummary Summary(const pb::Head& head);

 private:
  Archive& archive_;
  MapAssembler assembler_;
  std::mutex mutex_;
  std::list<std::shared_ptr<ServedMap>> newest_first_;
};

}  // namespace ripplemap::controller
