#include "mesh/faults/watch/clients.h"

#include <algorithm>

#include "mesh/faults/watch/digests.h"
#include "mesh/faults/watch/read_back.h"
#include "mesh/faults/watch/recovery.h"
#include "plumbing/base/clock.h"
#include "plumbing/config/config.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/client/control_client.h"
#include "roles/cluster/setup.h"
#include "roles/etcd/client.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;
using ripplemap::Error;
using ripplemap::kMillisecond;
using ripplemap::SleepFor;

constexpr Micros kStatusPeriod = ripplemap::kSecond;
constexpr Micros kPublishPoll = 50 * kMillisecond;
constexpr const char* kLabel = "changed";

// Each version that is read stays in the history, and is read again at the end. So a larger map is read less
// often: one of 4,000 services, twice a minute by all the readers together.
Micros MapPeriodFor(const Mesh& mesh, int readers) {
  constexpr Micros kForEachService = 7500;
  constexpr Micros kNotWorthWaiting = ripplemap::kSecond;
  return std::max<Micros>(0, std::ssize(mesh.services) * kForEachService * readers - kNotWorthWaiting);
}

bool HasLabel(const pb::Catalog& catalog, const std::string& value) {
  return std::ranges::any_of(catalog.services(), [&](const pb::Catalog::Service& service) {
    return service.labels().contains(kLabel) && service.labels().at(kLabel) == value;
  });
}

void RecordNodes(const Deployment& deployment, const HolderTurns& turns, HistoryWriter& history) {
  const auto add = [&](const std::string& name, const std::string& role, uint32_t site) {
    history.Add([&](Event& event) {
      event.mutable_node()->set_name(name);
      event.mutable_node()->set_role(role);
      event.mutable_node()->set_site(deployment.mesh.sites[site]);
      event.mutable_node()->set_changes_holder(name == turns.host);
    });
  };
  for (const ClusterNode& node : deployment.nodes) add(node.name, node.role, node.site);
  for (const Host& host : deployment.mesh.hosts) add(host.name, host.agent ? "agent" : "host", host.site);
}

}  // namespace

Clients::Clients(const Deployment& deployment, const std::filesystem::path& cluster, Micros publish_period,
                 HistoryWriter& history, HolderTurns turns)
    : history_(history),
      turns_(std::move(turns)),
      access_(cluster),
      first_span_(ripplemap::SpanOf(Now())),
      collectors_(access_.Collectors()),
      control_(Connect()),
      catalog_(Enrol()),
      status_reader_(kStatusPeriod, [this](const auto&) { ReadStatus(); }),
      publisher_(publish_period, [this](const std::stop_token& stop) { Publish(stop); }) {
  RecordNodes(deployment, turns_, history);
  const Micros map_period = MapPeriodFor(deployment.mesh, access_.config.controllers_size());
  for (const pb::Peer& peer : access_.config.controllers())
    readers_.emplace_back(access_, peer, map_period, seen_, history);
}

void Clients::StartWitnesses() {
  for (const auto& [site, unused] : collectors_)
    witnesses_.emplace_back(access_, site, witnesses_.size(), history_);
}

std::unique_ptr<ripplemap::Control> Clients::Connect() const {
  return ripplemap::ConnectToControllers(access_.config, access_.credentials);
}

pb::Catalog Clients::Enrol() {
  const auto patient =
      ripplemap::ConnectToControllers(access_.config, access_.credentials, {.patience = kRecoveryLimit});
  pb::Catalog catalog = patient->GetCatalog();
  std::vector<std::string> sites;
  for (const auto& entry : collectors_) sites.push_back(entry.first);
  Witness::AddToCatalog(sites, catalog);
  patient->ApplyCatalog(catalog);
  return catalog;
}

void Clients::Publish(const std::stop_token& stop) {
  const Micros began = Now();
  const std::string value = std::to_string(began);
  (*catalog_.mutable_services()->rbegin()->mutable_labels())[kLabel] = value;
  for (pb::Catalog::Host& host : *catalog_.mutable_hosts()) {
    if (host.name() == turns_.host) host.set_agentless((began - began_) / turns_.period % 2 == 0);
  }
  uint32_t read = 0;
  for (bool applied = false; !stop.stop_requested(); SleepFor(kPublishPoll)) {
    try {
      if (!applied) control_->ApplyCatalog(catalog_);
      applied = true;
      const pb::VersionList newest = control_->ListVersions(ripplemap::kNewestVersion, 1);
      if (newest.versions().empty() || newest.versions(0).version() == read) continue;
      const auto map = control_->GetMap(ripplemap::kNewestVersion);
      read = map->version();
      if (!HasLabel(map->catalog(), value)) continue;
      history_.Add([&](Event& event) { event.mutable_publication()->set_began(began); });
      published_until_ = began;
      return;
    } catch (const Error&) {
      continue;
    }
  }
}

// As the commands do. They put a map together from its changes, where the readers ask for it whole.
void Clients::ReadMap() {
  history::Read read;
  read.set_controller("the operator's client");
  read.set_began(Now());
  const auto map = control_->GetMap(ripplemap::kNewestVersion);
  read.set_version(map->version());
  read.set_digest(DigestOf(*map));
  history_.Add([&](Event& event) { *event.mutable_read() = read; });
}

void Clients::ReadStatus() {
  try {
    const pb::ClusterStatus status = control_->GetStatus();
    history_.Add([&](Event& event) { *event.mutable_status() = status; });
    if (std::exchange(version_in_status_, status.map().version()) != status.map().version()) ReadMap();
  } catch (const Error&) {
    return;  // a refusal promises nothing
  }
}

bool Clients::SetPaused(bool paused) {
  pb::SettingsChange change;
  change.set_paused(paused);
  try {
    control_->ChangeSettings(change);
    return true;
  } catch (const ripplemap::Unavailable&) {
    return false;
  }
}

std::string Clients::LeaderOf(const std::string& role) {
  const pb::Config config =
      ripplemap::LoadConfig(ripplemap::NodeConfigFile(access_.folder, access_.config.controllers(0).name()));
  std::string leader = role == "etcd" ? ripplemap::EtcdClient(config.etcd_members(),
                                                              ripplemap::LoadCredentials(config.etcd_tls()))
                                            .LeadingMember()
                                      : control_->GetStatus().leader();
  if (leader.empty()) throw Error("no {} leads", role);
  return leader;
}

void Clients::RequireWell() {
  RequireCollectorsWell(collectors_);
  if (control_->GetStatus().leader().empty()) throw Error("no controller leads");
}

void Clients::Finish() {
  for (Witness& witness : witnesses_) witness.StopSending();
  const Micros asked = Now();
  AskToPublish();
  AwaitRecovery(history_, [&] {
    RequireWell();
    if (published_until_ < asked) throw Error("a change of the catalog is not published");
  });
  for (Witness& witness : witnesses_) AwaitRecovery(history_, [&] { witness.QueryAll(); });
  AwaitRecovery(history_, [&] { ReadHoldings(access_, first_span_, history_); });
  ReadAllVersions();
}

void Clients::StopReading() {
  for (MapReader& reader : readers_) reader.Stop();
}

void Clients::ReadAllVersions() {
  ripplemap::InParallel(readers_.size(), readers_.size(),
                        [this](size_t i) { AwaitRecovery(history_, [&] { readers_[i].ReadAll(); }); });
}

}  // namespace ripplemesh
