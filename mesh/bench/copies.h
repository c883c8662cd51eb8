#pragma once

#include <cstdint>

#include "proto/analysis.pb.h"
#include "proto/catalog.pb.h"

namespace ripplemesh::bench {

// One connected estate, made of several copies of a mesh. Each copy's IDs follow those of the one before.
// Calls to every fourth service go to that service in the next copy, so each service has as many callers and
// callees as in the original.
class Copies {
 public:
  Copies(ripplemap::pb::Catalog original, uint32_t count) : original_(std::move(original)), count_(count) {}

  uint32_t count() const { return count_; }
  ripplemap::pb::Catalog Catalog() const;
  // A report about a host of the original, as the same host of that copy would make it.
  ripplemap::pb::HostReport ReportIn(uint32_t copy, ripplemap::pb::HostReport report) const;

 private:
  ripplemap::pb::Catalog original_;
  uint32_t count_;
};

}  // namespace ripplemesh::bench
