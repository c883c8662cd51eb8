// The servers' folders, kept in the namespace's Secrets from an uninstall until the next install. Servers are
// numbered from 1. Failures throw Error.
#pragma once

#include <filesystem>

#include "roles/chart/release.h"

namespace ripplemap::chart {

// Stores the folder of a server that has stopped, unless that takes over `largest` bytes.
void Pack(Release& release, size_t server, const std::filesystem::path& folder, size_t largest);
// Replaces the folder's content, durably. It leaves the folder alone if the pack is damaged.
void Unpack(Release& release, size_t server, const std::filesystem::path& folder);

// From now on the packs of so many servers count, and whatever the nodes have doesn't.
void CommitPacks(Release& release, size_t servers);
// 0 unless they are committed.
size_t CountPacks(Release& release);
// Whether or not they are committed.
void DeletePacks(Release& release, size_t servers);

}  // namespace ripplemap::chart
