// Perimeters around the workloads of a watched cluster.
#include "plumbing/base/error.h"
#include "questions/perimeter/policy_dry_run.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class WatchedPodsTest : public testing::Test {
 protected:
  WatchedPodsTest() {
    Merge(R"(format: 3 catalog {
      hosts { name: "node1" site: "a" addresses: "10.0.0.1" source: "k" }
      hosts { name: "node2" site: "a" addresses: "10.0.0.2" source: "k" }
      hosts { name: "vm" site: "a" addresses: "10.0.0.9" }
      services { name: "db" hosts: "vm" port: 5432 }
      leases { format: 1 whole: true serial: 1 sources { name: "k" vouched_until_us: 9000000000 }
        hosts { name: "node1" source: "k" kubernetes: true pod_ranges: "10.244.1.0/24" gateways: "10.244.1.1" }
        hosts { name: "node2" source: "k" kubernetes: true pod_ranges: "10.244.2.0/24" gateways: "10.244.2.1" }
      } })");
    Deploy("shop/web", {{"app", "web"}}, "10.244.1.5");
    Deploy("shop/api", {{"app", "api"}}, "10.244.2.5");
    Deploy("other/web", {{"app", "web"}}, "10.244.1.6");
    Merge(R"(unexplained { host: "node1" from: "shop/web" to: "shop/api" transport: "tcp" })");
  }

  void Merge(const std::string& text) {
    ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &map_));
  }

  pb::WorkloadInstance& Place(const std::string& name, const std::string& address) {
    pb::WorkloadInstance& pod = *map_.mutable_catalog()->mutable_leases()->add_instances();
    pod.set_id(name + address);
    pod.set_pod_uid(pod.id());
    pod.set_source("k");
    pod.set_workload(name);
    pod.set_host(address.starts_with("10.244.2.") ? "node2" : "node1");
    if (!address.empty()) pod.add_addresses(address);
    return pod;
  }

  // With no address, it is on its node's network.
  pb::Workload& Deploy(const std::string& name, const Labels& selector, const std::string& address) {
    Merge(fmt::format(R"(catalog {{ services {{ name: "{}" source: "k" leased: true }} }})", name));
    Place(name, address);
    pb::Workload& workload = *map_.mutable_catalog()->mutable_leases()->add_workloads();
    workload.set_name(name);
    workload.set_source("k");
    workload.mutable_kubernetes()->set_namespace_name(name.substr(0, name.find('/')));
    workload.mutable_kubernetes()->set_host_network(address.empty());
    workload.mutable_kubernetes()->mutable_selector()->insert(selector.begin(), selector.end());
    return workload;
  }

  void ExposeApi(const std::string& address, uint16_t port) {
    pb::Workload::Shared& shared =
        *map_.mutable_catalog()->mutable_leases()->mutable_workloads(1)->add_shared();
    shared.set_address(address);
    shared.set_port(port);
    shared.set_target_port(8080);
  }

  std::string Rules(const std::string& format = "kubernetes") const {
    Question question = question_;
    question.request = AcceptingAll(question.request);
    return Write(query::GraphOf(map_), question, format).text;
  }

  // Those that keep the rules from being written.
  std::string Risks(const std::string& format = "kubernetes") const {
    try {
      Write(query::GraphOf(map_), question_, format);
      return "";
    } catch (const Undecided& refusal) {
      const std::string text = refusal.what();
      const size_t start = text.find(' ', text.find("--accept")) + 1;
      return text.substr(start, text.find('.', start) - start);
    }
  }

  pb::Workload::Kubernetes& Web() {
    return *map_.mutable_catalog()->mutable_leases()->mutable_workloads(0)->mutable_kubernetes();
  }

  // What a dry run says of one call in the given span.
  std::string Try(const char* client, const char* server, uint16_t port = 8080, SpanId span = 1) const {
    const query::Graph graph = query::GraphOf(map_);
    const traffic::Channel channel = {*Address::Parse(client), *Address::Parse(server), port};
    traffic::Traffic traffic = {.connections = {{channel, 1}},
                                .recorders = {{channel, {.first = span, .last = span}}},
                                .hosts = recorded_};
    pb::Perimeter answer;
    AddDryRun(
        Perimeter(graph, question_.request), question_, [&] { return traffic; }, answer);
    return answer.dry_run().blocked_size() > 0   ? "cut"
           : answer.dry_run().unknown_size() > 0 ? "unknown"
                                                 : "passes";
  }

  pb::Map map_;
  std::map<std::string, traffic::Host> recorded_;
  Question question_ = {.request = {.services = {"shop/api"}}};
};

