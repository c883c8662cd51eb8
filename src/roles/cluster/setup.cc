#include "roles/cluster/setup.h"

#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/config/yaml.h"
#include "plumbing/pki/authority.h"
#include "plumbing/pki/token.h"
#include "roles/cluster/layout.h"
#include "roles/etcd/member/command.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr const char* kConfigName = "config.yaml";
constexpr const char* kCatalogName = "catalog.json";

Authority OpenAuthority(const fs::path& folder, const std::string& name) {
  const fs::path certificate = folder / (name + ".pem");
  const fs::path key = folder / (name + ".key");
  if (!fs::exists(certificate)) {
    const Authority fresh(name);
    WriteFileDurably(key, fresh.key(), kSecretFile);
    WriteFileDurably(certificate, fresh.certificate());
  }
  return {ReadFile(certificate), ReadFile(key)};
}

std::string OpenToken(const fs::path& file) {
  if (!fs::exists(file)) WriteFileDurably(file, NewToken() + "\n", kSecretFile);
  return ReadFile(file);
}

void CreatePrivateFolder(const fs::path& folder) {
  if (fs::create_directories(folder)) fs::permissions(folder, fs::perms::owner_all);
}

class ClusterWriter {
 public:
  ClusterWriter(const pb::Cluster& cluster, std::string catalog, const fs::path& folder)
      : cluster_(cluster),
        catalog_(std::move(catalog)),
        folder_(folder),
        secrets_(folder / "authority"),
        authority_(OpenAuthority(secrets_, "ripplemap")),
        etcd_authority_(OpenAuthority(secrets_, "ripplemap-etcd")) {}

  void WriteNode(const pb::Cluster::Node& node) {
    pb::Config config = Begin(NodeConfigFile(folder_, node.name()), NewNodeConfig(cluster_, node));
    config.set_site(node.site());
    const Identity identity{*ParseRole(node.role()), node.name()};
    if (config.has_etcd()) {
      *config.mutable_etcd_tls() =
          Issue(etcd_authority_, "etcd-", identity, {node.address(), kEtcdMemberHost});
    } else {
      *config.mutable_tls() = Issue(authority_, "", identity, {node.address()});
    }
    if (config.has_controller()) {
      *config.mutable_etcd_tls() = Issue(etcd_authority_, "etcd-", identity, {});
      pb::ControllerConfig& controller = *config.mutable_controller();
      *controller.mutable_page_tls() =
          Issue(authority_, "page-", identity, {node.address()}, kPageCertificateDays);
      controller.set_catalog(Put(kCatalogName, catalog_));
      controller.set_reader_token(PutToken(Role::kReader));
      controller.set_operator_token(PutToken(Role::kOperator));
    }
    Finish(config);
  }

  void WriteAgent(const pb::Catalog::Host& host) {
    pb::Config config = Begin(AgentConfigFile(folder_, host.name()), NewAgentConfig(cluster_, host.name()));
    config.set_site(host.site());
    *config.mutable_tls() = Issue(authority_, "", {Role::kAgent, host.name()}, {});
    Finish(config);
  }

  void WriteClient(Role role) {
    const std::string name(RoleName(role));
    pb::Config config = Begin(ClientConfigFile(folder_, name), {});
    config.set_name(name);
    config.mutable_client()->set_token(PutToken(role));
    *config.mutable_tls() = Issue(authority_, "", {role, name}, {});
    Finish(config);
  }

  const std::vector<fs::path>& changed() const { return changed_; }

 private:
  // Moves on to the file's folder. Returns the file's config if it exists, or else `fresh`.
  pb::Config Begin(const fs::path& file, pb::Config fresh) {
    current_ = file.parent_path();
    CreatePrivateFolder(current_);
    existing_.Clear();
    if (!fs::exists(file)) return fresh;
    ParseYaml(ReadFile(file), file, existing_);
    return existing_;
  }

  void Finish(pb::Config& config) {
    SetPeers(cluster_, config);
    const std::string text = ToYaml(config);
    if (text != ToYaml(existing_)) Put(kConfigName, text);  // rewriting would drop the file's comments
  }

  // Writes a file in the current folder, and returns its name.
  std::string Put(const std::string& name, const std::string& content, mode_t mode = kPublicFile) {
    const fs::path file = current_ / name;
    if (fs::exists(file) && ReadFile(file) == content) return name;
    WriteFile(file, content, mode);
    if (changed_.empty() || changed_.back() != current_) changed_.push_back(current_);
    return name;
  }

