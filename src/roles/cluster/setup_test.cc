#include "roles/cluster/setup.h"

#include <sys/resource.h>

#include <csignal>

#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"
#include "plumbing/node/removed_keys.h"
#include "plumbing/pki/authority.h"
#include "roles/cluster/layout.h"

static std::function<void()>& OnSync() {
  static std::function<void()> call = [] {};
  return call;
}

// Stands in for the system's.
extern "C" int syncfs(int /*fd*/) noexcept {  // NOLINT(readability-identifier-naming)
  OnSync()();
  return 0;
}

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

class ClusterFolder : public testing::Test {
 protected:
  ClusterFolder() {
    ParseYaml(
        "hosts: [{name: a, site: east, addresses: [10.1.0.1]}, {name: b, site: west, addresses: [10.1.0.2]}]",
        "catalog", catalog_);
    for (const char* role : {"etcd", "detector", "controller", "collector", "collector"})
      Add(role, "east", "10.0.0.1");
    Add("collector", "east", "10.0.0.3");
    Add("collector", "west", "fd00::1");
    Add("collector", "west", "west.example");
  }
  void Add(const std::string& role, const std::string& site, const std::string& address) {
    pb::Cluster::Node& node = *cluster_.add_nodes();
    node.set_role(role);
    node.set_site(site);
    node.set_address(address);
  }
  static void Edit(const fs::path& file, const std::string& settings) {
    pb::Config config;
    pb::Config edits;
    ParseYaml(ReadFile(file), file, config);
    ParseYaml(settings, "edits", edits);
    config.MergeFrom(edits);
    WriteFile(file, ToYaml(config));
  }
  std::vector<fs::path> Write() const { return WriteCluster(cluster_, catalog_, folder_.path()); }

  fs::path FolderOf(const std::string& node) const {
    return NodeConfigFile(folder_.path(), node).parent_path();
  }
  Holder KeyOf(const std::string& node, const std::string& prefix = "") const {
    return HolderOf(ReadFile(FolderOf(node) / (prefix + "certificate.pem"))).value_or(Holder());
  }
  bool Refuses(const std::string& node, const Holder& key) const {
    Revocations revoked;
    revoked.Add(ReadRemovedKeys(FolderOf(node)));
    return revoked.Covers(key);
  }

  TemporaryFolder folder_;
  pb::Cluster cluster_;
  pb::Catalog catalog_;
};

TEST_F(ClusterFolder, IsSyncedOnceItsLastConfigIsWritten) {
  bool was_whole = false;
  OnSync() = [&] { was_whole = fs::exists(ClientConfigFile(folder_.path(), "operator")); };
  Write();
  OnSync() = [] {};
  EXPECT_TRUE(was_whole);
}

TEST_F(ClusterFolder, IsNotPreparedForADescriptionThatIsRefused) {
  Write();
  int prepared = 0;
  EXPECT_THAT(
      [&] { WriteCluster(cluster_, catalog_, folder_.path(), {.moving = {"nobody"}}, [&] { ++prepared; }); },
      FailsWith("--move"));
  EXPECT_EQ(prepared, 0);
  WriteCluster(cluster_, catalog_, folder_.path(), {}, [&] { ++prepared; });
  EXPECT_EQ(prepared, 1);
}

TEST_F(ClusterFolder, ANewControllerKeepsAsLongAHistoryAsTheOthers) {
  cluster_.mutable_controller()->set_history_days(30);
  Write();
  Edit(NodeConfigFile(folder_.path(), "controller-1"), "controller: {history_days: 400}");
  Add("controller", "west", "10.0.0.9");
  Write();
  EXPECT_THAT(ReadFile(NodeConfigFile(folder_.path(), "controller-2")),
              testing::HasSubstr("history_days: 400"));
}

TEST_F(ClusterFolder, AnAgentsFolderWorksAnywhereAndOpensOnlyItsSitesCollectors) {
  Write();
  fs::rename(AgentConfigFile(folder_.path(), "b").parent_path(), folder_.path() / "moved");
  const pb::Config agent = LoadConfig(folder_.path() / "moved/config.yaml");
  EXPECT_EQ(IdentityIn(LoadCredentials(agent.tls()).certificate), (Identity{Role::kAgent, "b"}));
  ASSERT_EQ(agent.collectors_size(), 2);
  EXPECT_EQ(agent.collectors(0).address(), "[fd00::1]:7420");
  EXPECT_FALSE(agent.has_etcd_tls());
  EXPECT_EQ(fs::status(agent.tls().key()).permissions() & (fs::perms::group_all | fs::perms::others_all),
            fs::perms::none);
}

