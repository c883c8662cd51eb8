// What a restore compares the backup's catalog and the cluster's with, to find what operators changed in
// each.
#pragma once

#include <optional>

#include "roles/controller/archive/release.h"
#include "roles/controller/registry/descent.h"

namespace ripplemap::controller {

struct CatalogLine {
  const pb::StoredSettings& settings;
  const pb::Catalog& catalog;  // that they name
};

struct CatalogBase {
  std::optional<pb::Catalog> first;  // as JoinCatalogs takes it
  bool parted = false;               // neither is known to come from the other
  bool guessed = false;              // and it isn't known where they parted
  Descent descent;                   // of the two together
};

// If the base is a guess, it errs towards keeping what restricts, and dropping what declares a call.
// `founding` is as in RecoverSettings.
CatalogBase FindBase(const CatalogLine& saved, const CatalogLine& present, const pb::Catalog& founding,
                     Archive& archive);

}  // namespace ripplemap::controller
