// The rules for changing the settings and the catalog. Each function throws Error for a bad request.
#pragma once

#include <cstdint>
#include <string>

#include "engine/catalog/catalog.h"
#include "proto/archive.pb.h"

namespace ripplemap::controller {

// The catalog after `current` that lists `wanted`'s entries. Those in both keep their IDs, by name; those
// only in `current` are retired. It has the next version, or is `current` if nothing changes.
pb::Catalog MergeCatalog(const pb::Catalog& current, const pb::Catalog& wanted);

// Raises the revision, and points `stored` at `catalog`. Returns the blob that must be stored first.
pb::Blob SetCatalog(const pb::Catalog& catalog, pb::StoredSettings& stored);

// Raises the revision, and makes the change.
void ApplyChange(const pb::SettingsChange& change, const Catalog& catalog, pb::Settings& settings);

// The most that the policy lets the service's injectors hold, in millionths of its requests.
uint32_t BudgetOf(const pb::Policy& policy, const std::string& service);

}  // namespace ripplemap::controller