TEST_F(ClusterFolder, NodesOnOneAddressGetDifferentPorts) {
  Write();
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-1")).listen(), "10.0.0.1:7420");
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-2")).listen(), "10.0.0.1:7520");
}

TEST_F(ClusterFolder, AddingANodeKeepsKeysAndEditedSettings) {
  Write();
  EXPECT_THAT(Write(), testing::IsEmpty());
  const fs::path file = AgentConfigFile(folder_.path(), "a");
  WriteFile(file, ReadFile(file) + "log_level: debug\n");
  const std::string key = LoadCredentials(LoadConfig(file).tls()).key;

  Add("collector", "east", "10.0.0.9");
  EXPECT_THAT(Write(), testing::Not(testing::Contains(AgentConfigFile(folder_.path(), "b").parent_path())));
  const pb::Config agent = LoadConfig(file);
  EXPECT_EQ(agent.collectors_size(), 4);
  EXPECT_EQ(agent.log_level(), "debug");
  EXPECT_EQ(LoadCredentials(agent.tls()).key, key);
}

TEST_F(ClusterFolder, KeepsTheFilesThatAnOperatorHasNamedOrTakenOut) {
  Write();
  const fs::path file = NodeConfigFile(folder_.path(), "controller-1");
  pb::Config config;
  ParseYaml(ReadFile(file), file, config);
  config.mutable_controller()->mutable_page_tls()->set_certificate("/etc/own.pem");
  config.mutable_controller()->set_catalog("/etc/estate.csv");
  config.mutable_controller()->clear_operator_token();
  config.mutable_tls()->set_key("/keys/own.pem");
  WriteFile(file, ToYaml(config));
  EXPECT_THAT(Write(), testing::IsEmpty());
  EXPECT_EQ(ReadFile(file), ToYaml(config));
}

TEST_F(ClusterFolder, AFailedWriteSpoilsNothingAndTheNextRunListsAllThatChanged) {
  const size_t folders = Write().size();
  const fs::path file = AgentConfigFile(folder_.path(), "a");
  constexpr rlim_t kRoom = 20'000;
  WriteFile(file, ReadFile(file) + fmt::format("data_dir: {}\n", std::string(kRoom, 'x')));
  const std::string before = ReadFile(file);
  Add("controller", "east", "10.0.0.8");
  Add("collector", "east", "10.0.0.9");
  const auto write_with_little_room = [&] {
    const rlimit limit{kRoom, kRoom};
    setrlimit(RLIMIT_FSIZE, &limit);
    Write();
  };
  EXPECT_EXIT(write_with_little_room(), testing::KilledBySignal(SIGXFSZ), "");
  EXPECT_EQ(ReadFile(file), before);
  const std::vector<fs::path> changed = Write();
  EXPECT_GE(changed.size(), folders);
  EXPECT_THAT(changed, testing::Contains(NodeConfigFile(folder_.path(), "controller-1").parent_path()));
  EXPECT_THAT(Write(), testing::IsEmpty());

  WriteFile(file, "");
  EXPECT_THAT([&] { Write(); }, FailsWith("has no name"));
  EXPECT_EQ(ReadFile(file), "");
}

TEST_F(ClusterFolder, RenewsAnAuthoritySoThatOldAndNewNodesTrustEachOther) {
  const Authority due("ripplemap", 30 * kDay);
  fs::create_directory(folder_.path() / "authority");
  WriteFile(folder_.path() / "authority/ripplemap.pem", due.certificate());
  WriteFile(folder_.path() / "authority/ripplemap.key", due.key());
  Write();
  Credentials renewed = LoadCredentials(LoadConfig(AgentConfigFile(folder_.path(), "a")).tls());
  EXPECT_GT(ValidityOf(renewed.authority).expires, ValidityOf(due.certificate()).expires + 3000 * kDay);
  Credentials old = due.Issue({Role::kAgent, "b"});
  std::swap(old.authority, renewed.authority);
  EXPECT_NO_THROW(CheckCredentials(old));
  EXPECT_NO_THROW(CheckCredentials(renewed));
}

