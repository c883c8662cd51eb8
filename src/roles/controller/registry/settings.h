// The rules for changing the settings and the catalog. Each function throws Error for a bad request.
#pragma once

#include <cstdint>
#include <string>

#include "engine/catalog/catalog.h"
#include "proto/archive.pb.h"

namespace ripplemap::controller {

// The catalog after `current` that lists `wanted`'s entries. Those in both keep their IDs, by name; those
// only in `current` are retired, and lose their labels. It has the next version, or is `current` if nothing
// changes. What a source gave stays, unless `wanted` takes its name or its address.
pb::Catalog MergeCatalog(const pb::Catalog& current, const pb::Catalog& wanted);

// `changed`, numbered as the version after `current`.
pb::Catalog NextVersion(const pb::Catalog& current, pb::Catalog changed);

// Throws Error if it has more budgets than etcd can take.
void RequireRoom(const pb::Policy& policy);

// Raises the revision, and points `stored` at a catalog's blob.
void PointAtCatalog(const std::string& blob, uint32_t version, pb::StoredSettings& stored);
// The same for a new blob, which it returns, and which must be stored first.
pb::Blob SetCatalog(const pb::Catalog& catalog, pb::StoredSettings& stored);

// Raises the revision, and makes the change.
void ApplyChange(const pb::SettingsChange& change, const Catalog& catalog, pb::Settings& settings);
// Throws Error unless it names two services.
void AskForTest(const pb::AskedTest& test, const Catalog& catalog, Micros now, pb::Policy& policy);

// The most that the policy lets the service's injectors hold, in millionths of its requests.
uint32_t BudgetOf(const pb::Policy& policy, const std::string& service);

// For operators, about settings that are paused.
std::string ReasonForPause(const pb::StoredSettings& stored);

// Takes the pause and the lower budgets of `other`.
void TightenPolicy(const pb::Policy& other, pb::Policy& policy);

}  // namespace ripplemap::controller
