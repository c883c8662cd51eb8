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
  for (const fs::path& folder : folders) {
    Files files;
    for (const fs::path& file : fs::directory_iterator(folder)) files[file.filename()] = ReadFile(file);
    release.WriteSecret(SecretOf(folder), files);
  }
  release.WriteSecret(kTrustSecret,
                      {{kAuthorityFile, release.ReadSecret(SecretOf("reader"))[kAuthorityFile]}});
}

std::optional<Layout> ConfiguredLayout(Release& release) {
  const std::string secret = SecretOf("operator");
  const std::string text = release.ReadSecret(secret)[kConfigFile];
  if (text.empty()) return std::nullopt;
  pb::Config config;
  ParseYaml(text, "the Secret " + secret, config);
  if (config.collectors().empty()) throw Error("the Secret {} lists no collectors", secret);
  return Layout{
      {static_cast<size_t>(config.collectors_size()), static_cast<size_t>(config.controllers_size())},
      config.collectors(0).site()};
}

}  // namespace ripplemap::chart
