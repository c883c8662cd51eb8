#include "plumbing/config/config.h"

#include <cstdlib>
#include <set>

#include "plumbing/base/endpoint.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/config/yaml.h"
#include "plumbing/pki/certificate.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;
using Peers = google::protobuf::RepeatedPtrField<pb::Peer>;

constexpr size_t kMaxFileBytes = 4 * kMebibyte;

void ResolvePaths(const fs::path& folder, google::protobuf::Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const auto* field : fields) {
    if (field->is_repeated()) {
      for (int i = 0; field->message_type() != nullptr && i < reflection.FieldSize(message, field); ++i)
        ResolvePaths(folder, *reflection.MutableRepeatedMessage(&message, field, i));
    } else if (field->options().GetExtension(pb::path)) {
      reflection.SetString(&message, field,
                           (folder / reflection.GetString(message, field)).lexically_normal());
    } else if (field->message_type() != nullptr) {
      ResolvePaths(folder, *reflection.MutableMessage(&message, field));
    }
  }
}

void Require(const std::string& field, const std::string& value) {
  if (value.empty()) throw Error("{}: missing", field);
}

void CheckEndpoint(const std::string& field, const std::string& value) {
  Require(field, value);
  if (!Endpoint::Parse(value)) throw Error("{}: expected ADDRESS:PORT, not {:?}", field, value);
}

void CheckTls(const std::string& field, const pb::TlsFiles& files) {
  Require(field + ".authority", files.authority());
  Require(field + ".certificate", files.certificate());
  Require(field + ".key", files.key());
}

void CheckPeers(const std::string& field, const Peers& peers, bool required) {
  if (required && peers.empty()) throw Error("{}: at least one is needed", field);
  std::set<std::string> names;
  for (int i = 0; i < peers.size(); ++i) {
    const std::string entry = fmt::format("{}[{}]", field, i);
    Require(entry + ".name", peers[i].name());
    if (!names.insert(peers[i].name()).second)
      throw Error("{}.name: {} is listed twice", entry, peers[i].name());
    CheckEndpoint(entry + ".address", peers[i].address());
  }
}

void CheckNode(const pb::Config& config) {
  Require("name", config.name());
  Require("site", config.site());
  if (!config.has_agent()) CheckEndpoint("listen", config.listen());
  if (!config.metrics_listen().empty()) CheckEndpoint("metrics_listen", config.metrics_listen());
  if (config.controller().has_joining()) {
    const pb::Joining& joining = config.controller().joining();
    CheckEndpoint("controller.joining.listen", joining.listen());
    Require("controller.joining.authority_key", joining.authority_key());
    Require("controller.joining.etcd_authority_key", joining.etcd_authority_key());
  }
  if (!config.has_etcd()) return;
  CheckEndpoint("etcd.raft_listen", config.etcd().raft_listen());
  CheckEndpoint("etcd.supervisor_listen", config.etcd().supervisor_listen());
  for (int i = 0; i < config.etcd_members_size(); ++i) {
    CheckEndpoint(fmt::format("etcd_members[{}].raft_address", i), config.etcd_members(i).raft_address());
    CheckEndpoint(fmt::format("etcd_members[{}].supervisor_address", i),
                  config.etcd_members(i).supervisor_address());
  }
}

void Check(const pb::Config& config) {
  if (config.role_case() == pb::Config::ROLE_NOT_SET) {
    throw Error("no role: add one section of agent, collector, detector, controller, etcd or client");
  }
  if (!std::set<std::string>{"", "debug", "info", "warning", "error"}.contains(config.log_level())) {
    throw Error("log_level: expected debug, info, warning or error, not {:?}", config.log_level());
  }
  const bool needs_etcd = config.has_etcd() || config.has_controller();
  if (!config.has_client()) CheckNode(config);
  if (!config.has_etcd()) CheckTls("tls", config.tls());
  if (needs_etcd) CheckTls("etcd_tls", config.etcd_tls());
  CheckPeers("collectors", config.collectors(), config.has_agent() || config.has_collector());
  CheckPeers("detectors", config.detectors(), false);
  CheckPeers("controllers", config.controllers(), config.has_client() || config.has_controller());
  CheckPeers("etcd_members", config.etcd_members(), needs_etcd);
}

fs::path FindClientConfig() {
  if (const char* chosen = std::getenv("RIPPLEMAP_CONFIG"); chosen != nullptr && *chosen != 0) return chosen;
  std::vector<std::string> places = {fs::path(kDefaultClusterFolder) / "clients/operator/config.yaml"};
  if (const char* home = std::getenv("HOME"))
    places.push_back(fs::path(home) / ".config/ripplemap/config.yaml");
  places.emplace_back("/etc/ripplemap/client/config.yaml");
  for (const std::string& place : places) {
    if (fs::exists(place)) return place;
  }
  throw Error("no cluster to ask: pass --config, set RIPPLEMAP_CONFIG, or put a client config at one of {}",
              fmt::join(places, ", "));
}

}  // namespace

pb::Config LoadConfig(const fs::path& file) {
  pb::Config config;
  ParseYaml(ReadFile(file, kMaxFileBytes), file, config);
  try {
    Check(config);
  } catch (const Error& error) {
    throw Error("{}: {}", file.native(), error.what());
  }
  if (config.data_dir().empty()) {
    const char* from_systemd = std::getenv("STATE_DIRECTORY");
    config.set_data_dir(from_systemd != nullptr ? from_systemd : "data");
  }
  ResolvePaths(fs::weakly_canonical(fs::absolute(file)).parent_path(), config);
  return config;
}

pb::Config LoadClientConfig(const std::string& file) {
  const fs::path found = file.empty() ? FindClientConfig() : fs::path(file);
  pb::Config config = LoadConfig(found);
  if (!config.has_client()) throw Error("{}: client: missing, so this is a node's config", found.native());
  return config;
}

std::string ClusterId(const pb::Config& config, const Credentials& credentials) {
  return config.cluster_id().empty() ? ClusterIdFrom(credentials.authority) : config.cluster_id();
}

Credentials LoadCredentials(const pb::TlsFiles& files) {
  Credentials credentials{.authority = ReadFile(files.authority(), kMaxFileBytes),
                          .certificate = ReadFile(files.certificate(), kMaxFileBytes),
                          .key = ReadFile(files.key(), kMaxFileBytes)};
  CheckCredentials(credentials, files);
  return credentials;
}

void CheckCredentials(const Credentials& credentials, const pb::TlsFiles& files) try {
  CheckCredentials(credentials);
} catch (const Error& error) {
  throw Error("{} (with {} and {}): {}", files.certificate(), files.key(), files.authority(), error.what());
}

}  // namespace ripplemap