  std::string PutToken(Role role) {
    const std::string name = fmt::format("{}.token", RoleName(role));
    return Put(name, OpenToken(secrets_ / name), kSecretFile);
  }

  pb::TlsFiles Issue(const Authority& authority, const std::string& prefix, const Identity& identity,
                     const std::vector<std::string>& hosts, int days = kCertificateDays) {
    pb::TlsFiles files;
    files.set_authority(prefix + "authority.pem");
    files.set_certificate(prefix + "certificate.pem");
    files.set_key(prefix + "key.pem");
    const fs::path trusted = current_ / files.authority();
    if (!fs::exists(current_ / files.certificate()) || !fs::exists(trusted) ||
        ReadFile(trusted) != authority.certificate() ||
        ExpiryOf(ReadFile(current_ / files.certificate())) - SystemClock().Now() <= kRenewalNotice) {
      const Credentials credentials = authority.Issue(identity, hosts, days);
      Put(files.key(), credentials.key, kSecretFile);
      Put(files.certificate(), credentials.certificate);
      Put(files.authority(), credentials.authority);
    }
    return files;
  }

  const pb::Cluster& cluster_;
  const std::string catalog_;
  const fs::path folder_;
  const fs::path secrets_;
  const Authority authority_;
  const Authority etcd_authority_;
  fs::path current_;
  pb::Config existing_;
  std::vector<fs::path> changed_;
};

// Where the config's lists say that its own node is.
std::string OwnAddress(const pb::Config& config) {
  const auto& peers = config.has_etcd()        ? config.etcd_members()
                      : config.has_collector() ? config.collectors()
                      : config.has_detector()  ? config.detectors()
                                               : config.controllers();
  const auto own = std::ranges::find(peers, config.name(), &pb::Peer::name);
  return own == peers.end() ? "" : own->address();
}

// A node's config and certificate hold its address, and neither is made twice.
void RefuseMovedNodes(const pb::Cluster& cluster, const fs::path& folder) {
  for (const pb::Cluster::Node& node : cluster.nodes()) {
    const fs::path file = NodeConfigFile(folder, node.name());
    if (!fs::exists(file)) continue;
    pb::Config before;
    ParseYaml(ReadFile(file), file, before);
    pb::Config after = before;
    SetPeers(cluster, after);
    if (OwnAddress(before) != OwnAddress(after)) {
      throw Error("{} was at {}: to move it or change its role, first delete {}", node.name(),
                  OwnAddress(before), file.parent_path().native());
    }
  }
}

}  // namespace

std::vector<fs::path> WriteCluster(pb::Cluster cluster, const pb::Catalog& catalog, const fs::path& folder) {
  CompleteCluster(cluster, catalog);
  for (const pb::Catalog::Host& host : catalog.hosts()) AgentConfigFile(folder, host.name());
  RefuseMovedNodes(cluster, folder);

  CreatePrivateFolder(folder / "authority");
  const std::string catalog_text = FormatCatalog(catalog, CatalogFormat::kJson);
  ClusterWriter writer(cluster, catalog_text, folder);
  for (const pb::Cluster::Node& node : cluster.nodes()) writer.WriteNode(node);
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (!host.retired()) writer.WriteAgent(host);
  }
  writer.WriteClient(Role::kReader);
  writer.WriteClient(Role::kOperator);
  WriteFileDurably(CatalogCopy(folder), catalog_text);
  WriteFileDurably(ClusterFile(folder), ToYaml(cluster));
  return writer.changed();
}

pb::Cluster LoadCluster(const fs::path& file) {
  pb::Cluster cluster;
  ParseYaml(ReadFile(file, kMebibyte), file, cluster);
  return cluster;
}

fs::path ClusterFile(const fs::path& folder) { return folder / "cluster.yaml"; }
fs::path CatalogCopy(const fs::path& folder) { return folder / kCatalogName; }

fs::path NodeConfigFile(const fs::path& folder, const std::string& name) {
  return folder / "nodes" / name / kConfigName;
}

fs::path AgentConfigFile(const fs::path& folder, const std::string& host) {
  if (host.empty() || host == "." || host == ".." || host.find('/') != std::string::npos) {
    throw Error("the host name {:?} can't name a folder", host);
  }
  return folder / "agents" / host / kConfigName;
}

fs::path ClientConfigFile(const fs::path& folder, const std::string& role) {
  return folder / "clients" / role / kConfigName;
}

}  // namespace ripplemap
