#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "plumbing/metrics/metrics.h"
#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"

namespace ripplemap {

class CheckIns;
class Keyring;

// What every role is given. A role is a function that serves until `stop` is requested and then returns,
// or throws Error if it can't go on.
struct Node {
  const pb::Config& config;
  const Credentials& credentials;  // from `tls`; an etcd member's are from `etcd_tls`
  const Keyring& keyring;
  CheckIns& check_ins;
  Metrics& metrics;
  std::stop_token stop;

  // The node is unhealthy until the role calls this, once it has set whatever problems it begins with.
  void Started() const;
};

// Loads the config and the credentials, creates and locks the data folder, sets up the log, the metrics
// server and the stop signal, and runs the role. Throws Error if the node's certificate is or becomes
// revoked.
void RunNode(const std::filesystem::path& config_file, const std::function<void(const Node&)>& role);

}  // namespace ripplemap
