#include "roles/chart/keys.h"

#include "plumbing/base/file.h"
#include "plumbing/config/yaml.h"
#include "roles/cluster/setup.h"

namespace ripplemap::chart {
namespace {
namespace fs = std::filesystem;

constexpr const char* kTrustSecret = "ripplemap-trust";
constexpr const char* kAuthorityFile = "authority.pem";
constexpr const char* kConfigFile = "config.yaml";

std::string SecretOf(const fs::path& folder) { return "ripplemap-" + folder.filename().string(); }

std::optional<pb::Config> StoredConfig(Release& release, const std::string& secret) {
  const std::string text = release.ReadSecret(secret)[kConfigFile];
  if (text.empty()) return std::nullopt;
  pb::Config config;
  ParseYaml(text, "the Secret " + secret, config);
  return config;
}

}  // namespace

void StoreFolders(Release& release, const pb::Cluster& cluster) {
  const TemporaryFolder root;
  // The authority is stored first, so that a run that is cut short leaves no key that nothing vouches for.
  std::vector<fs::path> folders = {root.path() / "authority"};
  for (const char* role : {"reader", "operator"})
    folders.push_back(ClientConfigFile(root.path(), role).parent_path());
  for (const pb::Cluster::Node& node : cluster.nodes())
    folders.push_back(NodeConfigFile(root.path(), node.name()).parent_path());

  for (const fs::path& folder : folders) {
    fs::create_directories(folder);
    for (const auto& [name, content] : release.ReadSecret(SecretOf(folder))) {
      if (name != kConfigFile) WriteFile(folder / name, content, kSecretFile);
    }
  }
  WriteCluster(cluster, {}, root.path());
  std::vector<std::pair<std::string, Files>> changes;
  for (const fs::path& folder : folders) {
    Files files;
    for (const fs::path& file : fs::directory_iterator(folder)) files[file.filename()] = ReadFile(file);
    if (files != release.ReadSecret(SecretOf(folder))) changes.emplace_back(SecretOf(folder), files);
  }
  if (!changes.empty()) OutdateServers(release);  // first, since a later run would find no change
  for (const auto& [secret, files] : changes) release.WriteSecret(secret, files);
  if (!changes.empty()) OutdateServers(release);  // and again, for a pod that has started meanwhile
  release.WriteSecret(kTrustSecret,
                      {{kAuthorityFile, release.ReadSecret(SecretOf("reader"))[kAuthorityFile]}});
}

std::optional<std::string> OwnClusterName(const pb::ControllerConfig& controller) {
  if (controller.kubernetes().empty()) return std::nullopt;
  return controller.kubernetes(0).name();
}

std::optional<Layout> ConfiguredLayout(Release& release) {
  const std::string secret = SecretOf("operator");
  const std::optional<pb::Config> config = StoredConfig(release, secret);
  if (!config) return std::nullopt;
  if (config->collectors().empty() || config->controllers().empty())
    throw Error("the Secret {} lists no collectors, or no controllers", secret);
  const pb::Config first =
      StoredConfig(release, SecretOf(config->controllers(0).name())).value_or(pb::Config());
  return Layout{
      {static_cast<size_t>(config->collectors_size()), static_cast<size_t>(config->controllers_size())},
      config->collectors(0).site(),
      OwnClusterName(first.controller())};
}

}  // namespace ripplemap::chart