TEST_F(ClusterFolder, AgentsAndClientsKeepTheClustersIdWhenItsAuthorityIsRenewedOrReplaced) {
  const fs::path secrets = folder_.path() / "authority";
  const auto client = [&] { return LoadConfig(ClientConfigFile(folder_.path(), "reader")); };
  Write();
  EXPECT_EQ(client().cluster_id(), "") << "0.3.0's commands refuse the field";
  const std::string id = ClusterIdFrom(LoadCredentials(client().tls()).authority);

  const Authority due("ripplemap", 30 * kDay);
  WriteFile(secrets / "ripplemap.pem", due.certificate());
  WriteFile(secrets / "ripplemap.key", due.key());
  Write();
  EXPECT_EQ(client().cluster_id(), id);
  for (const fs::path& lost : {secrets, folder_.path() / "clients"}) {
    fs::remove_all(lost);
    Write();
    EXPECT_EQ(client().cluster_id(), id);
    EXPECT_EQ(LoadConfig(AgentConfigFile(folder_.path(), catalog_.hosts(0).name())).cluster_id(), id);
  }
}

TEST_F(ClusterFolder, TurningJoiningOnKeepsEveryKeyAndGivesTheAuthorityOnlyToControllers) {
  Write();
  const fs::path key = folder_.path() / "nodes/controller-1/key.pem";
  const std::string before = ReadFile(key);
  EXPECT_FALSE(fs::exists(key.parent_path() / "authority.key"));
  cluster_.set_joining(true);
  Write();
  EXPECT_EQ(ReadFile(key), before);
  for (const char* kind : {"nodes", "agents", "clients"}) {
    for (const auto& one : fs::directory_iterator(folder_.path() / kind))
      EXPECT_EQ(fs::exists(one.path() / "authority.key"),
                one.path().filename().native().starts_with("controller"))
          << one;
  }
  DiscardKeys(folder_.path(), "controller-1");
  Write();
  EXPECT_NE(ReadFile(key), before);
}

TEST_F(ClusterFolder, RefusesToMoveANodeSilently) {
  Write();
  cluster_.mutable_nodes(0)->set_address("10.0.0.2");
  EXPECT_THAT([&] { Write(); }, FailsWith("etcd-1 was at 10.0.0.1:7410"));
}

TEST_F(ClusterFolder, ASiteLeavesWithItsNodesAndItsHosts) {
  for (const char* address : {"10.9.0.1", "10.9.0.2"}) Add("collector", "lost", address);
  const pb::Catalog without = catalog_;
  pb::Catalog::Host& host = *catalog_.add_hosts();
  host.set_name("far");
  host.set_site("lost");
  pb::Catalog::Service& service = *catalog_.add_services();
  service.set_name("only-there");
  service.set_port(80);
  service.add_hosts("far");
  CompleteCluster(cluster_, catalog_);
  const int nodes = cluster_.nodes_size();

  RemoveSite("lost", cluster_, catalog_);
  EXPECT_EQ(cluster_.nodes_size(), nodes - 2);
  EXPECT_EQ(catalog_.DebugString(), without.DebugString());
  EXPECT_NO_THROW(Write());
  EXPECT_THAT([&] { RemoveSite("lost", cluster_, catalog_); }, FailsWith("no node in"));
  EXPECT_THAT([&] { RemoveNode("etcd-9", cluster_); }, FailsWith("no node"));
}

TEST_F(ClusterFolder, AMachineIsNamedForAllNodesAtItsAddress) {
  const std::string address = cluster_.nodes(0).address();
  NameMachine(address, "rack-1", cluster_);
  for (const pb::Cluster::Node& node : cluster_.nodes())
    EXPECT_EQ(node.machine() == "rack-1", node.address() == address);
  EXPECT_THAT([&] { NameMachine("10.9.9.9", "rack-1", cluster_); }, FailsWith("no node at"));
}

