#pragma once

#include <string>
#include <vector>

#include "proto/archive.pb.h"
#include "roles/controller/sources/lease_desk.h"

namespace ripplemap::controller {

// Stores the leases with each version of the map, as a whole copy and a few layers of changes. A layer takes
// in those before it that are not much larger, so each lease is written only a few times. Not thread-safe.
class LeaseLayers {
 public:
  // Adds a blob if the leases have changed, and returns StoredMap.leases.
  std::vector<std::string> Store(const LeaseDesk& desk, std::vector<pb::Blob>& blobs);

 private:
  struct Layer {
    std::string blob;
    uint64_t serial = 0;  // that it brings the leases up to
    size_t bytes = 0;
  };
  std::vector<Layer> layers_;
};

}  // namespace ripplemap::controller
