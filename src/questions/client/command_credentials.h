#pragma once

#include <filesystem>
#include <string_view>

#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"

namespace ripplemap {

// Where this user's commands keep one kind of note on the cluster. Empty if the user has no home.
std::filesystem::path StateFile(const pb::Config& config, const Credentials& credentials,
                                std::string_view kind);

// A command's credentials, which are renewed if they are due. The process then knows the revocations that
// most controllers know, and those that this user's earlier commands have heard of.
Credentials CommandCredentials(const pb::Config& config);

}  // namespace ripplemap