TEST_F(ClusterFolder, MovesMostOfEtcdsMembersAtOnce) {
  Add("etcd", "east", "10.0.0.3");
  Add("etcd", "east", "10.0.0.4");
  Write();
  cluster_.mutable_nodes(8)->set_port(9000);
  cluster_.mutable_nodes(9)->set_port(9000);
  EXPECT_NO_THROW(WriteCluster(cluster_, catalog_, folder_.path(), {.moving = {"etcd-2", "etcd-3"}}));
}

TEST_F(ClusterFolder, ANewNodeMayTakeARemovedOnesNameAtAnotherAddress) {
  Write();
  cluster_.mutable_nodes(5)->set_address("10.0.0.4");
  const fs::path file = NodeConfigFile(folder_.path(), "collector-3");
  EXPECT_THAT([&] { Write(); }, FailsWith("--move collector-3"));
  WriteCluster(cluster_, catalog_, folder_.path(), {.removed = {"collector-3"}},
               [&] { fs::remove_all(file.parent_path()); });
  EXPECT_THAT(LoadConfig(file).listen(), testing::StartsWith("10.0.0.4:"));
}

TEST_F(ClusterFolder, ARemovedNodesKeysEndAndItsSuccessorsAreGoodWhateverTheClock) {
  Add("etcd", "east", "10.0.0.3");
  Write();
  const Holder old{{Role::kEtcd, "etcd-2"}, SystemClock().Now() + kHour};
  WriteFile(FolderOf("etcd-2") / "etcd-certificate.pem",
            Authority().Certify(old, KeyRequest(NewKey()), kDay));
  cluster_.mutable_nodes()->RemoveLast();
  WriteCluster(cluster_, catalog_, folder_.path(), {.removed = {"etcd-2"}},
               [&] { fs::remove_all(FolderOf("etcd-2")); });
  Add("etcd", "east", "10.0.0.4");
  Write();
  for (const char* node : {"etcd-1", "etcd-2", "controller-1"}) {
    EXPECT_TRUE(Refuses(node, old)) << node;
    EXPECT_FALSE(Refuses(node, KeyOf("etcd-2", "etcd-"))) << node;
  }
  EXPECT_THAT(Write(), testing::IsEmpty());
}

TEST_F(ClusterFolder, AMoveEndsAllTheKeysAtTheOldAddress) {
  Write();
  const Holder old[] = {KeyOf("controller-1"), KeyOf("controller-1", "etcd-")};
  cluster_.mutable_nodes(2)->set_address("10.0.0.4");
  WriteCluster(cluster_, catalog_, folder_.path(), {.moving = {"controller-1"}});
  for (const Holder& key : old) EXPECT_TRUE(Refuses("controller-1", key));
  for (const char* prefix : {"", "etcd-"})
    EXPECT_FALSE(Refuses("controller-1", KeyOf("controller-1", prefix)));
}

TEST_F(ClusterFolder, ANodeThatWasLeftOutOfTheDescriptionComesBackWithANewKey) {
  Add("detector", "east", "10.0.0.3");
  Write();
  const Holder old = KeyOf("detector-2");
  cluster_.mutable_nodes()->RemoveLast();
  Write();
  EXPECT_TRUE(Refuses("controller-1", old));
  Add("detector", "east", "10.0.0.3");
  EXPECT_EQ(Write().front(), FolderOf("detector-2"));
  EXPECT_FALSE(Refuses("controller-1", KeyOf("detector-2")));
}

TEST_F(ClusterFolder, WhatAnEarlierReleaseRemovedEndsUnlessItIsBackInUse) {
  Write();
  const Holder old = KeyOf("collector-1");
  fs::create_directory(folder_.path() / "removed");
  fs::rename(FolderOf("collector-1"), folder_.path() / "removed/collector-1");
  fs::copy(FolderOf("collector-2"), folder_.path() / "removed/collector-2");
  const Holder back = KeyOf("collector-2");
  Write();
  EXPECT_TRUE(Refuses("controller-1", old));
  EXPECT_FALSE(Refuses("controller-1", KeyOf("collector-1")));
  EXPECT_FALSE(Refuses("controller-1", back));
}

TEST_F(ClusterFolder, ANewCollectorKeepsMessagesAsLongAsAnyOfItsSite) {
  Write();
  Edit(NodeConfigFile(folder_.path(), "collector-2"), "collector: {message_retention_minutes: 600}");
  Add("collector", "east", "10.0.0.9");
  Write();
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-6")).collector().message_retention_minutes(),
            600);
}

