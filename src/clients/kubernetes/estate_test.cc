#include "clients/kubernetes/estate.h"

#include <gmock/gmock.h>

#include "clients/kubernetes/testing/samples.h"

namespace ripplemap::kubernetes {
namespace {
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;
using testing::UnorderedElementsAre;

pb::KubernetesCluster Cluster(const std::string& name = "") {
  pb::KubernetesCluster cluster;
  cluster.set_name(name);
  cluster.set_site("east");
  cluster.set_own_namespace("ripplemap");
  cluster.add_exempt_namespaces("bank-*");
  return cluster;
}

Object Annotated(Object object, const std::string& value, const std::string& key = "ripplemap.io/budget") {
  object["metadata"]["annotations"][key] = value;
  return object;
}

// Applies the reports as the leader does.
class EstateTest : public testing::Test {
 protected:
  EstateTest() { Put("Namespace", Named("shop", "")); }

  void Put(std::string_view kind, const Object& object) {
    estate_->Put(kind, JsonParser().Parse(object.dump()), now_);
  }
  void Remove(std::string_view kind, const std::string& uid) { estate_->Remove(kind, uid, now_); }

  pb::SourceReport Take(Micros lag = kSecond) {
    pb::SourceReport report = estate_->TakeChanges(now_ - lag);
    for (const pb::Workload& workload : report.workloads()) workloads_[workload.name()] = workload;
    for (const pb::WorkloadInstance& instance : report.instances()) instances_[instance.id()] = instance;
    for (const std::string& name : report.gone_workloads()) workloads_.erase(name);
    for (const std::string& id : report.gone_instances()) instances_.at(id).set_end_us(now_);
    return report;
  }

  // -1 for none.
  int BudgetOf(const std::string& name) {
    Take(0);
    return workloads_.at(name).has_budget_ppm() ? static_cast<int>(workloads_.at(name).budget_ppm()) : -1;
  }

  std::vector<std::string> RoutesTo(const std::string& name) {
    Take(0);
    std::vector<std::string> routes;
    for (const pb::Workload::Shared& shared : workloads_.at(name).shared())
      routes.push_back(shared.address() + ":" + std::to_string(shared.port()) + ">" +
                       std::to_string(shared.target_port()));
    return routes;
  }

  Micros now_ = 1000 * kSecond;
  std::optional<Estate> estate_{Cluster()};
  std::map<std::string, pb::Workload> workloads_;
  std::map<std::string, pb::WorkloadInstance> instances_;
};

class RenamedCluster : public EstateTest {
 protected:
  RenamedCluster() {
    PutAll("server");
    WatchAs("east");
  }
  void WatchAs(const std::string& cluster, const std::string& pod = "server") {
    pb::Leases known;
    for (const auto& [name, workload] : workloads_) *known.add_workloads() = workload;
    for (const auto& [id, instance] : instances_) *known.add_instances() = instance;
    estate_.emplace(Cluster(cluster), known);
    PutAll(pod);
  }
  void PutAll(const std::string& pod) {
    Put("Namespace", Named("shop", ""));
    for (const char* name : {"orders", "idle"}) Put("Deployment", SampleDeployment(name));
    Put("Pod", PodOf("orders", pod));
    Take(0);
  }
};

TEST_F(RenamedCluster, APodBringsItsBudget) {
  EXPECT_THAT(workloads_.at("east/shop/orders").origins(), ElementsAre("shop/orders"));
}

TEST_F(RenamedCluster, AWorkloadWithNoPodKeepsItsBudget) {
  EXPECT_THAT(workloads_.at("east/shop/idle").origins(), ElementsAre("shop/idle"));
  WatchAs("east", "another pod");
  EXPECT_THAT(workloads_.at("east/shop/idle").origins(), ElementsAre("shop/idle")) << "after a failover";
  WatchAs("west", "another pod");
  EXPECT_THAT(workloads_.at("west/shop/idle").origins(), ElementsAre("east/shop/idle", "shop/idle"));
}

TEST_F(RenamedCluster, AnotherClusterWithTheSameWorkloadsInheritsNothing) {
  WatchAs("west", "another pod");
  EXPECT_THAT(workloads_.at("west/shop/idle").origins(), IsEmpty());
  EXPECT_THAT(workloads_.at("west/shop/orders").origins(), IsEmpty());
}

TEST_F(EstateTest, ARolloutKeepsTheWorkload) {
  Object deployment = SampleDeployment("orders");
  deployment["metadata"]["labels"]["team"] = "pay";
  Put("Deployment", deployment);
  Put("Pod", PodOf("orders", "old"));
  Take();
  Put("Pod", PodOf("orders", "new", "10.1.0.3", "5b8d7"));
  Remove("Pod", "old");
  Take();
  ASSERT_THAT(workloads_, ElementsAre(Key("shop/orders")));
  EXPECT_THAT(workloads_["shop/orders"].labels(),
              UnorderedElementsAre(Pair("app", "orders"), Pair("team", "pay"), Pair("namespace", "shop")));
  EXPECT_THAT(workloads_["shop/orders"].kubernetes().selector(), ElementsAre(Pair("app", "orders")));
  EXPECT_EQ(instances_["old"].end_us(), now_);
  EXPECT_EQ(instances_["new"].workload(), "shop/orders");
  EXPECT_EQ(instances_["new"].start_us(), 100 * kSecond);
  EXPECT_THAT(instances_["new"].addresses(), ElementsAre("10.1.0.3"));

  Put("Pod", PodOf("orders", "new", "10.1.0.3", "5b8d7"));
  EXPECT_EQ(Take().ByteSizeLong(), 0);
}

TEST_F(EstateTest, AnExpressionWithOneValueFixesItsLabel) {
  Object deployment = SampleDeployment("orders");
  deployment["spec"]["selector"] = Object::parse(R"({"matchExpressions": [
      {"key": "app", "operator": "In", "values": ["orders"]},
      {"key": "tier", "operator": "In", "values": ["a", "b"]},
      {"key": "track", "operator": "NotIn", "values": ["canary"]}]})");
  Put("Deployment", deployment);
  Take();
  EXPECT_THAT(workloads_["shop/orders"].kubernetes().selector(), ElementsAre(Pair("app", "orders")));
}

