#include "mesh/machines/plan.h"

#include <gmock/gmock.h>

#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Words = std::vector<std::string>;

const Words kHosts = {"10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.0.4"};
const Words kWestServers = {"west=10.1.0.1", "west=10.1.0.2", "west=10.1.0.3"};

Deployment Place(const Words& hosts, const Words& servers, const ClusterShape& shape = {}) {
  const Mesh mesh{.sites = {"east", "west"}, .hosts = {{"a", 0}, {"b", 0}, {"c", 0}, {"d", 1}}};
  return PlaceOnMachines(mesh, hosts, servers, shape);
}

Words AddressesOf(const Deployment& deployment, const std::string& role, uint32_t site) {
  Words addresses;
  for (const ClusterNode& node : deployment.nodes) {
    if (node.role == role && node.site == site) addresses.push_back(node.address);
  }
  return addresses;
}

void ExpectRefused(const Words& hosts, const Words& servers, const std::string& cause) {
  EXPECT_THAT([&] { Place(hosts, servers); }, ThrowsMessage<ripplemap::Error>(HasSubstr(cause)));
}

TEST(PlanTest, CollectorsGetMachinesOfTheirOwnAmongServersOrElseHosts) {
  const Deployment deployment = Place(kHosts, kWestServers);
  EXPECT_THAT(AddressesOf(deployment, "collector", 0), ElementsAre("10.0.0.1", "10.0.0.2", "10.0.0.3"));
  EXPECT_THAT(AddressesOf(deployment, "collector", 1), ElementsAre("10.1.0.1", "10.1.0.2", "10.1.0.3"));
}

TEST(PlanTest, HostsTakeOnlyTheCollectorsThatTooFewServersLeaveOver) {
  const Deployment deployment = Place(kHosts, {"west=10.1.0.1", "west=10.1.0.2"});
  EXPECT_THAT(AddressesOf(deployment, "collector", 1), ElementsAre("10.1.0.1", "10.1.0.2", "10.0.0.4"));
  EXPECT_THAT(AddressesOf(deployment, "detector", 1), ElementsAre("10.1.0.2", "10.1.0.1"));
}

TEST(PlanTest, ReplicasAreSpreadOverTheSites) {
  const Deployment deployment = Place(kHosts, kWestServers);
  EXPECT_THAT(AddressesOf(deployment, "etcd", 0), ElementsAre("10.0.0.2", "10.0.0.3"));
  EXPECT_EQ(AddressesOf(deployment, "etcd", 1).size(), 1);
}

TEST(PlanTest, TheClusterHasTheShapeThatIsAskedFor) {
  const Deployment deployment = Place(kHosts, kWestServers, {.detectors = 3, .controllers = 6});
  EXPECT_THAT(AddressesOf(deployment, "detector", 1), ElementsAre("10.1.0.1", "10.1.0.2", "10.1.0.3"));
  EXPECT_THAT(AddressesOf(deployment, "controller", 1), ElementsAre("10.1.0.1", "10.1.0.2", "10.1.0.3"));
}

TEST(PlanTest, AuditedHostsAreEvenlySpread) {
  Deployment deployment{.mesh = {.hosts = std::vector<Host>(10)}};
  const auto audited = [&] {
    std::string marks;
    for (size_t host = 0; host < deployment.mesh.hosts.size(); ++host)
      marks += deployment.IsAudited(host) ? 'x' : '.';
    return marks;
  };
  EXPECT_EQ(audited(), "xxxxxxxxxx");
  deployment.audited_hosts = 3;
  EXPECT_EQ(audited(), "x...x..x..");
  deployment.audited_hosts = 0;
  EXPECT_EQ(audited(), "..........");
}

TEST(PlanTest, TheWatcherNeedsAMachineOfItsOwn) {
  Deployment deployment = Place(kHosts, kWestServers);
  EXPECT_THAT([&] { AddWatcher("10.1.0.2", "eth0", deployment); },
              ThrowsMessage<ripplemap::Error>(HasSubstr("has another job")));
  AddWatcher("10.2.0.1", "eth0", deployment);
  EXPECT_EQ(MachinesOf(deployment).size(), 8);
}

TEST(PlanTest, RefusesWhatDoesNotFit) {
  ExpectRefused({"10.0.0.1"}, kWestServers, "the mesh has 4 hosts");
  ExpectRefused(kHosts, {}, "site west needs 3 machines");
  ExpectRefused(kHosts, {"north=10.1.0.1"}, "the sites are east, west");
  ExpectRefused(kHosts, {"west=10.0.0.1"}, "given twice");
  ExpectRefused(kHosts, {"west=box7"}, "not an IPv4 address");
}

}  // namespace
}  // namespace ripplemesh