TEST_F(ClusterFolder, AMovedNodeKeepsItsEditedSettings) {
  Write();
  const fs::path file = NodeConfigFile(folder_.path(), "collector-3");
  Edit(file,
       "{data_dir: /big, collector: {retention_minutes: 9000, flow_exports: {listen: '10.0.0.3:4739'}}}");
  const std::string certificate = LoadCredentials(LoadConfig(file).tls()).certificate;
  cluster_.mutable_nodes(5)->set_address("10.0.0.4");
  cluster_.mutable_nodes(5)->set_port(9000);
  EXPECT_THAT([&] { WriteCluster(cluster_, catalog_, folder_.path(), {.moving = {"colector-3"}}); },
              FailsWith("has no node"));
  WriteCluster(cluster_, catalog_, folder_.path(), {.moving = {"collector-3"}});
  const pb::Config moved = LoadConfig(file);
  EXPECT_EQ(moved.listen(), "10.0.0.4:9000");
  EXPECT_EQ(moved.metrics_listen(), "127.0.0.1:9001");
  EXPECT_EQ(moved.collector().flow_exports().listen(), "10.0.0.4:4739");
  EXPECT_EQ(moved.collector().retention_minutes(), 9000);
  EXPECT_EQ(moved.data_dir(), "/big");
  EXPECT_NE(LoadCredentials(moved.tls()).certificate, certificate);
  EXPECT_THAT(Write(), testing::IsEmpty());
}

TEST_F(ClusterFolder, AMoveChangesOnlyTheListenersThatWereNotEdited) {
  Write();
  const fs::path etcd = NodeConfigFile(folder_.path(), "etcd-1");
  const fs::path controller = NodeConfigFile(folder_.path(), "controller-1");
  Edit(etcd, "etcd: {raft_listen: '0.0.0.0:7412', supervisor_listen: '10.0.0.1:99'}");
  Edit(controller, "controller: {http_listen: '127.0.0.1:8443'}");
  cluster_.mutable_nodes(0)->set_address("10.0.0.4");
  cluster_.mutable_nodes(0)->set_port(9000);
  cluster_.mutable_nodes(2)->set_address("10.0.0.4");
  cluster_.mutable_nodes(7)->set_address("10.0.0.5");
  WriteCluster(cluster_, catalog_, folder_.path(), {.moving = {"etcd-1", "controller-1", "collector-5"}});
  EXPECT_EQ(LoadConfig(etcd).etcd().raft_listen(), "0.0.0.0:9002");
  EXPECT_EQ(LoadConfig(etcd).etcd().supervisor_listen(), "10.0.0.4:99");
  EXPECT_EQ(LoadConfig(controller).listen(), "10.0.0.4:7440");
  EXPECT_EQ(LoadConfig(controller).controller().http_listen(), "127.0.0.1:8443");
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-5")).listen(), "10.0.0.5:7420");
}

TEST_F(ClusterFolder, ACollectorThatChangesSiteKeepsRecordsAsLongAsAnyThere) {
  Write();
  Edit(NodeConfigFile(folder_.path(), "collector-4"), "collector: {retention_minutes: 9000}");
  cluster_.mutable_nodes(3)->set_site("west");
  Write();
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-1")).collector().retention_minutes(), 9000);
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-5")).collector().retention_minutes(), 0);
}

TEST_F(ClusterFolder, ANewCollectorKeepsRecordsAsLongAsAnyOfItsSite) {
  Write();
  Edit(NodeConfigFile(folder_.path(), "collector-2"), "collector: {retention_minutes: 9000}");
  fs::remove_all(NodeConfigFile(folder_.path(), "collector-1").parent_path());
  cluster_.mutable_collector()->set_retention_minutes(60);
  Add("collector", "west", "10.0.0.9");
  Write();
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-1")).collector().retention_minutes(), 9000);
  EXPECT_EQ(LoadConfig(NodeConfigFile(folder_.path(), "collector-6")).collector().retention_minutes(), 1440);
}

