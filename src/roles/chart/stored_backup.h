// One backup, kept in the namespace's Secrets from an uninstall until the next install.
#pragma once

#include <filesystem>

#include "roles/chart/release.h"

namespace ripplemap::chart {

// Whether a whole one is there.
bool HasStoredBackup(Release& release);
// Throws Error if it is too large to burden Kubernetes's etcd with. There must be none yet.
void StoreBackup(Release& release, const std::filesystem::path& folder);
void FetchBackup(Release& release, const std::filesystem::path& folder);
void DeleteStoredBackup(Release& release);

}  // namespace ripplemap::chart
