#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"
#include "questions/source/control.h"

namespace ripplemap {

struct ClientOptions {
  // How long to keep trying while no controller can answer. With 0, each is tried once.
  Micros patience = 0;
  // Keeps the highest version seen from one process to the next. Empty to keep it only in memory.
  std::filesystem::path highest_version_file;
};

class ClusterClient : public Control {
 public:
  // Has a controller answer one of the API's questions about a version, and returns the body.
  virtual std::string Ask(const std::string& name,
                          const std::multimap<std::string, std::string>& arguments) = 0;
};

// A client of the config's controllers, which moves on from any that fails or offers a version older than
// one it has seen. It connects on first use.
std::unique_ptr<ClusterClient> ConnectToControllers(const pb::Config& config, const Credentials& credentials,
                                                    const ClientOptions& options = {});

// The same for a command, from its --config option (see LoadClientConfig). It waits out a short outage, and
// keeps the highest version under $XDG_STATE_HOME/ripplemap. With `follows_files`, each new connection takes
// the certificates that the config's files have by then.
std::unique_ptr<ClusterClient> ConnectToCluster(const std::string& config_file, bool follows_files = false);

// By this user's commands, or 0.
uint32_t HighestVersionSeen(const pb::Config& config, const Credentials& credentials);

}  // namespace ripplemap
