#include "roles/chart/hooks.h"

#include "plumbing/base/testing.h"
#include "roles/chart/servers.h"
#include "roles/chart/testing/fake_cluster.h"
#include "roles/chart/volumes.h"

namespace ripplemap::chart {
namespace {
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string VolumePath(size_t server) { return "/api/v1/persistentvolumes/" + ServerName(server); }

class HooksTest : public testing::Test {
 protected:
  ~HooksTest() override { EXPECT_THAT(cluster_.stopped_too_soon(), IsEmpty()); }

  // It must then serve all earlier records, and takes some more.
  void Deploy(const Choices& choices = {}) {
    cluster_.Deploy(choices);
    cluster_.Pass(kMinute);
    EXPECT_TRUE(cluster_.Serves());
    EXPECT_EQ(cluster_.Unserved(), 0U);
    cluster_.TakeRecords();
  }
  void ExpectRefusal(const Choices& choices, const std::string& why) {
    EXPECT_THAT([&] { cluster_.Deploy(choices); }, FailsWith(why));
  }
  void SetZone(const std::string& node, const std::string& zone) {
    (*cluster_.Find("/api/v1/nodes/" + node))["metadata"]["labels"]["topology.kubernetes.io/zone"] = zone;
  }
  // How many servers the command gives a new pod.
  size_t Restarted(const std::function<void()>& command) {
    ServerPods before = ListServers(release_);
    command();
    return std::ranges::count_if(ListServers(release_),
                                 [&](const auto& pod) { return pod.second.uid != before[pod.first].uid; });
  }