TEST_F(ClusterFolder, ListsEtcdsMembersBeforeTheControllersThatNeedThem) {
  Add("etcd", "east", "10.0.0.3");
  Write();
  cluster_.mutable_nodes()->RemoveLast();
  EXPECT_THAT(Write(),
              testing::ElementsAre(folder_.path() / "nodes/etcd-1", folder_.path() / "nodes/controller-1"));
}

TEST_F(ClusterFolder, ListsANewControllerBeforeTheOneThatNeedsItForASecondCopy) {
  Write();
  Add("controller", "east", "10.0.0.3");
  EXPECT_EQ(Write().front(), folder_.path() / "nodes/controller-2");
}

TEST_F(ClusterFolder, ListsAMovedCollectorBeforeThePeersThatWaitForIt) {
  Add("collector", "west", "10.0.1.8");
  CompleteCluster(cluster_, catalog_);
  Write();
  pb::Cluster::Node& last = *cluster_.mutable_nodes()->rbegin();
  last.set_address("10.0.1.9");
  EXPECT_EQ(WriteCluster(cluster_, catalog_, folder_.path(), {.moving = {last.name()}}).front(),
            folder_.path() / "nodes" / last.name());
}

TEST_F(ClusterFolder, RefusesTwoCopiesOnOneMachineExceptInATrial) {
  Add("controller", "west", "10.0.0.1");
  EXPECT_THAT([&] { Write(); }, FailsWith("the machine 10.0.0.1 has two controller nodes"));
  cluster_.mutable_nodes()->RemoveLast();
  for (pb::Cluster::Node& node : *cluster_.mutable_nodes()) {
    if (node.site() == "west") node.set_machine("big");
  }
  EXPECT_THAT([&] { Write(); }, FailsWith("site \"west\" are all on the machine big"));
  EXPECT_FALSE(IsTrial(cluster_));
  for (pb::Cluster::Node& node : *cluster_.mutable_nodes()) node.set_machine("big");
  EXPECT_TRUE(IsTrial(cluster_));
  Write();
  EXPECT_EQ(LoadConfig(AgentConfigFile(folder_.path(), "b")).collectors(0).machine(), "big");
}

TEST_F(ClusterFolder, ABadDescriptionWritesNothing) {
  catalog_.mutable_hosts(0)->set_name("../a");
  EXPECT_THAT([&] { Write(); }, FailsWith("can't name a folder"));
  cluster_.mutable_nodes()->RemoveLast();
  EXPECT_THAT([&] { Write(); }, FailsWith("site \"west\" has 1 collectors"));
  cluster_.mutable_nodes(1)->set_address("10.0.0.1:80");
  EXPECT_THAT([&] { Write(); }, FailsWith("nodes[1].address: expected an IP address"));
  EXPECT_TRUE(fs::is_empty(folder_.path()));
}

TEST(NewKey, ComesAfterTheOneThatItReplacesWhateverTheClock) {
  const TemporaryFolder folder;
  const pb::Cluster cluster = LocalCluster({});
  WriteCluster(cluster, {}, folder.path());
  const auto file = folder.path() / "clients/operator/certificate.pem";
  const Holder ahead{{Role::kOperator, "operator"}, SystemClock().Now() + kHour};
  WriteFile(file, Authority().Certify(ahead, KeyRequest(NewKey()), kDay));
  DiscardKeys(folder.path(), "operator");
  WriteCluster(cluster, {}, folder.path());
  EXPECT_GT(HolderOf(ReadFile(file)).value_or(Holder()).since, ahead.since);
}

TEST_F(ClusterFolder, ListsACollectorFirstThatChangesOnlyItsSite) {
  Write();
  cluster_.mutable_nodes(4)->set_site("west");
  EXPECT_EQ(Write().front().filename(), "collector-2");
}

TEST_F(ClusterFolder, ListsANewCollectorFirstAfterAFailedRun) {
  Write();
  Add("collector", "west", "10.0.1.8");
  fs::remove(CatalogCopy(folder_.path()));
  fs::create_directory(CatalogCopy(folder_.path()));
  EXPECT_ANY_THROW(Write());
  fs::remove(CatalogCopy(folder_.path()));
  EXPECT_EQ(Write().front().filename(), "collector-6");
  EXPECT_THAT(Write(), testing::IsEmpty());
}

}  // namespace
}  // namespace ripplemap
