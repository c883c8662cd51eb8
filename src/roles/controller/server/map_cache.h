#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// One version in the forms in which it is served. Each is made on first use. Thread-safe.
class ServedMap {
 public:
  ServedMap(Archive& archive, pb::StoredMap stored) : archive_(archive), stored_(std::move(stored)) {}

  const std::string& blob() const { return stored_.blob(); }
  // Both throw as Archive::Read does.
  std::shared_ptr<const pb::Map> Parsed();
  const std::string& Packed();

 private:
  Archive& archive_;
  const pb::StoredMap stored_;
  std::mutex mutex_;
  std::shared_ptr<const pb::Map> parsed_;
  std::string packed_;
};

// The few versions that were asked for last. Thread-safe.
class MapCache {
 public:
  explicit MapCache(Archive& archive) : archive_(archive) {}
  std::shared_ptr<ServedMap> Get(const pb::StoredMap& stored);

 private:
  Archive& archive_;
  std::mutex mutex_;
  std::list<std::shared_ptr<ServedMap>> newest_first_;
};

}  // namespace ripplemap::controller
