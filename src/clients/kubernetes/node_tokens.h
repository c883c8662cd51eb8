// Tells which node an agent runs on, from the token of its service account.
#pragma once

#include <string>
#include <vector>

#include "plumbing/base/error.h"
#include "proto/config.pb.h"

namespace ripplemap::kubernetes {

struct TokenHolder {
  std::string name;  // on the map
  std::string site;
};

class TokenRefused : public Error {
 public:
  using Error::Error;
};

// Has the cluster that runs the token's pod review it, and shows it to no other. Throws TokenRefused unless
// it was made for Ripplemap, for the agents' account and for a pod on a node. Throws another Error if a
// cluster that may know it doesn't answer. Any thread may call it.
TokenHolder ReviewNodeToken(const std::vector<pb::KubernetesCluster>& clusters, const std::string& token);

}  // namespace ripplemap::kubernetes
