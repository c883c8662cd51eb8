#include "roles/controller/server/run.h"

#include <algorithm>

#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/acceptor.h"
#include "plumbing/base/file.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/node/check_ins.h"
#include "plumbing/node/keyring.h"
#include "plumbing/pki/revocations.h"
#include "plumbing/rpc/rpc.h"
#include "questions/api/server.h"
#include "roles/controller/archive/remote_replica.h"
#include "roles/controller/archive/watched_disk.h"
#include "roles/controller/members/source.h"
#include "roles/controller/server/membership.h"
#include "roles/controller/server/question_service.h"
#include "roles/controller/server/services.h"
#include "roles/controller/server/watched_clusters.h"

namespace ripplemap {
namespace controller {
namespace {

constexpr uint32_t kMostShards = 64;

Founding Found(const pb::ControllerConfig& config) {
  return {config.catalog().empty() ? pb::Catalog() : LoadCatalogFile(config.catalog()),
          MapperOptions().false_rate};
}

std::vector<ArchiveMember> MembersOf(const Node& node, const std::shared_ptr<LocalReplica>& own) {
  if (std::ranges::count(node.config.controllers(), node.config.name(), &pb::Peer::name) != 1) {
    throw Error("controllers: must list this one, \"{}\", once", node.config.name());
  }
  std::vector<ArchiveMember> members = DialReplicas(node.config, node.credentials);
  std::ranges::find(members, node.config.name(), &ArchiveMember::name)->link = own;
  return members;
}

// Unchecked, so that an expired one stops only browsers, and not the controller.
Credentials PageCredentials(const Node& node) {
  if (!node.config.controller().has_page_tls()) return node.credentials;
  return node.keyring.Follow(node.config.controller().page_tls());
}

std::unique_ptr<api::Server> ServeHttp(Control& control, const api::Questions& questions, const Node& node) {
  const pb::ControllerConfig& config = node.config.controller();
  if (config.http_listen().empty()) return nullptr;
  const std::optional<Endpoint> listen = Endpoint::Parse(config.http_listen());
  if (!listen) throw Error("controller.http_listen: \"{}\" is not ADDRESS:PORT", config.http_listen());
  const auto token = [](const std::string& file) { return file.empty() ? "" : ReadFile(file); };
  return std::make_unique<api::Server>(control, questions,
                                       api::ServerOptions{.listen = InBothFamilies(*listen),
                                                          .tls = PageCredentials(node),
                                                          .reader_token = token(config.reader_token()),
                                                          .operator_token = token(config.operator_token())});
}

void Run(const Node& node) {
  const pb::Config& config = node.config;
  constexpr uint32_t kMostHistoryDays = 36500;
  if (config.controller().history_days() > kMostHistoryDays)
    throw Error("controller.history_days: at most {}", kMostHistoryDays);
  if (config.controller().shards() > kMostShards) throw Error("controller.shards: at most {}", kMostShards);
  node.metrics.SetProblem(kArchivePart, "starting");
  FolderDisk folder(std::filesystem::path(config.data_dir()) / "archive");
  WatchedDisk disk(folder, SystemClock(), node.metrics);
  const auto replica = std::make_shared<LocalReplica>(disk);
  Archive archive(MembersOf(node, replica), replica.get());
  EtcdClient etcd(config.etcd_members(), node.keyring.FollowChecked(config.etcd_tls()));
  EtcdKeyStore keys(etcd);
  Registry registry(keys);
  std::map<std::string, SiteClient> sites;
  for (const auto& [site, collectors] : DialCollectors(config, node.credentials))
    sites.try_emplace(site, collectors);

  Controller::Parts parts{.name = config.name(),
                          .replica = *replica,
                          .leader = {.registry = registry,
                                     .archive = archive,
                                     .sites = sites,
                                     .clock = SystemClock(),
                                     .metrics = node.metrics,
                                     .found = [&] { return Found(config.controller()); },
                                     .shards = config.controller().shards(),
                                     .place = OwnPlace(config.controllers(), config.name()),
                                     .history_days = config.controller().history_days()},
                          .own_traffic = OwnTraffic(config)};
  for (const pb::Peer& detector : config.detectors()) parts.leader.detectors.push_back(detector.name());
  for (const pb::Peer& peer : config.controllers()) {
    parts.peers[peer.name()] = std::make_shared<WatchedChannel>(peer, Role::kController, node.credentials);
  }
  parts.certificates = [&] { return node.keyring.expiries(); };
  std::ranges::move(KubernetesSources(config), std::back_inserter(parts.leader.sources));
  std::atomic<SettingsEditor*> editor = nullptr;  // it may lead before its constructor has returned
  parts.leader.sources.push_back(AgentsSource(
      parts.peers, sites, [&] { return NewestSettings(replica->Describe()).settings().policy(); },
      [&](const auto& edit) {
        if (editor != nullptr) editor.load()->Amend(edit);
      }));
  // If the collectors have lost the settings too, every other server has called by then.
  KnownRevocations().ExpectNews(kServersCheckInPeriod + kSecond);
  Controller controller(std::move(parts));
  editor = &controller.editor();
  const ControllerServices services(controller, *replica);
  std::function<VouchedHost(const std::string&)> review;
  if (!KubernetesSources(config).empty()) review = std::bind_front(ReviewKubernetesToken, std::cref(config));
  Membership membership(
      {.node = node, .controller = controller, .archive = archive, .sites = sites, .review = review});
  std::vector<grpc::Service*> served = services.All();
  const api::Questions questions(controller, /*live=*/true, config.controller().reverse_dns());
  QuestionService question_service(questions);
  served.push_back(&question_service);
  served.push_back(membership.service());
  const RpcServer server(config.listen(), node.credentials, served);
  const auto http = ServeHttp(controller, questions, node);
  const Repeater api_watch(kSecond, [&](const std::stop_token&) {
    if (http) node.metrics.SetProblem("api", http->Problem());
  });
  node.Started();
  WaitForStop(node.stop);
}

}  // namespace
}  // namespace controller

void RunController(const Node& node) { controller::Run(node); }

}  // namespace ripplemap
