#include "roles/controller/server/map_cache.h"

#include <algorithm>

#include "questions/source/packing.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kCachedVersions = 4;

}  // namespace

std::shared_ptr<const pb::Map> ServedMap::Parsed() {
  const std::scoped_lock lock(mutex_);
  if (!parsed_) parsed_ = std::make_shared<const pb::Map>(ReadMap(archive_, stored_));
  return parsed_;
}

const std::string& ServedMap::Packed() {
  const std::shared_ptr<const pb::Map> map = Parsed();
  const std::scoped_lock lock(mutex_);
  if (packed_.empty()) packed_ = Pack(map->SerializeAsString());
  return packed_;
}

std::shared_ptr<ServedMap> MapCache::Get(const pb::StoredMap& stored) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(newest_first_, stored.blob(), &ServedMap::blob);
  if (found != newest_first_.end()) {
    newest_first_.splice(newest_first_.begin(), newest_first_, found);
  } else {
    newest_first_.push_front(std::make_shared<ServedMap>(archive_, stored));
    if (newest_first_.size() > kCachedVersions) newest_first_.pop_back();
  }
  return newest_first_.front();
}

}  // namespace ripplemap::controller
