// Which keys in a cluster's folder belong to no node any more.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "plumbing/pki/revocations.h"

namespace ripplemap {

// What the names of a node's keys and certificates begin with.
inline constexpr const char* kKeyPrefixes[] = {"", "etcd-", "page-"};

// Where a certificate waits between DiscardKeys and its replacement.
std::filesystem::path Discarded(const std::filesystem::path& certificate);
// The holder of the certificate in that file, or of the one discarded from it. Its `since` is 0 if there is
// none.
Holder HolderAt(const std::filesystem::path& certificate);

// Adds the keys of every node in the cluster's folder but those `staying`, and of the nodes that were set
// aside in removed/, to the lasting list in authority/. Returns the whole list.
RevocationList EndKeys(const std::filesystem::path& cluster, const std::set<std::string>& staying);

}  // namespace ripplemap