TEST(LastingName, IsTheSameForEachRun) {
  for (const char* name : {"db-migrate-17", "db-migrate-2027-01-08", "db-migrate-v1.4.2",
                           "db-migrate-3fa9c1e", "db-migrate-x2k4z"})
    EXPECT_EQ(LastingName({"Job", name}), "db-migrate");
  EXPECT_EQ(LastingName({"Workflow", "etl-1799434440"}), "etl");
  for (const Maker& maker : {Maker{"Job", "copy-to-s3"},
                             {"Job", "2027"},
                             {"Job", "load-facade"},
                             {"Cluster", "pg-15"},
                             {"Deployment", "api-20270108"}})
    EXPECT_EQ(LastingName(maker), maker.name);
}

TEST_F(EstateTest, AReplicaSetOfItsOwnCanBeExempted) {
  Put("Pod", MadeBy(SamplePod("plain-x2k4z"), "ReplicaSet", "plain"));
  EXPECT_THAT(Take().workloads(), IsEmpty());
  Put("ReplicaSet", Annotated(SampleDeployment("plain"), "exempt"));
  EXPECT_EQ(BudgetOf("shop/plain"), 0);
}

TEST_F(EstateTest, ARelabelledPodLeavesItsWorkloadAndKeepsItsExemption) {
  Put("Deployment", Annotated(SampleDeployment("orders"), "exempt"));
  Object pod = PodOf("orders", "sick");
  pod["metadata"]["labels"]["app"] = "debug";
  Put("Pod", pod);
  Take();
  EXPECT_THAT(workloads_["shop/orders"].labels(), testing::Contains(Pair("app", "orders")));
  pod["metadata"].erase("ownerReferences");
  pod["metadata"]["generateName"] = "orders-7d9f8-";
  Put("Pod", pod);
  EXPECT_EQ(BudgetOf("shop/orders-released"), 0);
  EXPECT_EQ(instances_["sick"].workload(), "shop/orders-released");
}

