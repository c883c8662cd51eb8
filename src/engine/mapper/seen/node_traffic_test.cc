#include "engine/mapper/seen/node_traffic.h"

#include "engine/catalog/test_leases.h"
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {
using testing::ElementsAre;
using testing::UnorderedElementsAre;

class NodeTraffic : public Clients {
 protected:
  static constexpr HostId kN1 = 0;
  static constexpr HostId kN2 = 1;
  static constexpr ServiceId kWeb = 0;
  static constexpr ServiceId kBilling = 2;  // on n2, with a NodePort

  NodeTraffic() {
    pb::Catalog catalog = PodCatalog();
    for (pb::SourceHost& node : *catalog.mutable_leases()->mutable_hosts()) node.set_kubernetes(true);
    catalog.mutable_leases()->mutable_workloads()->rbegin()->add_probe_ports(8080);
    catalog_ = std::make_shared<const Catalog>(catalog);
    mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
    flows_ = {{kN1, {}}, {kN2, {}}};
  }

  static pb::HostSummary::Flow CallsOf(const std::string& program, ServiceId callee) {
    pb::HostSummary::Flow flow = CallsBy({}, callee);
    flow.mutable_owner()->set_name(program);
    return flow;
  }

  void MakeBillingOurs() {
    edited_ = catalog_->data();
    auto& labels =
        *edited_.mutable_leases()->mutable_workloads()->rbegin()->mutable_kubernetes()->mutable_pod_labels();
    labels["app.kubernetes.io/name"] = "ripplemap";
    mapper_ = std::make_unique<Mapper>(catalog_ = std::make_shared<const Catalog>(edited_), MapperOptions());
  }

  std::vector<std::string> Entries() {
    Pass(2 * kMinute);
    std::vector<std::string> lines = Seen();
    for (size_t i = 0; i < lines.size(); ++i) {
      if (map_.unexplained(static_cast<int>(i)).expected()) lines[i] += ", expected";
    }
    return lines;
  }
};

TEST_F(NodeTraffic, ProbesAreLeftOutAndOtherProgramsOfTheNodeAreNot) {
  flows_[kN2].emplace_back(At("", 8080, RequestsTo(kBilling))).add_clients(kN2);
  EXPECT_THAT(Entries(), ElementsAre());
  flows_[kN2].push_back(At("", 8080, CallsOf("kubelet.service", kBilling)));
  EXPECT_THAT(Entries(), ElementsAre());
  flows_[kN2].push_back(At("", 8080, CallsOf("curl", kBilling)));
  EXPECT_THAT(Entries(), ElementsAre("n2 > billing"));
}

TEST_F(NodeTraffic, AnAgentsConnectionIsLeftOutThoughItsServersNodeIsNotYetWatched) {
  flows_.erase(kN2);
  flows_[kN1]
      .emplace_back(At("", 7420, CallsBy({}, kBilling)))
      .set_doubt(static_cast<uint32_t>(Doubt::kNoMessage));
  EXPECT_THAT(Entries(), ElementsAre("n1 > billing"));
  MakeBillingOurs();
  EXPECT_THAT(Entries(), ElementsAre());
  flows_[kN1].back().clear_doubt();
  EXPECT_THAT(Entries(), ElementsAre("n1 > billing, expected")) << "a request is another program's";
}

TEST_F(NodeTraffic, SoAreItsRequestsWhichOnlyTheServerRecords) {
  MakeBillingOurs();
  flows_[kN2].emplace_back(At("", 7420, RequestsTo(kBilling))).add_clients(kN1);
  flows_[kN2].push_back(At("", 7420, VisitTo(kBilling, "10.244.1.1")));
  EXPECT_THAT(Entries(), ElementsAre());
  flows_.erase(kN1);
  MakeBillingOurs();
  EXPECT_THAT(Entries(), ElementsAre("n1 > billing, expected"))
      << "with no agent, they are another program's";
}

TEST_F(NodeTraffic, OnlyATunnelBetweenNodesIsLeftOut) {
  for (const char* server : {"10.0.0.2", "10.0.0.3"})
    flows_[kN1].push_back(Datagrams(At(server, 8472, CallsBy({}, kNoService))));
  flows_[kN1].push_back(At("11.0.0.1", 6443, CallsOf("kube-proxy", kNoService)));
  EXPECT_THAT(Entries(), UnorderedElementsAre("n1 > 10.0.0.3", "n1 > 11.0.0.1, expected"));
}

TEST_F(NodeTraffic, ANodePortsClientsStayListedBesideThatNodesPods) {
  flows_[kN1] = {At("", 8080, CallsBy({kWeb}, kBilling))};
  flows_[kN2] = {At("", 8080, VisitTo(kBilling, "10.0.0.1")), At("", 8080, VisitTo(kBilling, "10.244.1.5")),
                 At("", 8080, VisitTo(kBilling, "11.0.0.1")), At("", 9090, VisitTo(kBilling, "11.0.0.2"))};
  EXPECT_THAT(Entries(), UnorderedElementsAre("n1 > billing", "n1 > billing, expected",
                                              "11.0.0.1 > billing, expected", "11.0.0.2 > billing"));
  for (const pb::Unexplained& entry : map_.unexplained())
    EXPECT_TRUE(!entry.expected() || entry.candidates().empty());
}

TEST_F(NodeTraffic, AnOverlaysAddressIsTheNodesWhoseAgentSawItCallFromThere) {
  edited_ = catalog_->data();
  edited_.mutable_leases()->mutable_hosts(kN1)->clear_pod_ranges();
  Apply();
  flows_[kN1] = {At("", 9090, CallsOf("curl", kBilling))};
  flows_[kN2] = {At("", 9090, VisitTo(kBilling, "10.8.1.1")), At("", 9090, VisitTo(kBilling, "11.0.0.2"))};
  pb::HostReport report = ReportOf(kN1);
  pb::HostSummary::Source& source = *report.mutable_summary()->add_sources();
  source.set_service(kBilling);
  source.set_address(BytesOf("10.8.1.1"));
  mapper_->Absorb(report);
  EXPECT_THAT(Entries(), UnorderedElementsAre("n1 > billing", "11.0.0.2 > billing"));
}

}  // namespace
}  // namespace ripplemap
