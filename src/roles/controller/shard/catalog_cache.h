#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "engine/catalog/catalog.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {

// Lets one controller's shards share each indexed catalog, for as long as any uses it. Thread-safe.
class CatalogCache {
 public:
  // `archive` must outlive it.
  explicit CatalogCache(Archive& archive) : archive_(archive) {}

  // Throws as Archive::Read does.
  std::shared_ptr<const Catalog> Get(const std::string& blob) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(catalogs_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<const Catalog> catalog = catalogs_[blob].lock();
    if (!catalog) catalogs_[blob] = catalog = std::make_shared<const Catalog>(ReadCatalog(archive_, blob));
    return catalog;
  }

 private:
  Archive& archive_;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const Catalog>> catalogs_;
};

}  // namespace ripplemap::controller
