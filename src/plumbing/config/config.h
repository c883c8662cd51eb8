#pragma once

#include <filesystem>
#include <string>

#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"

namespace ripplemap {

// Reads a config file, makes its paths absolute, and checks the fields that all roles share.
// Throws Error, naming the file, the field and the cause.
pb::Config LoadConfig(const std::filesystem::path& file);

// Loads the client config in `file`, or if that is empty the one in $RIPPLEMAP_CONFIG, or else the first
// that exists of ./ripplemap-cluster/clients/operator/config.yaml (which `ripplemap up` writes),
// ~/.config/ripplemap/config.yaml and /etc/ripplemap/client/config.yaml.
pb::Config LoadClientConfig(const std::string& file);

// Where `init` and `up` write unless told otherwise.
inline constexpr const char* kDefaultClusterFolder = "ripplemap-cluster";

// Throws Error unless the three files fit together and the certificate is valid now.
Credentials LoadCredentials(const pb::TlsFiles& files);
// The same check, of credentials that came from those files.
void CheckCredentials(const Credentials& credentials, const pb::TlsFiles& files);

std::string ClusterId(const pb::Config& config, const Credentials& credentials);

}  // namespace ripplemap