  FakeCluster cluster_;
  Release release_{cluster_, "ripplemap"};
  Values values_ = ValuesFor({});
};

TEST_F(HooksTest, AnUpgradeKeepsTheKeysAndFollowsTheValues) {
  for (const std::string number : {"1", "2", "3"}) SetZone("node" + number, "zone" + number);
  Prepare(release_, values_);
  Files before = release_.ReadSecret("ripplemap-collector-1");
  EXPECT_THAT(before["config.yaml"], HasSubstr("machine: zone3"));
  EXPECT_NE(before["key.pem"], release_.ReadSecret("ripplemap-collector-2")["key.pem"]);
  values_.cluster.mutable_collector()->set_retention_minutes(77);
  Prepare(release_, values_);
  Files after = release_.ReadSecret("ripplemap-collector-1");
  EXPECT_THAT(after["config.yaml"], HasSubstr("retention_minutes: 77"));
  after["config.yaml"] = before["config.yaml"];
  EXPECT_EQ(after, before);
  EXPECT_EQ(release_.ReadSecret("ripplemap-trust"), (Files{{"authority.pem", before["authority.pem"]}}));
}

TEST_F(HooksTest, AServerDoesNotListenAtItsBalancersAddress) {
  for (pb::Cluster::Node& node : *values_.cluster.mutable_nodes()) {
    node.set_address(std::string("192.0.2.") + node.name().back());
    node.set_behind_nat(true);
  }
  Prepare(release_, values_);
  const std::string config = release_.ReadSecret("ripplemap-collector-1")["config.yaml"];
  EXPECT_THAT(config, HasSubstr("192.0.2.2:"));
  EXPECT_THAT(config, testing::Not(testing::ContainsRegex("listen: \"?192")));
}

TEST_F(HooksTest, AServerWhoseNodeIsGoneGetsAnother) {
  for (const std::string number : {"1", "2", "3"}) SetZone("node" + number, "zone" + number);
  Deploy();
  cluster_.DeleteNode("node1");
  SetZone("node4", "zone2");
  SetZone("node5", "zone1");
  Deploy();
  EXPECT_EQ(ListServers(release_)[1].node, "node5");
}

TEST_F(HooksTest, TwoServersDisksAreReplacedOnlyOnceTheyAreGivenUp) {
  Deploy();
  for (const char* node : {"node1", "node2"}) cluster_.DeleteNode(node);
  ExpectRefusal({}, "kubectl delete pv --wait=false ripplemap-server-1 ripplemap-server-2");
  for (const char* node : {"node1", "node2"}) cluster_.StartNode(node);
  Deploy();
  for (const char* node : {"node1", "node2"}) cluster_.DeleteNode(node);
  for (const size_t server : {1, 2}) cluster_.Remove(VolumePath(server));
  cluster_.ForgetRecords();
  Deploy();
}

TEST_F(HooksTest, AReleaseTakesAnothersVolumesOnlyOnceTheyAreUnclaimed) {
  Deploy();
  cluster_.Uninstall();
  ExpectRefusal({.name_space = "other", .delete_data = true}, "in the namespace ripplemap");
  cluster_.Uninstall();
  Deploy();
  cluster_.DeleteNamespace();
  Deploy({.name_space = "other"});
}

TEST_F(HooksTest, TheDataIsTakenUpWhateverTheFoldersValue) {
  Deploy({.folder = "/mnt/big"});
  Deploy();
  for (const char* folder : {"/mnt/big", "/mnt/other"}) {
    cluster_.Uninstall();
    Deploy({.folder = folder});
  }
  EXPECT_THAT(cluster_.TakeErrands(), IsEmpty());
}

TEST_F(HooksTest, FoldersOutlastTheNamespace) {
  Deploy();
  cluster_.Uninstall();
  cluster_.DeleteNamespace();
  ExpectRefusal({.storage_class = "fast"}, "servers.storageClass=\"\"");
  Deploy();
}

TEST_F(HooksTest, SoDoAStorageClassesVolumesUntilTheyAreToBeDeleted) {
  Deploy({.storage_class = "fast"});
  cluster_.Uninstall();
  cluster_.DeleteNamespace();
  ExpectRefusal({}, "servers.storageClass=\"fast\"");
  Deploy({.storage_class = "fast", .delete_data = true});
  cluster_.Uninstall();
  EXPECT_EQ(cluster_.Destroyed(), 6U);
}

TEST_F(HooksTest, AnInstallWhoseClaimsWouldPassOverThemIsRefused) {
  Deploy({.storage_class = "fast", .storage_gib = 20});
  cluster_.DeleteNamespace();
  ExpectRefusal({.storage_class = "fast"}, "servers.storageSize=20480Mi");
  Deploy({.storage_class = "fast", .storage_gib = 20});
  cluster_.DeleteNamespace();
  Deploy({.storage_class = "fast", .storage_gib = 10});
}

TEST_F(HooksTest, AnInstallWhoseClaimHasPassedOneOverFailsAndSoDoesTheNextUpgrade) {
  Deploy({.storage_class = "fast"});
  cluster_.DeleteNamespace();
  (*cluster_.Find(cluster_.PathsWith("/persistentvolumes/").at(0)))["misfit"] = true;
  for (int i = 0; i < 2; ++i) ExpectRefusal({.storage_class = "fast"}, "but its claim took");
  EXPECT_EQ(cluster_.Destroyed(), 0U);
}

TEST_F(HooksTest, TheyNeedNoUninstallForThat) {
  Deploy({.storage_class = "fast"});
  cluster_.DeleteNamespace();
  EXPECT_EQ(cluster_.Destroyed(), 0U);
  Deploy({.storage_class = "fast"});
}

TEST_F(HooksTest, NorDoThoseThatAFailedUpgradeHasAdded) {
  Deploy({.storage_class = "fast"});
  cluster_.StopNode("node1");
  ExpectRefusal({.count = 5, .storage_class = "fast"}, "is away");
  cluster_.TakeRecords();
  cluster_.DeleteNamespace();
  EXPECT_EQ(cluster_.Destroyed(), 0U);
}

TEST_F(HooksTest, AnInstallWhoseVolumesNeverComeFails) {
  ExpectRefusal({.storage_class = "fast", .unschedulable = true}, "has no volume yet");
  Deploy({.storage_class = "fast"});
  cluster_.DeleteNamespace();
  EXPECT_EQ(cluster_.Destroyed(), 0U);
}

TEST_F(HooksTest, OnlyAClassThatKeepsAReplacedVolumeIsAccepted) {
  ExpectRefusal({.storage_class = "fast", .accept_deleting_class = false}, "reclaimPolicy: Retain");
  Deploy({.storage_class = "kept", .accept_deleting_class = false});
  release_.Delete(cluster_.PathsWith("/persistentvolumes/").at(0));
  release_.Delete(release_.Path("persistentvolumeclaims", "data-" + PodName(1)));
  release_.Delete(release_.Path("pods", PodName(1)));
  cluster_.Pass(kMinute);
  ASSERT_TRUE(cluster_.Serves());
  cluster_.DeleteNamespace();
  EXPECT_EQ(cluster_.PathsWith("/persistentvolumes/").size(), 3U);
}

TEST_F(HooksTest, AForgottenSiteIsRefused) {
  Deploy({.site = "east"});
  ExpectRefusal({}, "set site=\"east\"");
  cluster_.DeleteNamespace();
  ExpectRefusal({}, "set site=\"east\"");
  Deploy({.site = "east"});
}

TEST_F(HooksTest, AClusterKeepsItsName) {
  Deploy({.cluster_name = "east"});
  ExpectRefusal({}, "set clusterName=\"east\"");
  Deploy({.cluster_name = "east", .delete_data = true});
  cluster_.Uninstall();
  cluster_.ForgetRecords();
  Deploy();
  cluster_.DeleteNamespace();
  ExpectRefusal({.cluster_name = "east"}, "set clusterName=\"\"");
  Deploy();
}

TEST_F(HooksTest, SoDoesOneWhoseVolumesAreOf040) {
  Deploy();
  for (const size_t server : {1, 2, 3})
    (*cluster_.Find(VolumePath(server)))["metadata"]["annotations"].erase("ripplemap.io/cluster-name");
  ExpectRefusal({.cluster_name = "east"}, "set clusterName=\"\"");
  Deploy();
}

TEST_F(HooksTest, AnUpgradeRaisesTheBoundOfFullServers) {
  Deploy({.folder_mib = 1});
  for (const size_t server : {2, 3}) cluster_.Fill(server, 1);
  Deploy({.folder_mib = 2});
  for (const size_t server : {1, 2, 3}) cluster_.Fill(server, 2);
  Deploy({.folder_mib = 3});
}

TEST_F(HooksTest, AFullServerIsNotStoppedWhileAnotherIsAway) {
  Deploy({.folder_mib = 1});
  cluster_.Fill(2, 1);
  cluster_.StopNode("node1");
  EXPECT_EQ(Restarted([&] { ExpectRefusal({.folder_mib = 2}, "ripplemap-server-1-0 is away"); }), 0U);
}

TEST_F(HooksTest, AnInstallNeedsEveryServerThatHasData) {
  Deploy({.count = 5, .controllers = 4});
  cluster_.DeleteNamespace();
  for (const Choices& fewer : {Choices(), Choices{.count = 4, .controllers = 4}, Choices{.count = 5}})
    ExpectRefusal(fewer, "servers.count=5 and servers.controllers=4");
  Deploy({.count = 5, .controllers = 4});
}

TEST_F(HooksTest, AVolumeOf040CountsUnlessTheConfigsLeaveItOut) {
  const auto uninstall_as_040 = [&] {
    cluster_.Uninstall();
    for (const size_t server : {1, 2, 3, 4})
      (*cluster_.Find(VolumePath(server)))["metadata"]["annotations"].erase("ripplemap.io/holds-v1");
  };
  Deploy({.count = 4});
  Deploy();
  uninstall_as_040();
  Deploy();
  uninstall_as_040();
  cluster_.DeleteNamespace();
  ExpectRefusal({}, "servers.count=4");
}

TEST_F(HooksTest, ServersComeAtOnceAndLeaveOneAtATime) {
  Deploy();
  Deploy({.count = 5});
  ExpectRefusal({}, "servers.count=5");
  cluster_.StopNode("node1");
  ExpectRefusal({.count = 4}, "ripplemap-server-1-0 is away");
  cluster_.StartNode("node1");
  ExpectRefusal({.count = 4, .unschedulable = true}, "no further server is restarted");
  ExpectRefusal({}, "servers.count=5");
  Deploy({.count = 4});
  Deploy();
  cluster_.DeleteNamespace();
  Deploy();
}

TEST_F(HooksTest, ServersThatNeverRanLeaveTogether) {
  Deploy();
  ExpectRefusal({.count = 5, .unschedulable = true}, "no further server is restarted");
  Deploy();
  EXPECT_EQ(cluster_.PathsWith("/persistentvolumes/").size(), 3U);
}

TEST_F(HooksTest, ARollRemovesTheServersThatHelmHasLeft) {
  Deploy({.count = 4});
  for (const size_t server : {3, 4})
    cluster_.Put(release_.Path("statefulsets", ServerName(server), "apis/apps/v1"), Object::object());
  values_.digest = ValuesFor({.count = 4}).digest;
  Roll(release_, values_);
  EXPECT_THAT(cluster_.PathsWith("/statefulsets/"), ElementsAre(HasSubstr(ServerName(3))));
}

TEST_F(HooksTest, PendingServersThatMayHaveRunLeaveOnlyOnceTheyAreGivenUp) {
  Deploy({.count = 5});
  ExpectRefusal({.count = 5, .unschedulable = true}, "no further server is restarted");
  for (const size_t server : {4, 5}) cluster_.Remove(release_.Path("pods", PodName(server)));
  cluster_.Pass(kMinute);
  ExpectRefusal({}, "kubectl delete pv --wait=false ripplemap-server-4 ripplemap-server-5");
  // Now each has the first pod of a claim, but not of its volume.
  cluster_.DeleteNamespace();
  cluster_.Deploy({.count = 5, .unschedulable = true});
  cluster_.Pass(kMinute);
  ExpectRefusal({}, "kubectl delete pv --wait=false ripplemap-server-4 ripplemap-server-5");
  for (const size_t server : {4, 5}) cluster_.Remove(VolumePath(server));
  cluster_.ForgetRecords();
  Deploy();
}

TEST_F(HooksTest, OnlyOutdatedServersAreRestarted) {
  Deploy();
  EXPECT_EQ(Restarted([&] { Deploy(); }), 0U);
  // Helm's patience ends in the middle of a roll.
  size_t restarted = 0;
  for (int requests = 40; restarted == 0; requests += 5) {
    cluster_.KillHookAfter(requests);
    restarted = Restarted([&] { EXPECT_THROW(cluster_.Deploy({.image = 1}), Killed); });
    cluster_.Pass(kMinute);
  }
  ASSERT_LT(restarted, 3U);
  cluster_.EndFaults();
  EXPECT_LE(Restarted([&] { Deploy({.image = 1}); }), 2U);
  // The configs change here, though the values don't.
  for (const std::string number : {"1", "2", "3"}) SetZone("node" + number, "zone" + number);
  EXPECT_EQ(Restarted([&] { Deploy({.image = 1}); }), 3U);
}

TEST_F(HooksTest, ASelectedNodeIsUsableOnlyIfItsTaintsAreTolerated) {
  (*cluster_.Find("/api/v1/nodes/node1"))["spec"]["taints"] =
      Object::parse(R"([{"key": "gpu", "value": "a", "effect": "NoSchedule"}])");
  const auto is_usable = [&](const char* tolerations) {
    return ListCandidates(release_, "kubernetes.io/arch=amd64", tolerations).at(0).usable;
  };
  for (const char* others :
       {"[]", R"([{"key": "gpu", "value": "b"}])", R"([{"key": "x", "operator": "Exists"}])",
        R"([{"operator": "Exists", "effect": "NoExecute"}])"})
    EXPECT_FALSE(is_usable(others)) << others;
  for (const char* its : {R"([{"key": "gpu", "value": "a"}])", R"([{"operator": "Exists"}])"})
    EXPECT_TRUE(is_usable(its)) << its;
}

TEST_F(HooksTest, AControllerComesAndLeavesThoughSomeDetectorsDoNotKnowOfIt) {
  for (const size_t controllers : {3, 4, 3}) Deploy({.count = 4, .controllers = controllers});
}

TEST_F(HooksTest, NoServingServerIsRestartedWhileAnotherIsAway) {
  Deploy();
  // At first the others are not ready. Then all three seem to be, until the node's silence is noticed.
  Choices next;
  for (const Micros away : {0 * kSecond, 6 * kSecond, 34 * kSecond, 2 * kMinute}) {
    cluster_.StopNode("node3");
    cluster_.Pass(away);
    ++next.image;
    EXPECT_EQ(Restarted([&] { ExpectRefusal(next, "ripplemap-server-3-0 is away"); }), 0U);
    cluster_.StartNode("node3");
    EXPECT_EQ(Restarted([&] { Deploy(next); }), 3U);
  }
}

TEST_F(HooksTest, AMistakeStopsOneServerAndTheNextUpgradeMendsIt) {
  Deploy();
  for (const Choices& mistake : {Choices{.unschedulable = true}, Choices{.crashing = true}}) {
    for (const size_t restarts : {1, 0})
      EXPECT_EQ(Restarted([&] { ExpectRefusal(mistake, "ripplemap-server-1-0 is away or not healthy"); }),
                restarts);
    Deploy();
  }
}

TEST_F(HooksTest, AnUpgradeMendsAnInstallWhoseServersAreAllBroken) {
  for (const Choices& mistake : {Choices{.unschedulable = true}, Choices{.crashing = true}}) {
    cluster_.Deploy(mistake);
    cluster_.Pass(kMinute);
    Deploy();
    cluster_.Uninstall();
  }
}

TEST_F(HooksTest, AgentsAreRestartedOnlyForNewSettingsThatAllControllersHave) {
  const auto restarted = [&] {
    return (*cluster_.Find(cluster_.PathsWith("daemonsets/ripplemap-agent").at(0)))["spec"].contains(
        "template");
  };
  Deploy();
  Deploy();
  ExpectRefusal({.unschedulable = true, .spool_mib = 32}, "no further server");
  EXPECT_FALSE(restarted());
  Deploy({.spool_mib = 32});
  EXPECT_TRUE(restarted());
}

TEST_F(HooksTest, AgentsKeepTheirPodsUntilEveryServerIsUpgraded) {
  const auto keep_their_pods = [&] {
    Object& agents = *cluster_.Find(cluster_.PathsWith("daemonsets/ripplemap-agent").at(0));
    return agents["spec"]["updateStrategy"]["type"] == "OnDelete";
  };
  Deploy();
  EXPECT_FALSE(keep_their_pods());
  ExpectRefusal({.unschedulable = true}, "no further server");
  EXPECT_TRUE(keep_their_pods());
  Deploy();
  EXPECT_FALSE(keep_their_pods());
}

TEST_F(HooksTest, AnInstallOrUpgradeEndsWhatAnUninstallLeftRunning) {
  for (const char* name_space : {"ripplemap", "other"}) {
    cluster_.LeaveOldSweeper(name_space);
    cluster_.Put(release_.Path("jobs", "ripplemap-clear", "apis/batch/v1"), Object::object());
    Deploy();
    for (const char* node : {"node1", "node2", "node3"}) cluster_.StartNode(node);
    EXPECT_EQ(cluster_.Destroyed(), 0U);
    EXPECT_THAT(cluster_.PathsWith("/jobs/"), IsEmpty());
  }
}

TEST_F(HooksTest, HooksOutlastARestartOfTheApiServer) {
  for (int requests = 0; requests < 30; ++requests) {
    cluster_.RestartAfter(requests);
    Deploy();
    cluster_.RestartAfter(requests);
    cluster_.Uninstall();
    EXPECT_THAT(cluster_.PathsWith("/daemonsets/"), IsEmpty());
  }
}

TEST_F(HooksTest, TheOrderToDeleteActsOnTheVolumesFoldersAlone) {
  Deploy({.folder = "/mnt/big"});
  Deploy({.count = 4});
  Deploy({.folder = "/mnt/other", .delete_data = true});
  cluster_.Uninstall();
  EXPECT_THAT(cluster_.TakeErrands(), ElementsAre("erase node1:/mnt/big/ripplemap-server-1",
                                                  "erase node2:/mnt/big/ripplemap-server-2",
                                                  "erase node3:/mnt/big/ripplemap-server-3",
                                                  "erase node4:/var/lib/servers/ripplemap-server-4"));
  EXPECT_THAT(cluster_.PathsWith("persistentvolume"), IsEmpty());
}

TEST_F(HooksTest, ItDeletesNothingWhileAServersNodeIsSilent) {
  Deploy({.delete_data = true});
  cluster_.StopNode("node2");
  EXPECT_THAT([&] { cluster_.Uninstall(); }, FailsWith("no data is deleted"));
  cluster_.StartNode("node2");
  Deploy();
}

TEST_F(HooksTest, ADeletionThatIsCutShortReachesNoLaterInstall) {
  std::set<std::string> outcomes;
  for (int requests = 0; !outcomes.contains("deleted"); ++requests) {
    Deploy({.delete_data = true});
    cluster_.KillHookAfter(requests);
    try {
      cluster_.Uninstall();
      outcomes.insert("deleted");
    } catch (const Killed&) {
      outcomes.insert("killed");
    }
    cluster_.EndFaults();
    try {
      cluster_.Deploy({.delete_data = true});
    } catch (const Error& error) {
      ASSERT_THAT(error.what(), HasSubstr("began to delete"));
      outcomes.insert("refused");
      cluster_.Uninstall();
    }
    if (cluster_.Destroyed() == cluster_.Unserved()) cluster_.ForgetRecords();  // all of them, or else none
    Deploy();
  }
  EXPECT_THAT(outcomes, ElementsAre("deleted", "killed", "refused"));
}

}  // namespace
}  // namespace ripplemap::chart
