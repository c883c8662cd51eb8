// The servers' folders, as an uninstall of 0.4.0 left them in the namespace's Secrets. Servers are numbered
// from 1. Failures throw Error.
#pragma once

#include <filesystem>

#include "roles/chart/release.h"

namespace ripplemap::chart {

// Gives the folder the files of the pack that it lacks, durably. It changes and deletes none that are there.
// It refuses a damaged pack, a folder with other data than the pack's, and an empty pack for an empty folder.
void Unpack(Release& release, size_t server, const std::filesystem::path& folder);

// 0 unless all servers were packed.
size_t CountPacks(Release& release);
void DeletePacks(Release& release);
// The command with which an operator gives them up.
std::string GivingUpPacks(const Release& release);

}  // namespace ripplemap::chart
