#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// A small dense number for a service, which lasts as long as the analyzer.
using Slot = uint32_t;

// Numbers the services that one host has served or called, in order of first sight.
class Slots {
 public:
  Slot Of(ServiceId service) {
    const auto [entry, added] = slots_.try_emplace(service, static_cast<Slot>(services_.size()));
    if (added) services_.push_back(service);
    return entry->second;
  }
  ServiceId service(Slot slot) const { return services_[slot]; }
  size_t size() const { return services_.size(); }

 private:
  absl::flat_hash_map<ServiceId, Slot> slots_;
  std::vector<ServiceId> services_;
};

}  // namespace ripplemap
