// Putting versions together from their stored files, in a controller or in a client.
#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "questions/source/map_layers.h"

namespace ripplemap {

// The versions that it returns share the sections that they have in common, and their catalog. So while a
// caller holds one, the next costs little more than what has changed. Thread-safe.
class MapAssembler {
 public:
  // `stored` must be in parts. Its rates take the place of the sections' own. Throws Error if a file is
  // damaged, and what `read` throws.
  std::shared_ptr<const pb::Map> Assemble(const pb::StoredMap& stored, const FileReader& read);

 private:
  struct Layer;
  struct Section;
  struct Version;
  template <typename Key, typename Value>
  using WhileInUse = absl::flat_hash_map<Key, std::weak_ptr<const Value>>;

  void ReadLayers(const pb::StoredMap& stored, const FileReader& read, Version& version)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ParseSections(const pb::StoredMap& stored, Version& version) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::shared_ptr<const pb::Catalog> ReadCatalog(const pb::StoredMap& stored, const FileReader& read)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  absl::Mutex mutex_;
  WhileInUse<std::string, Layer> layers_ ABSL_GUARDED_BY(mutex_);
  // By the hashes of a section and of its rates.
  WhileInUse<std::pair<uint64_t, uint64_t>, Section> sections_ ABSL_GUARDED_BY(mutex_);
  WhileInUse<std::string, pb::Catalog> catalogs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap
