#include "roles/cluster/setup.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>
#include <map>
#include <set>

#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/config/retention.h"
#include "plumbing/config/yaml.h"
#include "plumbing/node/removed_keys.h"
#include "plumbing/pki/authority.h"
#include "plumbing/pki/token.h"
#include "roles/cluster/ended_keys.h"
#include "roles/cluster/layout.h"
#include "roles/etcd/member/command.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr const char* kConfigName = "config.yaml";
constexpr const char* kCatalogName = "catalog.json";
constexpr const char* kAuthorityKeyName = "authority.key";
constexpr const char* kEtcdAuthorityKeyName = "etcd-authority.key";
constexpr const char* kUnlistedName = "unlisted";

bool IsDue(const std::string& certificate) {
  return SystemClock().Now() >= ValidityOf(certificate).nearly_spent();
}

Authority OpenAuthority(const fs::path& folder, const std::string& name) {
  const fs::path certificate = folder / (name + ".pem");
  const fs::path key = folder / (name + ".key");
  if (!fs::exists(certificate)) {
    const Authority fresh(name);
    WriteFileDurably(key, fresh.key(), kSecretFile);
    WriteFileDurably(certificate, fresh.certificate());
  }
  Authority authority(ReadFile(certificate), ReadFile(key));
  if (ValidityOf(authority.certificate()).expires - SystemClock().Now() <= kLongestNotice) {
    authority = Authority(authority.Renew(authority.certificate()), authority.key());
    WriteFileDurably(certificate, authority.certificate());
  }
  return authority;
}

std::string OpenToken(const fs::path& file) {
  if (!fs::exists(file)) WriteFileDurably(file, NewToken() + "\n", kSecretFile);
  return ReadFile(file);
}

void CreatePrivateFolder(const fs::path& folder) {
  if (fs::create_directories(folder)) fs::permissions(folder, fs::perms::owner_all);
}

// A failure leaves what was there. Only what replaces a file is synced at once, as a new cluster has
// thousands.
void WriteWhole(const fs::path& file, const std::string& content, mode_t mode) {
  if (fs::exists(file)) return WriteFileDurably(file, content, mode);
  const fs::path partial = file.native() + ".partial";
  WriteFile(partial, content, mode);
  fs::rename(partial, file);
}

// No controller is healthy without etcd's quorum, which may need the members' new configs, nor without
// another controller to store its second copy. A collector's peers wait for it likewise.
enum class Turn { kArrivingEtcd, kEtcd, kArriving, kLast };

Turn TurnOf(const pb::Cluster::Node& node, bool arriving) {
  if (node.role() == "etcd") return arriving ? Turn::kArrivingEtcd : Turn::kEtcd;
  return arriving ? Turn::kArriving : Turn::kLast;
}

// The folders that have changed. They are kept in a file until they are taken, so that after a failure the
// next run lists them too.
class ChangedFolders {
 public:
  explicit ChangedFolders(const fs::path& cluster) : cluster_(cluster), file_(cluster / kUnlistedName) {
    if (fs::exists(file_)) names_ = absl::StrSplit(ReadFile(file_), '\0', absl::SkipEmpty());
  }

  // Before the change.
  void Add(const fs::path& folder) { Append(folder.parent_path().filename() / folder.filename()); }
  // Before any change, for a node that is new or has another address or site.
  void AddArrival(const std::string& node) { Append(kArrival + node); }

  // In the order in which to restart them.
  std::vector<fs::path> Take(const pb::Cluster& cluster) {
    std::map<fs::path, Turn> turns;
    for (const pb::Cluster::Node& node : cluster.nodes())
      turns[NodeConfigFile(cluster_, node.name())] = TurnOf(node, names_.contains(kArrival + node.name()));
    std::vector<fs::path> folders;
    for (const std::string& name : names_) {
      if (fs::exists(cluster_ / name / kConfigName)) folders.push_back(cluster_ / name);
    }
    std::ranges::stable_sort(folders, {}, [&](const fs::path& one) {
      const auto turn = turns.find(one / kConfigName);
      return turn == turns.end() ? Turn::kLast : turn->second;
    });
    fs::remove(file_);
    return folders;
  }

 private:
  static constexpr const char* kArrival = "arriving/";  // no folder has such a name

  void Append(const std::string& name) {
    if (!names_.insert(name).second) return;
    const std::string entry = '\0' + name;
    if (write(OpenFile(file_, O_WRONLY | O_CREAT | O_APPEND).get(), entry.data(), entry.size()) !=
        std::ssize(entry)) {
      throw Error("{}: can't be written; is the disk full?", file_.native());
    }
  }

  const fs::path cluster_;
  const fs::path file_;
  std::set<std::string> names_;
};

pb::Config ReadExisting(const fs::path& file) {
  pb::Config config;
  ParseYaml(ReadFile(file), file, config);
  if (config.name().empty())
    throw Error("{} has no name: put back its machine's copy, or delete it to get a new one", file.native());
  return config;
}

// It outlasts the authority. A folder of an older release has it only in what its clients go by.
std::string OpenClusterId(const fs::path& folder, const Authority& authority) {
  const fs::path file = folder / "authority/cluster-id";
  if (fs::exists(file)) return ReadFile(file);
  std::string id = ClusterIdFrom(authority.certificate());
  for (const Role role : {Role::kReader, Role::kOperator}) {
    const fs::path config = ClientConfigFile(folder, std::string(RoleName(role)));
    const fs::path trusted = config.parent_path() / "authority.pem";
    if (!fs::exists(config) || !fs::exists(trusted)) continue;
    id = ReadExisting(config).cluster_id();
    if (id.empty()) id = ClusterIdFrom(ReadFile(trusted));
  }
  WriteFileDurably(file, id);
  return id;
}

void SetIfAbsent(const pb::TlsFiles& issued, pb::TlsFiles& setting) {
  if (setting.ByteSizeLong() == 0) setting = issued;
}

// Where the config's lists say that its own node is.
std::string OwnAddress(const pb::Config& config) {
  const auto& peers = config.has_etcd()        ? config.etcd_members()
                      : config.has_collector() ? config.collectors()
                      : config.has_detector()  ? config.detectors()
                                               : config.controllers();
  const auto own = std::ranges::find(peers, config.name(), &pb::Peer::name);
  return own == peers.end() ? "" : own->address();
}

// What the configs that are already there mean for those to be written.
struct Inheritance {
  std::set<std::string> arriving;              // the nodes that are new, or have another address or site
  std::map<std::string, Endpoint> moved_from;  // by node
  std::map<std::string, std::vector<pb::CollectorConfig>> collectors;  // by site
  uint32_t history_days = 0;                                           // the longest that is set
};

// A move has to be asked for, as nodes without names take each other's when one is left out.
Inheritance ReadInheritance(const pb::Cluster& cluster, const fs::path& folder, const Changes& changes) {
  for (const std::string& name : changes.moving) {
    if (std::ranges::count(cluster.nodes(), name, &pb::Cluster::Node::name) == 0)
      throw Error("--move: the cluster has no node {:?}", name);
  }
  Inheritance inheritance;
  for (const pb::Cluster::Node& node : cluster.nodes()) {
    const fs::path file = NodeConfigFile(folder, node.name());
    if (!fs::exists(file)) {
      inheritance.arriving.insert(node.name());
      continue;
    }
    const pb::Config before = ReadExisting(file);
    if (before.site() != node.site()) inheritance.arriving.insert(node.name());
    inheritance.history_days = std::max(inheritance.history_days, before.controller().history_days());
    if (before.has_collector()) inheritance.collectors[before.site()].push_back(before.collector());
    if (changes.removed.contains(node.name())) {
      inheritance.arriving.insert(node.name());
      continue;
    }
    pb::Config after = before;
    SetPeers(cluster, after);
    if (OwnAddress(before) == OwnAddress(after)) continue;
    const std::optional<Endpoint> old = Endpoint::Parse(OwnAddress(before));
    if (!old || OwnAddress(after).empty())
      throw Error("{} had another role: to change it, first delete {}", node.name(),
                  file.parent_path().native());
    if (!changes.moving.contains(node.name()))
      throw Error("{0} was at {1}: to move it, add `--move {0}`", node.name(), OwnAddress(before));
    inheritance.moved_from[node.name()] = *old;
    inheritance.arriving.insert(node.name());
  }
  return inheritance;
}

// Otherwise a site whose collectors are replaced one by one would delete what they were told to keep.
void KeepAsLongAs(const std::vector<pb::CollectorConfig>& others, pb::CollectorConfig& collector) {
  for (const pb::CollectorConfig& other : others) {
    if (RetentionMinutes(other) > RetentionMinutes(collector))
      collector.set_retention_minutes(RetentionMinutes(other));
    if (MessageRetentionMinutes(other) > MessageRetentionMinutes(collector))
      collector.set_message_retention_minutes(MessageRetentionMinutes(other));
  }
}

// The nodes that keep their keys.
std::set<std::string> Staying(const pb::Cluster& cluster, const Changes& changes,
                              const Inheritance& inheritance) {
  std::set<std::string> names;
  for (const pb::Cluster::Node& node : cluster.nodes()) {
    if (!changes.removed.contains(node.name()) && !inheritance.moved_from.contains(node.name()))
      names.insert(node.name());
  }
  return names;
}

class ClusterWriter {
 public:
  ClusterWriter(const pb::Cluster& cluster, std::string catalog, const fs::path& folder,
                const RevocationList& ended)
      : cluster_(cluster),
        catalog_(std::move(catalog)),
        folder_(folder),
        secrets_(folder / "authority"),
        authority_(OpenAuthority(secrets_, "ripplemap")),
        etcd_authority_(OpenAuthority(secrets_, "ripplemap-etcd")),
        cluster_id_(OpenClusterId(folder, authority_)) {
    ended_.Add(ended);
  }

  void NoteArrivals(const Inheritance& inheritance) {
    for (const std::string& node : inheritance.arriving) changed_.AddArrival(node);
  }

  void WriteNode(const pb::Cluster::Node& node, const Inheritance& inheritance) {
    pb::Config config = Begin(NodeConfigFile(folder_, node.name()), NewNodeConfig(cluster_, node));
    if (config.has_collector() && existing_.site() != node.site() &&
        inheritance.collectors.contains(node.site()))
      KeepAsLongAs(inheritance.collectors.at(node.site()), *config.mutable_collector());
    if (inheritance.moved_from.contains(node.name()))
      MoveListeners(inheritance.moved_from.at(node.name()), node, config);
    config.set_site(node.site());
    const Identity identity{*ParseRole(node.role()), node.name()};
    if (config.has_etcd()) {
      SetIfAbsent(Issue(etcd_authority_, "etcd-", identity, {node.address(), kEtcdMemberHost}),
                  *config.mutable_etcd_tls());
      if (cluster_.joining())
        config.mutable_tls()->set_authority(Put("authority.pem", authority_.certificate()));
    } else {
      SetIfAbsent(Issue(authority_, "", identity, {node.address()}), *config.mutable_tls());
    }
    if (config.has_controller()) {
      SetIfAbsent(Issue(etcd_authority_, "etcd-", identity, {}), *config.mutable_etcd_tls());
      pb::ControllerConfig& controller = *config.mutable_controller();
      SetIfAbsent(Issue(authority_, "page-", identity, {node.address()}, kPageCertificateLifetime),
                  *controller.mutable_page_tls());
      pb::ControllerConfig files;
      files.set_catalog(Put(kCatalogName, catalog_));
      files.set_reader_token(PutToken(Role::kReader));
      files.set_operator_token(PutToken(Role::kOperator));
      if (!existing_.has_controller()) controller.MergeFrom(files);  // an operator may have taken one out
      // Otherwise it would delete what the others were told to keep, as soon as it leads.
      if (!existing_.has_controller() && controller.history_days() != 0)
        controller.set_history_days(std::max(controller.history_days(), inheritance.history_days));
      SetJoining(node, controller);
    }
    PutRemovedKeys(config);
    Finish(config);
  }

  void WriteAgent(const pb::Catalog::Host& host) {
    pb::Config config = Begin(AgentConfigFile(folder_, host.name()), NewAgentConfig(cluster_, host.name()));
    config.set_site(host.site());
    KeepClusterId(config);
    SetIfAbsent(Issue(authority_, "", {Role::kAgent, host.name()}, {}), *config.mutable_tls());
    Finish(config);
  }

  void WriteClient(Role role) {
    const std::string name(RoleName(role));
    pb::Config config = Begin(ClientConfigFile(folder_, name), {});
    config.set_name(name);
    const std::string token = PutToken(role);
    if (config.client().token().empty()) config.mutable_client()->set_token(token);
    KeepClusterId(config);
    SetIfAbsent(Issue(authority_, "", {role, name}, {}), *config.mutable_tls());
    Finish(config);
  }

  std::vector<fs::path> TakeChanged() { return changed_.Take(cluster_); }

 private:
  // Moves on to the file's folder. Returns the file's config if it exists, or else `fresh`.
  pb::Config Begin(const fs::path& file, pb::Config fresh) {
    current_ = file.parent_path();
    CreatePrivateFolder(current_);
    existing_.Clear();
    if (!fs::exists(file)) return fresh;
    existing_ = ReadExisting(file);
    return existing_;
  }

  void SetJoining(const pb::Cluster::Node& node, pb::ControllerConfig& controller) {
    if (!cluster_.joining()) {
      for (const char* name : {kAuthorityKeyName, kEtcdAuthorityKeyName}) fs::remove(current_ / name);
      return controller.clear_joining();
    }
    pb::Joining joining = NewJoining(cluster_, node);
    joining.set_authority_key(Put(kAuthorityKeyName, authority_.key(), kSecretFile));
    joining.set_etcd_authority_key(Put(kEtcdAuthorityKeyName, etcd_authority_.key(), kSecretFile));
    if (!controller.has_joining()) *controller.mutable_joining() = joining;
  }

  // The controllers tell all other nodes. etcd's members can't wait for that, since controllers need them.
  void PutRemovedKeys(const pb::Config& config) {
    RevocationList keys;
    for (const pb::Revocation& key : ended_.List()) {
      if (config.has_controller() || (config.has_etcd() && key.role() == RoleName(Role::kEtcd)))
        *keys.Add() = key;
    }
    if (!keys.empty()) Put(kRemovedKeysName, FormatRemovedKeys(keys));
  }

  void KeepClusterId(pb::Config& config) const {
    if (config.cluster_id().empty() && cluster_id_ != ClusterIdFrom(authority_.certificate()))
      config.set_cluster_id(cluster_id_);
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
    changed_.Add(current_);
    WriteWhole(file, content, mode);
    return name;
  }

  std::string PutToken(Role role) {
    const std::string name = fmt::format("{}.token", RoleName(role));
    return Put(name, OpenToken(secrets_ / name), kSecretFile);
  }

  pb::TlsFiles Issue(const Authority& authority, const std::string& prefix, const Identity& identity,
                     const std::vector<std::string>& hosts, Micros lifetime = kCertificateLifetime) {
    if (cluster_.certificate_seconds() != 0)
      lifetime = std::min(lifetime, cluster_.certificate_seconds() * kSecond);
    pb::TlsFiles files;
    files.set_authority(prefix + "authority.pem");
    files.set_certificate(prefix + "certificate.pem");
    files.set_key(prefix + "key.pem");
    const fs::path trusted = current_ / files.authority();
    const Micros present = HolderAt(current_ / files.certificate()).since;
    const Micros ended = ended_.Through(RoleName(identity.role), identity.name);
    const bool has_ended = present != 0 && present <= ended;
    // Its old key stops working as the others are restarted, so it goes first.
    if (has_ended) changed_.AddArrival(identity.name);
    if (has_ended || !fs::exists(current_ / files.certificate()) || !fs::exists(trusted) ||
        ReadFile(trusted) != authority.certificate() || IsDue(ReadFile(current_ / files.certificate()))) {
      const Credentials credentials = authority.Issue(identity, hosts, lifetime, std::max(present, ended));
      Put(files.key(), credentials.key, kSecretFile);
      Put(files.certificate(), credentials.certificate);
      Put(files.authority(), credentials.authority);
      fs::remove(Discarded(current_ / files.certificate()));
    }
    return files;
  }

  const pb::Cluster& cluster_;
  const std::string catalog_;
  const fs::path folder_;
  const fs::path secrets_;
  const Authority authority_;
  const Authority etcd_authority_;
  const std::string cluster_id_;
  fs::path current_;
  pb::Config existing_;
  Revocations ended_;  // the keys of removed nodes, and those that moved nodes had at their old addresses
  ChangedFolders changed_{folder_};
};

}  // namespace

std::vector<fs::path> WriteCluster(pb::Cluster cluster, const pb::Catalog& catalog, const fs::path& folder,
                                   const Changes& changes, const std::function<void()>& prepare) {
  CompleteCluster(cluster, catalog);
  for (const pb::Catalog::Host& host : catalog.hosts()) AgentConfigFile(folder, host.name());
  const Inheritance inheritance = ReadInheritance(cluster, folder, changes);

  CreatePrivateFolder(folder / "authority");
  const Descriptor lock = LockFolder(folder / "authority");
  const RevocationList ended = EndKeys(folder, Staying(cluster, changes, inheritance));
  prepare();
  const std::string catalog_text = FormatCatalog(catalog, CatalogFormat::kJson);
  ClusterWriter writer(cluster, catalog_text, folder, ended);
  writer.NoteArrivals(inheritance);
  for (const pb::Cluster::Node& node : cluster.nodes()) writer.WriteNode(node, inheritance);
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (!host.retired()) writer.WriteAgent(host);
  }
  writer.WriteClient(Role::kReader);
  writer.WriteClient(Role::kOperator);
  CheckSystem(syncfs(lock.get()), folder.native());
  WriteFileDurably(CatalogCopy(folder), catalog_text);
  WriteFileDurably(ClusterFile(folder), ToYaml(cluster));
  return writer.TakeChanged();
}

void DiscardKeys(const fs::path& folder, const std::string& name) {
  std::vector<fs::path> found;
  for (const char* kind : {"nodes", "agents", "clients", "."}) {
    if (fs::exists(folder / kind / name / kConfigName)) found.push_back(folder / kind / name);
  }
  if (found.empty()) throw Error("--new-key: {} has no node, agent or client {:?}", folder.native(), name);
  if (found.size() > 1) throw Error("--new-key: {0} has several folders, so name one, as in nodes/{0}", name);
  for (const std::string prefix : kKeyPrefixes) {
    const fs::path file = found[0] / (prefix + "certificate.pem");
    if (fs::exists(file)) fs::rename(file, Discarded(file));
  }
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