TEST_F(EstateTest, NamesPodsOfEveryMake) {
  Put("Pod", MadeBy(SamplePod("db-0"), "StatefulSet", "db"));
  Put("Pod", MadeBy(SamplePod("log-x2k4z"), "DaemonSet", "log"));
  Put("Job", Named("backup-20270108"));
  Put("Pod", MadeBy(SamplePod("backup-20270108-x2k4z"), "Job", "backup-20270108"));
  Put("Pod", MadeBy(SamplePod("plain-x2k4z"), "ReplicaSet", "plain"));
  Put("Pod", SamplePod("debug"));
  Object generated = SamplePod("runner-x2k4z");
  generated["metadata"]["generateName"] = "runner-";
  Put("Pod", generated);
  Put("Pod",
      Annotated(MadeBy(SamplePod("etcd-node1"), "Node", "node1"), "hash", "kubernetes.io/config.mirror"));
  Put("Pod", Named("unscheduled"));
  Take(0);
  EXPECT_THAT(workloads_, ElementsAre(Key("shop/backup"), Key("shop/db"), Key("shop/debug"), Key("shop/etcd"),
                                      Key("shop/log"), Key("shop/plain"), Key("shop/runner")));
  EXPECT_EQ(instances_["etcd-node1"].pod_uid(), "hash");
}

TEST_F(EstateTest, ARunOfACronJobHasItsNameAndExemptionInAnyOrder) {
  Object pod = MadeBy(SamplePod("run"), "Job", "report-29990391");
  pod["metadata"]["labels"]["job-name"] = "report-29990391";
  const std::vector<std::function<void()>> streams = {
      [&] { Put("Pod", pod); },
      [&] {
        Put("Job", MadeBy(Named("report-29990391"), "CronJob", "report"));
        Remove("Job", "report-29990391");
      },
      [&] { Put("CronJob", Annotated(Named("report"), "exempt")); },
      [&] { Put("Namespace", Named("shop", "")); }};
  std::array order = {0, 1, 2, 3};
  do {
    estate_.emplace(Cluster());
    instances_.clear();
    workloads_.clear();
    for (const int stream : order) {
      streams[stream]();
      Take();
      EXPECT_TRUE(instances_.empty() || workloads_["shop/report"].has_budget_ppm());
    }
    EXPECT_THAT(workloads_, ElementsAre(Key("shop/report")));
    EXPECT_EQ(instances_["run"].workload(), "shop/report");
  } while (std::ranges::next_permutation(order).found);

  Remove("Pod", "run");
  Take(0);
  EXPECT_THAT(workloads_, ElementsAre(Key("shop/report")));
  Remove("CronJob", "report");
  Take(0);
  EXPECT_THAT(workloads_, IsEmpty());
}