TEST_F(WatchedPodsTest, CallersAreAdmittedByLabelAndNamespaceOnPortsThatNobodyDeclared) {
  EXPECT_THAT(Rules(), Not(HasSubstr("ipBlock")));
  EXPECT_EQ(Try("10.244.1.5", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.244.1.6", "10.244.2.5"), "cut");
  EXPECT_EQ(Try("10.244.2.5", "10.244.1.6"), "passes");
}

TEST_F(WatchedPodsTest, OnlyAPodsOwnNodeProbesIt) {
  EXPECT_EQ(Try("10.244.2.1", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.0.0.1", "10.244.2.5"), "cut");
}

TEST_F(WatchedPodsTest, ANodesRecordsTellWhereItProbesFrom) {
  const auto note = [&](int node) {
    recorded_[map_.catalog().hosts(node).name()].ends[*Address::Parse("169.254.1.1")].used_by_host = true;
  };
  note(0);
  EXPECT_EQ(Try("169.254.1.1", "10.244.2.5"), "cut");
  note(1);
  EXPECT_EQ(Try("169.254.1.1", "10.244.2.5"), "passes");
}

TEST_F(WatchedPodsTest, ACallToAClusterIpIsJudgedAtItsPods) {
  ExposeApi("10.96.0.7", 80);
  EXPECT_EQ(Try("10.244.1.5", "10.96.0.7", 80), "passes");
  EXPECT_EQ(Try("10.244.1.6", "10.96.0.7", 80), "cut");
}

TEST_F(WatchedPodsTest, ASelectorIsNarrowedUntilItLeavesOutACanary) {
  Deploy("shop/canary", {{"app", "web"}, {"track", "canary"}}, "10.244.1.7");
  EXPECT_EQ(Try("10.244.1.5", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.244.1.7", "10.244.2.5"), "cut");
  question_.against = Rules();
  const query::Graph graph = query::GraphOf(map_);
  EXPECT_EQ(Answer(Perimeter(graph, question_.request), question_).comparison().changes_size(), 0);
}

TEST_F(WatchedPodsTest, NoLabelThatARolloutMayChangeNarrowsASelector) {
  (*Web().mutable_pod_labels())["version"] = "v1";
  Deploy("shop/canary", {{"app", "web"}, {"track", "canary"}}, "10.244.1.7");
  EXPECT_EQ(Risks(), "");
  Deploy("shop/next", {{"app", "web"}, {"version", "v2"}}, "10.244.1.8");
  EXPECT_THAT(Rules(), Not(HasSubstr("\"version\"")));
  EXPECT_EQ(Risks(), "labels");
}

TEST_F(WatchedPodsTest, AJobWithItsDeploymentsLabelsIsToldFromIt) {
  auto& job = *Deploy("shop/migrate", {}, "10.244.1.7").mutable_kubernetes();
  job.set_kind("Job");
  (*job.mutable_pod_labels())["app"] = "web";
  EXPECT_EQ(Risks(), "");
  EXPECT_EQ(Try("10.244.1.5", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.244.1.7", "10.244.2.5"), "cut");
}

TEST_F(WatchedPodsTest, ASelectorIsCopiedWhole) {
  Web().clear_selector();
  ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(R"(pod_labels { key: "commit" value: "1" }
      requirements { key: "app" values: ["web", "www"] } requirements { key: "team" }
      requirements { key: "track" negated: true values: "canary" } requirements { key: "debug" negated: true })",
                                                            &Web()));
  Deploy("shop/canary", {{"app", "web"}, {"team", "a"}, {"track", "canary"}}, "10.244.1.7");
  EXPECT_EQ(Risks(), "");
  EXPECT_THAT(Rules(), testing::AllOf(HasSubstr("\"www\""), HasSubstr("\"Exists\""),
                                      HasSubstr("DoesNotExist"), Not(HasSubstr("commit"))));
  EXPECT_EQ(Try("10.244.1.5", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.244.1.7", "10.244.2.5"), "cut");
  question_.against = Rules();
  const query::Graph graph = query::GraphOf(map_);
  EXPECT_EQ(Answer(Perimeter(graph, question_.request), question_).comparison().changes_size(), 0);
}

TEST_F(WatchedPodsTest, WithNoSelectorOnlyALabelThatNamesTheWorkloadIsTakenToLast) {
  auto& flow = *Deploy("shop/flow", {}, "10.244.1.7").mutable_kubernetes();
  flow.set_kind("Workflow");
  (*flow.mutable_pod_labels())["run"] = "flow-x2k4z";
  EXPECT_EQ(Risks(), "");
  question_.request.services = {"shop/flow"};
  EXPECT_EQ(Risks(), "labels");
  (*flow.mutable_pod_labels())["app"] = "flow";
  EXPECT_EQ(Risks(), "");
  EXPECT_THAT(Rules(), Not(HasSubstr("x2k4z")));
}

TEST_F(WatchedPodsTest, TodaysNodesAreNotTakenForAll) {
  Deploy("shop/ingress", {{"app", "ingress"}}, "");
  Merge(R"(unexplained { host: "node1" from: "shop/ingress" to: "shop/api" transport: "tcp" }
           unexplained { host: "node1" from: "shop/ingress" to: "db" transport: "tcp" })");
  question_.request.services.emplace_back("db");
  EXPECT_EQ(Risks(), "nodes");
  question_.request.reviewed = {"address 10.0.0.0/24 -> shop/api", "address 10.244.0.0/16 -> shop/api"};
  EXPECT_EQ(Risks(), "");
  EXPECT_EQ(Risks("nftables"), "nodes");
  for (const char* later : {"10.0.0.3", "10.244.3.1"}) EXPECT_EQ(Try(later, "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.244.1.6", "10.244.2.5"), "cut");
}

TEST_F(WatchedPodsTest, UnderCiliumANodeIsNotKnownToBeAdmittedByItsAddress) {
  Deploy("kube-system/cilium", {{"k8s-app", "cilium"}}, "");
  EXPECT_EQ(Risks(), "");
  Deploy("shop/ingress", {{"app", "ingress"}}, "");
  Merge(R"(unexplained { host: "node1" from: "shop/ingress" to: "shop/api" transport: "tcp" })");
  EXPECT_EQ(Risks(), "nodes,plugin");
  question_.request.accepted = {"nodes"};
  EXPECT_EQ(Risks(), "plugin");
  EXPECT_EQ(Try("10.0.0.1", "10.244.2.5"), "unknown");
  EXPECT_EQ(Try("10.0.0.2", "10.244.2.5"), "passes");
}

TEST_F(WatchedPodsTest, LookupsReachACacheOnTheNode) {
  pb::Workload::Shared& dns =
      *Deploy("kube-system/coredns", {{"k8s-app", "kube-dns"}}, "10.244.2.2").add_shared();
  dns.set_address("10.96.0.10");
  dns.set_port(53);
  question_.request = {.services = {"shop/web"}, .egress = true};
  EXPECT_THAT(Rules(), HasSubstr("10.96.0.10/32"));
  EXPECT_EQ(Try("10.244.1.5", "169.254.20.10", 53), "cut");
  Deploy("kube-system/node-local-dns", {{"k8s-app", "node-local-dns"}}, "").add_ports()->set_port(53);
  EXPECT_EQ(Try("10.244.1.5", "169.254.20.10", 53), "passes");
  EXPECT_EQ(Try("10.244.1.5", "169.254.20.10", 80), "cut");
  EXPECT_EQ(Try("10.244.1.5", "10.0.0.1", 80), "unknown");
}

TEST_F(WatchedPodsTest, ADryRunKnowsThatANodeMayPutItsAddressOnACall) {
  ExposeApi("", 30080);
  map_.mutable_catalog()->mutable_leases()->mutable_instances(1)->add_host_ports()->set_port(9090);
  EXPECT_EQ(Try("10.244.1.5", "10.0.0.1", 30080), "unknown");
  EXPECT_EQ(Try("10.244.1.5", "10.0.0.2", 9090), "unknown");
  Merge(R"(unexplained { host: "node1" owner: "a NodePort's client" to: "shop/api" transport: "tcp" })");
  EXPECT_EQ(Risks(), "cluster,nodes");
  EXPECT_EQ(Try("10.244.1.5", "10.0.0.1", 30080), "passes");
  EXPECT_EQ(Try("10.244.1.5", "10.0.0.2", 9090), "passes");
}

TEST_F(WatchedPodsTest, TwoWorkloadsOfOneNameAreNotSelectedByWhatTheyHappenToShare) {
  auto& both = *Deploy("shop/beta", {}, "10.244.1.7").mutable_kubernetes();
  both.set_several_kinds(true);
  (*both.mutable_pod_labels())["team"] = "pay";
  question_.request.services = {"shop/beta"};
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Error>(HasSubstr("several workloads of one name")));
  (*both.mutable_pod_labels())[kDefaultPodLabel] = "beta";
  EXPECT_THAT(Rules(), Not(HasSubstr("\"team\"")));
}

TEST_F(WatchedPodsTest, APodMayCallItsCalleeAtANodePort) {
  ExposeApi("", 30080);
  question_.request = {.services = {"shop/web"}, .egress = true};
  EXPECT_THAT(Rules(), HasSubstr("port: 30080"));
}

TEST_F(WatchedPodsTest, APodMayCallItsCalleeAtAHostPortFromAnyNode) {
  map_.mutable_catalog()->mutable_leases()->mutable_instances(1)->add_host_ports()->set_port(9090);
  EXPECT_THAT(Rules(), Not(HasSubstr("ipBlock")));
  Merge(R"(unexplained { host: "node1" owner: "a NodePort's client" to: "shop/api" transport: "tcp" })");
  EXPECT_THAT(Rules(), HasSubstr("10.0.0.2/32"));
  question_.request = {.services = {"shop/web"}, .egress = true};
  EXPECT_THAT(Rules(), HasSubstr("port: 9090"));
}

TEST_F(WatchedPodsTest, WorkloadsThatNoLabelPartsAreNamed) {
  Deploy("shop/twin", {{"app", "web"}}, "10.244.1.7");
  EXPECT_THAT(Rules(),
              HasSubstr("NOT GUARDED: no lasting label tells the pods of shop/web from those of shop/twin"));
  question_.request.services = {"shop/web"};
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Error>(HasSubstr("put both inside")));
}

TEST_F(WatchedPodsTest, AJobWithNoLabelDoesNotOpenItsNamespace) {
  pb::Workload& job = Deploy("shop/job", {}, "10.244.1.7");
  Merge(R"(unexplained { host: "node1" from: "shop/job" to: "shop/api" transport: "tcp" })");
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Error>(HasSubstr("no lasting label")));
  (*job.mutable_kubernetes()->mutable_pod_labels())["role"] = "job";
  EXPECT_EQ(Try("10.244.1.7", "10.244.2.5"), "passes");
}

TEST_F(WatchedPodsTest, ARecordIsJudgedByTheLeaseOfItsTime) {
  Place("shop/web", "10.244.1.8").set_end_us(SpanStart(10) + kSecond);
  Place("other/web", "10.244.1.8").set_start_us(SpanStart(10) + 2 * kSecond);
  EXPECT_EQ(Try("10.244.1.8", "10.244.2.5", 8080, 9), "passes");
  EXPECT_EQ(Try("10.244.1.8", "10.244.2.5", 8080, 10), "unknown");
  EXPECT_EQ(Try("10.244.1.8", "10.244.2.5", 8080, 11), "cut");
  EXPECT_EQ(Try("10.244.1.99", "10.244.2.5"), "unknown");
}

TEST_F(WatchedPodsTest, AClientThatIsNewerThanTheLeasesMayBeAPod) {
  EXPECT_EQ(Try("10.9.0.8", "10.244.2.5"), "cut");
  EXPECT_EQ(Try("10.9.0.8", "10.244.2.5", 8080, SpanOf(kDay)), "unknown");
}

TEST_F(WatchedPodsTest, AClientAmongThePodsThatCameAndWentWhileTheWatchWasAwayMayBeOne) {
  Merge(R"(catalog { leases {
    instances { id: "w" pod_uid: "w" source: "k" workload: "shop/web" host: "node1" addresses: "10.9.0.7" } } })");
  pb::SourceState::Gap& gap = *map_.mutable_catalog()->mutable_leases()->mutable_sources(0)->add_gaps();
  gap.set_start_us(SpanStart(10));
  gap.set_end_us(SpanStart(20));
  EXPECT_EQ(Try("10.9.0.8", "10.244.2.5", 8080, 15), "unknown");
  EXPECT_EQ(Try("10.9.0.8", "10.244.2.5", 8080, 25), "cut");
  EXPECT_EQ(Try("192.0.2.8", "10.244.2.5", 8080, 15), "cut");
}

TEST_F(WatchedPodsTest, APodsAddressIsNeverAdmitted) {
  Merge(R"(unexplained { client_address: "10.244.1.99" to: "shop/api" transport: "tcp" })");
  EXPECT_THROW(Rules(), Undecided);
  question_.request.doubts.allowed = {"pod"};
  EXPECT_THAT(Rules(), testing::AllOf(HasSubstr("POD UNKNOWN"), Not(HasSubstr("ipBlock"))));
  question_.request.reviewed = {"address 10.0.0.0/8 -> shop/api"};
  EXPECT_EQ(Try("10.7.7.7", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.244.1.6", "10.244.2.5"), "cut");
}

TEST_F(WatchedPodsTest, ANodePortsClientMayComeThroughAnyNode) {
  ExposeApi("", 30080);
  Merge(R"(unexplained { client_address: "192.0.2.1" to: "shop/api" transport: "tcp" })");
  EXPECT_THAT(Rules(), HasSubstr("as at a NodePort"));
  for (const char* client : {"192.0.2.1", "10.0.0.1", "10.244.1.1"})
    EXPECT_EQ(Try(client, "10.244.2.5"), "passes") << client;
  EXPECT_EQ(Try("10.244.1.6", "10.244.2.5"), "cut");
}

TEST_F(WatchedPodsTest, CallersThatNoSelectorMatchesAreAdmittedByAddress) {
  Deploy("shop/ingress", {{"app", "ingress"}}, "");
  Merge(R"(unexplained { host: "node1" from: "shop/ingress" to: "shop/api" transport: "tcp" }
           unexplained { host: "vm" from: "db" to: "shop/api" transport: "tcp" })");
  EXPECT_EQ(Try("10.0.0.1", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.0.0.9", "10.244.2.5"), "passes");
  EXPECT_THAT(Rules(), Not(HasSubstr("\"db\"")));
}

TEST_F(WatchedPodsTest, DnsWorksThoughNoLookupWasRecorded) {
  Deploy("kube-system/coredns", {{"k8s-app", "kube-dns"}}, "10.244.2.2");
  question_.request = {.services = {"shop/web", "kube-system/coredns"}, .egress = true};
  EXPECT_EQ(Try("10.244.1.5", "10.244.2.2", 53), "passes");
  EXPECT_EQ(Try("10.244.1.6", "10.244.2.2", 9153), "cut");
  EXPECT_EQ(Try("10.244.1.5", "10.244.2.5"), "passes");
  EXPECT_EQ(Try("10.244.1.5", "10.244.1.6"), "cut");
  EXPECT_THAT(Rules(), Not(HasSubstr("ipBlock")));
}

TEST_F(WatchedPodsTest, ALookupByAnUnknownPodKeepsNoPolicyFromBeingWritten) {
  Deploy("kube-system/coredns", {{"k8s-app", "kube-dns"}}, "10.244.2.2");
  Merge(R"(unexplained { host: "node1" to: "kube-system/coredns" port: 53 transport: "udp" })");
  question_.request = {.services = {"shop/web"}, .egress = true};
  EXPECT_THAT(Rules(), Not(HasSubstr("POD UNKNOWN")));
}

TEST_F(WatchedPodsTest, EachFormatGuardsWhatItCan) {
  EXPECT_THAT([&] { Rules("nftables"); }, ThrowsMessage<Error>(HasSubstr("use the format kubernetes")));
  question_.request.services = {"db"};
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Error>(HasSubstr("use the format nftables")));
  question_.request.services = {"db", "shop/api"};
  EXPECT_THAT(Rules(), HasSubstr("LEFT OUT: these rules can't guard 1 service, such as db"));
  EXPECT_EQ(Try("192.0.2.1", "10.0.0.9", 5432), "cut");
  EXPECT_EQ(Try("10.244.1.6", "10.244.2.5"), "cut");
}

TEST_F(WatchedPodsTest, AHostsRulesDoNotCutAPodThatMoves) {
  Merge(R"(unexplained { host: "node2" from: "shop/api" to: "db" transport: "tcp" })");
  question_.request.services = {"db"};
  EXPECT_EQ(Try("10.0.0.1", "10.0.0.9", 5432), "passes");
  EXPECT_EQ(Try("10.244.1.77", "10.0.0.9", 5432), "passes");
  EXPECT_EQ(Risks("nftables"), "cluster,nodes");
  question_.request.accepted = {"cluster", "nodes"};
  EXPECT_THAT(Write(query::GraphOf(map_), question_, "nftables").warnings,
              Contains(HasSubstr("all of its pods")));
}

}  // namespace
}  // namespace ripplemap::perimeter
