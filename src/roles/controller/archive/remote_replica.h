#pragma once

#include <vector>

#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"
#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// The replicas of all the config's controllers.
std::vector<ArchiveMember> DialReplicas(const pb::Config& config, const Credentials& credentials);

}  // namespace ripplemap::controller