TEST_F(EstateTest, TheStrictestBudgetHoldsUntilTheLastPodEnds) {
  Put("Deployment", SampleDeployment("orders"));
  Put("Pod", PodOf("orders", "a"));
  EXPECT_EQ(BudgetOf("shop/orders"), -1);
  Put("Namespace", Annotated(Named("shop", ""), "1%"));
  EXPECT_EQ(BudgetOf("shop/orders"), 10'000);
  Put("Pod", Annotated(PodOf("orders", "b"), "0.5%"));
  EXPECT_EQ(BudgetOf("shop/orders"), 5'000);
  Remove("Pod", "b");
  EXPECT_EQ(BudgetOf("shop/orders"), 10'000);
  Put("Deployment", Annotated(SampleDeployment("orders"), "exempt"));
  EXPECT_EQ(BudgetOf("shop/orders"), 0);
  Remove("Deployment", "orders");
  EXPECT_EQ(BudgetOf("shop/orders"), 0);
}

TEST_F(EstateTest, AnAnnotationThatCannotBeReadExempts) {
  for (const char* value : {"Exempt!", "", "3%", "nan%", "-1%"}) {
    Put("Deployment", Annotated(SampleDeployment("orders"), value));
    EXPECT_EQ(BudgetOf("shop/orders"), 0) << value;
  }
  Put("Deployment", Annotated(SampleDeployment("orders"), "long", "ripplemap.io/longest-request"));
  EXPECT_EQ(BudgetOf("shop/orders"), 0);
  Put("Deployment", Annotated(SampleDeployment("orders"), "5s", "ripplemap.io/longest-request"));
  EXPECT_EQ(BudgetOf("shop/orders"), -1);
  EXPECT_EQ(workloads_["shop/orders"].longest_request_ms(), 5000);
}

TEST_F(EstateTest, SomeNamespacesAreExemptWhateverTheyAsk) {
  for (const std::string name_space : {"kube-system", "ripplemap", "bank-eu"}) {
    Put("Deployment", Annotated(Named(name_space + "-app", name_space), "full"));
    EXPECT_EQ(BudgetOf(name_space + "/" + name_space + "-app"), 0);
  }
}

TEST_F(EstateTest, AFinishedPodKeepsItsAddressUntilItsEnd) {
  Object pod = SamplePod("once");
  Put("Pod", pod);
  Take();
  pod["status"].erase("podIPs");
  pod["status"]["phase"] = "Succeeded";
  pod["status"]["containerStatuses"][0]["state"]["terminated"]["finishedAt"] = "1970-01-01T00:01:45Z";
  Put("Pod", pod);
  Take();
  Remove("Pod", "once");
  Take();
  EXPECT_EQ(instances_["once"].end_us(), 106 * kSecond);
  EXPECT_THAT(instances_["once"].addresses(), ElementsAre("10.1.0.2"));
}

TEST_F(EstateTest, APodThatComesAndGoesBetweenReportsIsReported) {
  Put("Pod", SamplePod("brief"));
  Remove("Pod", "brief");
  const pb::SourceReport report = Take();
  EXPECT_EQ(instances_["brief"].end_us(), now_);
  EXPECT_EQ(report.workloads_size(), 1);
  Take();
  EXPECT_THAT(workloads_, IsEmpty());
}

TEST_F(EstateTest, ANewAddressIsANewLease) {
  Put("Pod", SamplePod("db"));
  Take();
  Put("Pod", SamplePod("db", "10.1.0.9"));
  const pb::WorkloadInstance second = Take().instances().at(0);
  EXPECT_EQ(instances_["db"].end_us(), now_);
  EXPECT_THAT(instances_["db"].addresses(), ElementsAre("10.1.0.2"));
  EXPECT_EQ(second.pod_uid(), "db");
  EXPECT_EQ(second.start_us(), now_ - kKubeletLag);
  Put("Pod", SamplePod("db", "10.1.0.9"));
  EXPECT_EQ(Take().ByteSizeLong(), 0);
}

TEST_F(EstateTest, APodOnTheHostsNetworkHasOnlyItsPorts) {
  Object pod = SamplePod("dns", "10.0.0.1");
  pod["spec"]["hostNetwork"] = true;
  Object& sidecar = pod["spec"]["initContainers"][0];
  sidecar["ports"] = {{{"containerPort", 53}, {"protocol", "UDP"}},
                      {{"containerPort", 81}, {"name", "health"}}};
  sidecar["livenessProbe"]["httpGet"]["port"] = "health";
  Put("Pod", pod);
  Take();
  EXPECT_THAT(instances_["dns"].addresses(), IsEmpty());
  ASSERT_EQ(instances_["dns"].host_ports_size(), 2);
  EXPECT_TRUE(instances_["dns"].host_ports(0).udp());
  EXPECT_THAT(workloads_["shop/dns"].probe_ports(), ElementsAre(81));
}

TEST_F(EstateTest, AServiceLeadsToTheWorkloadsOfItsEndpoints) {
  Object service = Named("front");
  service["spec"]["clusterIPs"][0] = "10.96.0.5";
  service["spec"]["ports"][0] = {{"name", "web"}, {"port", 80}, {"nodePort", 30080}};
  Object slice = Named("front-x2k4z");
  slice["metadata"]["labels"]["kubernetes.io/service-name"] = "front";
  slice["ports"][0] = {{"name", "web"}, {"port", 8080}};
  slice["endpoints"][0]["targetRef"] = {{"kind", "Pod"}, {"uid", "blue"}};
  Put("EndpointSlice", slice);
  Take();
  Put("Pod", SamplePod("blue"));
  Put("Pod", SamplePod("green"));
  Put("Service", service);
  EXPECT_THAT(RoutesTo("shop/blue"), ElementsAre(":30080>8080", "10.96.0.5:80>8080"));

  slice["endpoints"][0]["targetRef"]["uid"] = "green";
  Put("EndpointSlice", slice);
  EXPECT_THAT(RoutesTo("shop/blue"), IsEmpty());
  service["metadata"]["uid"] = "successor";
  service["spec"]["clusterIPs"][0] = "None";
  Put("Service", service);
  Remove("Service", "front");
  EXPECT_THAT(RoutesTo("shop/green"), ElementsAre(":30080>8080"));
  Remove("Service", "successor");
  EXPECT_THAT(RoutesTo("shop/green"), IsEmpty());
}

TEST_F(EstateTest, ANodesGatewaysDependOnItsNetworkPlugin) {
  Object node = SampleNode("node1");
  node["spec"]["podCIDRs"][0] = "10.1.5.0/24";
  Put("Node", node);
  EXPECT_THAT(Take().hosts().at(0).gateways(), ElementsAre("10.1.5.0", "10.1.5.1"));
  Put("Node", Annotated(node, "10.1.77.64", "projectcalico.org/IPv4VXLANTunnelAddr"));
  const pb::SourceHost host = Take().hosts().at(0);
  EXPECT_THAT(host.gateways(), ElementsAre("10.1.77.64"));
  EXPECT_THAT(host.pod_ranges(), IsEmpty());
  Put("Node", Annotated(Annotated(node, "10.0.0.1/24", "projectcalico.org/IPv4Address"), "vxlan",
                        "flannel.alpha.coreos.com/backend-type"));
  EXPECT_THAT(Take().hosts().at(0).pod_ranges(), ElementsAre("10.1.5.0/24"));
}

TEST_F(EstateTest, ANamedClusterPrefixesItsNamesAndASilentNodeIsInDoubt) {
  estate_.emplace(Cluster("west"));
  Object node = SampleNode("node1");
  Put("Node", node);
  Put("Pod", SamplePod("db"));
  const pb::SourceHost host = Take(0).hosts().at(0);
  EXPECT_EQ(host.name(), "west/node1");
  EXPECT_THAT(host.addresses(), ElementsAre("10.0.0.1"));
  EXPECT_EQ(host.doubt(), "");
  EXPECT_EQ(instances_["db"].host(), "west/node1");
  EXPECT_EQ(instances_["db"].workload(), "west/shop/db");
  node["status"]["conditions"][0]["status"] = "Unknown";
  Put("Node", node);
  EXPECT_NE(Take().hosts().at(0).doubt(), "");
  Remove("Node", "node1");
  EXPECT_THAT(Take().gone_hosts(), ElementsAre("west/node1"));
}

class FailingOver : public EstateTest {
 protected:
  void FailOver() {
    Take(0);
    pb::Leases known;
    for (const auto& [name, workload] : std::exchange(workloads_, {})) *known.add_workloads() = workload;
    for (const auto& [id, instance] : instances_) *known.add_instances() = instance;
    estate_.emplace(Cluster(), known);
    Put("Namespace", Named("shop", ""));
  }
  static Object Released() {
    Object pod = PodOf("orders", "sick");
    pod["metadata"]["labels"]["app"] = "debug";
    pod["metadata"].erase("ownerReferences");
    pod["metadata"]["generateName"] = "orders-7d9f8-";
    return pod;
  }

  const Object exempt_ = Annotated(SampleDeployment("orders"), "exempt");
};

TEST_F(FailingOver, APodThatWasReleasedUnseenHasItsOriginsLimits) {
  Put("Pod", Released());
  EXPECT_EQ(BudgetOf("shop/orders-released"), -1);
  EXPECT_THAT(workloads_["shop/orders-released"].origins(), ElementsAre("shop/orders"));
  Put("Deployment", exempt_);
  EXPECT_EQ(BudgetOf("shop/orders-released"), 0);
}

TEST_F(FailingOver, APodKeepsTheExemptionOfAMakerThatIsGone) {
  for (const Object& pod : {PodOf("orders", "sick"), Released()}) {
    Put("Deployment", exempt_);
    Put("Pod", PodOf("orders", "sick"));
    for (int term = 0; term < 3; ++term) {
      FailOver();
      Put("Pod", pod);
      Take(0);
      EXPECT_EQ(BudgetOf(instances_["sick"].workload()), 0);
    }
  }
}

TEST_F(FailingOver, AnExemptionThatWasLiftedBetweenTwoLeadersIsLifted) {
  Put("Deployment", exempt_);
  Put("Pod", PodOf("orders", "a"));
  FailOver();
  Put("Deployment", SampleDeployment("orders"));
  Put("Pod", PodOf("orders", "a"));
  EXPECT_EQ(BudgetOf("shop/orders"), -1);
}

TEST_F(EstateTest, WhatACustomResourceOwnsIsOnlyWatchedUntilItHasABudgetOfItsOwn) {
  Object owned = MadeBy(SampleDeployment("queue"), "Kafka", "main");
  owned["metadata"]["ownerReferences"][0]["apiVersion"] = "kafka.example.io/v1";
  Object pod = PodOf("orders", "a");
  pod["metadata"]["ownerReferences"][0]["apiVersion"] = "apps/v1";
  Put("Deployment", owned);
  Put("Pod", pod);
  Take(0);
  EXPECT_TRUE(workloads_["shop/queue"].watched_only());
  EXPECT_FALSE(workloads_.at("shop/orders").watched_only());
  Put("Deployment", Annotated(owned, "full"));
  Take(0);
  EXPECT_FALSE(workloads_["shop/queue"].watched_only());
}

TEST_F(EstateTest, OnePodsShortLongestRequestDoesNotReplaceAnothersDefault) {
  Put("Pod", Annotated(PodOf("orders", "a"), "2ms", "ripplemap.io/longest-request"));
  Take(0);
  EXPECT_EQ(workloads_["shop/orders"].longest_request_ms(), 2);
  Put("Pod", PodOf("orders", "b"));
  Take(0);
  EXPECT_EQ(workloads_["shop/orders"].longest_request_ms(), 0);
}

TEST_F(EstateTest, APodWhoseSandboxHasDiedHasNoAddressUntilItTellsItsNext) {
  Object pod = SamplePod("db");
  Put("Pod", pod);
  Take(0);
  pod["status"]["conditions"][0] = {{"type", "PodReadyToStartContainers"}, {"status", "False"}};
  Put("Pod", pod);
  const pb::SourceReport lost = Take(0);
  EXPECT_THAT(lost.gone_instances(), ElementsAre("db"));
  ASSERT_EQ(lost.instances_size(), 1);
  EXPECT_THAT(lost.instances(0).addresses(), IsEmpty());
  now_ += kMinute;
  Put("Pod", SamplePod("db", "10.1.0.3"));
  Take(0);
  EXPECT_THAT(instances_[lost.instances(0).id()].addresses(), ElementsAre("10.1.0.3"));
  EXPECT_EQ(instances_[lost.instances(0).id()].start_us(), lost.instances(0).start_us());
}

TEST_F(EstateTest, ANewWatchGoesOnWithTheLeaseOfAPodsLatestSandbox) {
  for (const char* address : {"10.1.0.2", "10.1.0.3", "10.1.0.4"}) {
    Put("Pod", SamplePod("db", address));
    Take(0);
    now_ += kMinute;
  }
  pb::Leases known;
  *known.add_workloads() = workloads_.at("shop/db");
  std::string open;
  for (const auto& [id, instance] : instances_) {
    *known.add_instances() = instance;
    if (instance.end_us() == 0) open = instance.DebugString();
  }
  estate_.emplace(Cluster(), known);
  Put("Pod", SamplePod("db", "10.1.0.4"));
  EXPECT_EQ(Take(0).instances().at(0).DebugString(), open);
}

TEST_F(EstateTest, AServiceWithNoEndpointsLeadsToTheWorkloadsThatItSelects) {
  for (const char* name : {"orders", "other"}) Put("Deployment", SampleDeployment(name));
  Take(0);
  Object service = Named("front");
  service["spec"] = Object::parse(
      R"({"selector": {"app": "orders"}, "clusterIPs": ["10.96.0.9"], "ports": [{"port": 80, "targetPort": 8080}]})");
  Put("Service", service);
  EXPECT_THAT(RoutesTo("shop/orders"), ElementsAre("10.96.0.9:80>8080"));
  EXPECT_THAT(RoutesTo("shop/other"), IsEmpty());

  Object slice = Named("front-1");
  slice["metadata"]["labels"]["kubernetes.io/service-name"] = "front";
  Object filled = slice;
  filled["ports"][0]["port"] = 8080;
  filled["endpoints"][0]["targetRef"] = {{"kind", "Pod"}, {"uid", "stand-in"}};
  Put("Pod", SamplePod("stand-in"));
  Put("EndpointSlice", filled);
  EXPECT_THAT(RoutesTo("shop/orders"), IsEmpty());
  Put("EndpointSlice", slice);
  EXPECT_THAT(RoutesTo("shop/orders"), ElementsAre("10.96.0.9:80>8080"));
  Remove("Service", "front");
  EXPECT_THAT(RoutesTo("shop/orders"), IsEmpty());
}

TEST(StartOf, IsWhenAPodThatWaitedFirstRan) {
  Object pod = SamplePod("db");
  const auto start = [&] { return StartOf(JsonParser().Parse(pod.dump())) / kSecond; };
  Object& container = pod["status"]["containerStatuses"][0];
  container["state"]["running"]["startedAt"] = "1970-01-01T00:10:00Z";
  EXPECT_EQ(start(), 595);
  container["restartCount"] = 1;
  container["lastState"]["terminated"]["startedAt"] = "1970-01-01T00:05:00Z";
  EXPECT_EQ(start(), 295);
  container["restartCount"] = 2;
  EXPECT_EQ(start(), 100) << "its first run is not on record";
}

TEST(EndOf, AnEvictedPodIsWhenItsSandboxWent) {
  Object pod = SamplePod("db");
  pod["status"]["phase"] = "Failed";
  pod["status"]["conditions"][0] = {{"type", "PodReadyToStartContainers"},
                                    {"status", "False"},
                                    {"lastTransitionTime", "1970-01-01T00:10:00Z"}};
  EXPECT_EQ(EndOf(JsonParser().Parse(pod.dump()), kDay), 601 * kSecond);
}

TEST(MakerOf, ACustomObjectsRunLosesItsDrawnSuffixAndAnyOtherKeepsItsLastWord) {
  const auto name = [](const char* owner, const char* restart_policy, const char* image) {
    Object pod = MadeBy(SamplePod("step"), "Workflow", owner);
    pod["metadata"]["ownerReferences"][0]["apiVersion"] = "argoproj.io/v1alpha1";
    pod["spec"]["restartPolicy"] = restart_policy;
    pod["spec"]["containers"][0]["image"] = image;
    return LastingName(MakerOf(JsonParser().Parse(pod.dump()), "Pod"));
  };
  EXPECT_EQ(name("etl-xkqzt", "Never", "python:3"), "etl");
  EXPECT_EQ(name("blog-httpd", "Always", "apache:2"), "blog-httpd");
  EXPECT_EQ(name("backup-pgsql", "OnFailure", "tools/pgsql:15"), "backup-pgsql");
  EXPECT_EQ(name("etl-daily", "Never", "python:3"), "etl-daily");
}

TEST_F(EstateTest, ACronJobIsApartFromADeploymentOfItsNameWhicheverCameFirst) {
  Object cron = Named("orders");
  cron["metadata"]["uid"] = "cron";
  for (const bool cron_first : {true, false}) {
    estate_.emplace(Cluster());
    if (!cron_first) Put("Deployment", SampleDeployment("orders"));
    Put("CronJob", cron);
    Put("Job", MadeBy(Named("orders-1"), "CronJob", "orders"));
    Put("Deployment", SampleDeployment("orders"));
    Put("Pod", MadeBy(SamplePod("run"), "Job", "orders-1"));
    Put("Pod", PodOf("orders", "server"));
    Take(0);
    ASSERT_THAT(workloads_, ElementsAre(Key("shop/orders"), Key("shop/orders.cronjob")));
    EXPECT_EQ(instances_["run"].workload(), "shop/orders.cronjob");
    EXPECT_EQ(workloads_["shop/orders"].kubernetes().kind(), "Deployment");
    EXPECT_THAT(workloads_["shop/orders"].kubernetes().selector(), ElementsAre(Pair("app", "orders")));
    EXPECT_THAT(workloads_["shop/orders.cronjob"].origins(), ElementsAre("shop/orders"));
  }
  Remove("Deployment", "orders");
  Remove("Job", "orders-1");
  for (const char* pod : {"run", "server"}) Remove("Pod", pod);
  Take(0);
  ASSERT_THAT(workloads_, ElementsAre(Key("shop/orders")));
  EXPECT_EQ(workloads_["shop/orders"].kubernetes().kind(), "CronJob");
}

}  // namespace
}  // namespace ripplemap::kubernetes
