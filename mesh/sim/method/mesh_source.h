#pragma once

#include <map>
#include <memory>

#include "engine/catalog/lease_book.h"
#include "mesh/model/mesh.h"

namespace ripplemesh {

// All that a cluster would be told of a mesh as time passes. If any instance moves, every service is a
// workload whose pods have leases. Otherwise the catalog lists them.
class MeshSource {
 public:
  explicit MeshSource(const Mesh& mesh);

  // With what has happened up to `now`, which must not fall.
  std::shared_ptr<const ripplemap::Catalog> At(ripplemap::Micros now);
  ripplemap::pb::Catalog Published() const { return PublishedCatalog(book_); }

 private:
  ripplemap::LeaseBook book_;
  std::multimap<ripplemap::Micros, ripplemap::pb::WorkloadInstance> to_come_;
};

}  // namespace ripplemesh
