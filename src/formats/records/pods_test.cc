#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/catalog/test_leases.h"
#include "formats/records/owner_table.h"
#include "formats/records/resolve.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum : HostId { kN1, kN2, kPlain };
enum : ServiceId { kWeb, kOrders, kBilling, kJob };

const Address kReused = Address::Parse("10.244.2.5").value();

// One channel to the reused address for each owner.
HostSpan Resolved(HostId host, int second, const std::vector<OwnerRecord>& owners,
                  const pb::Catalog& data = PodCatalog()) {
  Batch batch{.header = {.sensor = Sensor::kOwners},
              .owners = DecodeOwners(EncodeOwners(owners), owners.size())};
  for (uint32_t owner = 1; owner <= owners.size(); ++owner) {
    batch.channels.push_back({.client = Address::Parse("10.244.1.77").value(),
                              .server = kReused,
                              .server_port = 8080,
                              .inbound = host == kN2,
                              .owner = owner,
                              .request_count = 1,
                              .requests = {Message()}});
  }
  const Catalog catalog = Catalog(data).During(second * kSecond, second * kSecond + kSpanLength);
  return ResolveHostSpan(catalog, host, SpanOf(second * kSecond), {&batch, 1});
}

// One record, in a cluster of Kubernetes nodes.
HostSpan ResolvedOnNodes(HostId host, int second, const ChannelRecord& record,
                         Sensor sensor = Sensor::kOwners) {
  pb::Catalog data = PodCatalog();
  for (pb::SourceHost& node : *data.mutable_leases()->mutable_hosts()) node.set_kubernetes(true);
  Batch batch{.header = {.sensor = sensor}, .channels = {record}};
  batch.owners = DecodeOwners(EncodeOwners(std::vector<OwnerRecord>{{.command = "app"}}), 1);
  const Catalog then = Catalog(data).During(second * kSecond, second * kSecond + kSpanLength);
  return ResolveHostSpan(then, host, SpanOf(second * kSecond), {&batch, 1});
}

TEST(Pods, AServicesContainersAndReplicasAreOneOwner) {
  const HostSpan span = Resolved(
      kN1, 500,
      {{.command = "app", .pod = "w1"}, {.command = "envoy", .pod = "w1"}, {.command = "app", .pod = "w2"}});
  ASSERT_EQ(span.channels.size(), 1U);
  EXPECT_EQ(span.channels[0].service, kOrders);
  EXPECT_EQ(span.channels[0].requests.size(), 3U);
  EXPECT_THAT(span.owners[span.channels[0].owner].services, ElementsAre(kWeb));
}

TEST(Pods, AConnectionThatHasSentNothingIsNamedByItsAddress) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->mutable_workloads(kWeb)->add_probe_ports(8080);
  const auto callers = [&](const char* client, uint32_t requests) {
    const Batch batch{.header = {.sensor = Sensor::kOwners},
                      .channels = {{.client = Address::Parse(client).value(),
                                    .server = Address::Parse("10.244.1.6").value(),
                                    .server_port = 8080,
                                    .request_count = requests}}};
    const HostSpan span = ResolveHostSpan(Catalog(data).During(0, kSpanLength), kN1, 0, {&batch, 1});
    std::vector<std::vector<ServiceId>> found;
    for (const Channel& channel : span.channels) {
      const auto& services = span.owners[channel.owner].services;
      found.emplace_back(services.begin(), services.end());
    }
    return found;
  };
  EXPECT_THAT(callers("10.244.1.5", 0), ElementsAre(ElementsAre(kWeb)));
  EXPECT_THAT(callers("10.244.1.5", 1), ElementsAre(IsEmpty()));
  EXPECT_THAT(callers("10.244.1.1", 0), IsEmpty()) << "the end of a probe";
}

TEST(Pods, AProbeWhoseRequestIsInTheNextSpanIsNoCall) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->mutable_workloads(kWeb)->add_probe_ports(8080);
  const auto calls = [&](uint16_t port) {
    const Endpoints ends = {Address::Parse("10.244.1.1").value(), Address::Parse("10.244.1.6").value(), 40000,
                            port};
    const Batch batch{.header = {.sensor = Sensor::kOwners}, .flows = {{ends, 0, 10, Direction::kOutbound}}};
    return ResolveHostSpan(Catalog(data).During(0, kSpanLength), kN1, 0, {&batch, 1}).other.size();
  };
  EXPECT_EQ(calls(8080), 0U);
  EXPECT_EQ(calls(9090), 1U);
}

HostSpan Exported(HostId host, int second, const char* client) {
  const Batch batch{.header = {.source = Source::kExporter},
                    .flows = {{{Address::Parse(client).value(), kReused, 40000, 8080},
                               second * kSecond,
                               10,
                               Direction::kOutbound}}};
  const Catalog catalog = Catalog(PodCatalog()).During(second * kSecond, second * kSecond + kSpanLength);
  return ResolveHostSpan(catalog, host, SpanOf(second * kSecond), {&batch, 1});
}

TEST(Pods, AnExportedCallToOneIsNamedByTheLeaseOfItsTime) {
  EXPECT_EQ(Exported(kPlain, 500, "10.0.0.3").channels.at(0).service, kOrders);
  EXPECT_EQ(Exported(kPlain, 1500, "10.0.0.3").channels.at(0).service, kBilling);
  const HostSpan handover = Exported(kPlain, 1000, "10.0.0.3");
  EXPECT_TRUE(handover.channels.empty() && handover.other.empty());
}

TEST(Pods, ANodesExportsAreListedWithNoCallerAndProveNothing) {
  const HostSpan span = Exported(kN1, 500, "10.0.0.1");
  EXPECT_THAT(span.channels, IsEmpty());
  EXPECT_EQ(span.other.at(0).service, kOrders);
  EXPECT_EQ(span.other.at(0).owner, kUnknownOwner);
}

TEST(Pods, AnAddressThatChangesHandsIsNoOutsiderOnANodeWithNoRange) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->mutable_hosts(kN2)->clear_pod_ranges();
  EXPECT_EQ(Catalog(data).During(1000 * kSecond, 1005 * kSecond).FindHost(kReused, kN1), kN2);
}

TEST(Pods, AnIdleConnectionFromTheNodesAddressIsNoPods) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->mutable_hosts(kN1)->set_kubernetes(true);
  Batch batch{.header = {.sensor = Sensor::kOwners}};
  CensusRecord& idle = batch.census.emplace_back();
  idle.client = Address::Parse("10.0.0.1").value();
  idle.server = Address::Parse("192.0.2.1").value();
  idle.server_port = 6443;
  idle.direction = Direction::kOutbound;
  const HostSpan span = ResolveHostSpan(Catalog(data).During(0, kSpanLength), kN1, 0, {&batch, 1});
  ASSERT_EQ(span.other.size(), 1U);
  EXPECT_EQ(span.owners[span.other[0].owner].name, "the node");
}

TEST(Pods, ACallFromAnotherNodeToANodePortsPodMayBeAnyones) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->mutable_hosts(kN1)->set_kubernetes(true);
  const auto outsiders = [&](const char* client) {
    const Batch batch{.header = {.sensor = Sensor::kOwners},
                      .channels = {{.client = Address::Parse(client).value(),
                                    .server = kReused,
                                    .server_port = 8080,
                                    .inbound = true,
                                    .request_count = 1}}};
    return ResolveHostSpan(Catalog(data), kN2, 0, {&batch, 1}).other.size();
  };
  EXPECT_EQ(outsiders("10.0.0.1"), 1U);
  EXPECT_EQ(outsiders("10.244.1.1"), 1U);
  EXPECT_EQ(outsiders("10.244.1.5"), 0U);

  pb::Workload& billing = *data.mutable_leases()->mutable_workloads()->rbegin();
  billing.clear_shared();
  const auto expose = [&](const char* address) {
    pb::Workload::Shared& shared = *billing.add_shared();
    shared.set_address(address);
    shared.set_port(80);
    shared.set_target_port(8080);
    return outsiders("10.0.0.1");
  };
  EXPECT_EQ(expose("10.96.0.77"), 0U);
  EXPECT_EQ(expose("fd00::77"), 0U);
  EXPECT_EQ(expose("192.0.2.20"), 1U) << "an external address";
  billing.clear_shared();
  for (pb::WorkloadInstance& pod : *data.mutable_leases()->mutable_instances()) {
    if (pod.workload() == billing.name()) pod.add_host_ports()->set_port(9090);
  }
  EXPECT_EQ(outsiders("10.0.0.1"), 1U) << "a hostPort";
}

TEST(Pods, OneThatEndedBeforeItShowedAnAddressIsNamed) {
  const HostSpan span = Resolved(kN1, 500, {{.command = "wget", .pod = "j"}});
  EXPECT_THAT(span.owners[span.channels.at(0).owner].services, ElementsAre(kJob));
}

TEST(Pods, WhileAnAddressChangesHandsOnlyItsOwnHostNamesIt) {
  const HostSpan client = Resolved(kN1, 1000, {{.pod = "w1"}});
  EXPECT_THAT(client.channels, IsEmpty());
  EXPECT_THAT(client.other, IsEmpty());
  const HostSpan server = Resolved(kN2, 1000, {{.listeners = {{kReused, 8080}}, .pod = "b"}});
  EXPECT_EQ(server.channels.at(0).service, kBilling);
  EXPECT_EQ(server.channels.at(0).peers.at(0).host, kN1);
}

TEST(Pods, OneWithAnotherUidIsAStrangerAtALeasedAddress) {
  const HostSpan span =
      Resolved(kN2, 1500, {{.container = "billing", .listeners = {{kReused, 8080}}, .pod = "x"}});
  EXPECT_THAT(span.owners[span.channels.at(0).owner].services, IsEmpty());
  EXPECT_THAT(span.doubts, ElementsAre(IdentityDoubt{IdentityDoubt::Kind::kStranger, kBilling, "billing"}));
}

TEST(Pods, ACallIsInDoubtOnceItsCalleesSourceIs) {
  EXPECT_EQ(Resolved(kN1, 1995, {{.pod = "w1"}}).channels.at(0).uses.at(0).doubt, Doubt::kConfirmed);
  EXPECT_EQ(Resolved(kN1, 2000, {{.pod = "w1"}}).channels.at(0).uses.at(0).doubt, Doubt::kName);
}

TEST(Pods, ACallIsInDoubtOnceItsCalleesHostIsUnheard) {
  for (const HostId unheard : {kN1, kN2}) {
    pb::Catalog data = PodCatalog();
    pb::SourceHost& node = *data.mutable_leases()->mutable_hosts(static_cast<int>(unheard));
    node.set_doubt("it is silent");
    node.set_doubted_since_us(600 * kSecond);
    EXPECT_EQ(Resolved(kN1, 595, {{.pod = "w1"}}, data).channels.at(0).uses.at(0).doubt, Doubt::kConfirmed);
    EXPECT_EQ(Resolved(kN1, 600, {{.pod = "w1"}}, data).channels.at(0).uses.at(0).doubt,
              unheard == kN2 ? Doubt::kName : Doubt::kConfirmed);
  }
}

// The doubt in a host's record of one request between two addresses.
Doubt DoubtOfOutsider(HostId host, const char* own, const char* other, bool inbound, int second) {
  const HostSpan span = ResolvedOnNodes(host, second,
                                        {.client = Address::Parse(inbound ? other : own).value(),
                                         .server = Address::Parse(inbound ? own : other).value(),
                                         .server_port = 8080,
                                         .inbound = inbound,
                                         .owner = inbound ? 0U : 1U,
                                         .request_count = 1});
  return span.other.at(0).doubt;
}

TEST(Pods, AnUnleasedAddressAmongThemIsNoConfirmedOutsiderWhileTheirSourceWasAway) {
  for (const auto& [host, own] : {std::pair(kN2, "10.244.2.5"), std::pair(kPlain, "10.0.0.3")}) {
    for (const bool inbound : {false, true}) {
      EXPECT_EQ(DoubtOfOutsider(host, own, "10.244.3.9", inbound, 2000), Doubt::kName);
      EXPECT_EQ(DoubtOfOutsider(host, own, "10.244.3.9", inbound, 1500), Doubt::kConfirmed);
      EXPECT_EQ(DoubtOfOutsider(host, own, "192.0.2.9", inbound, 2000), Doubt::kConfirmed);
    }
  }
  EXPECT_EQ(DoubtOfOutsider(kN2, "10.244.2.5", "10.244.1.99", false, 2000), Doubt::kName)
      << "in a node's range";
}

TEST(Pods, NorIsItAConfirmedServerOfAKnownPod) {
  EXPECT_EQ(DoubtOfOutsider(kN2, "10.244.3.9", "10.244.1.5", true, 2000), Doubt::kName);
}

// How n1 lists a call whose owner the kernel did not tell: its caller or "?", and "in doubt" if it is.
std::string OwnerlessCaller(const char* client, const char* server,
                            ChannelRecord record = {.request_count = 1}, int second = 0,
                            Sensor sensor = Sensor::kOwners) {
  record.client = Address::Parse(client).value();
  record.server = Address::Parse(server).value();
  record.server_port = 47000;
  const HostSpan span = ResolvedOnNodes(kN1, second, record, sensor);
  uint32_t place = span.channels.empty() ? span.other.at(0).owner : span.channels[0].owner;
  if (!span.channels.empty() && place == kUnknownOwner) place = span.channels[0].uses.at(0).holder;
  const Doubt doubt = span.channels.empty() ? span.other[0].doubt : span.channels[0].uses[0].doubt;
  const Owner& owner = span.owners[place];
  const std::string name = place == kUnknownOwner   ? "?"
                           : owner.services.empty() ? owner.name
                                                    : Catalog(PodCatalog()).service(owner.services[0]).name();
  return name + (doubt == Doubt::kName ? " in doubt" : "");
}

TEST(Pods, AnOwnerlessRequestToNoServiceIsListedUnderTheHolderOfItsAddress) {
  EXPECT_EQ(OwnerlessCaller("10.0.0.1", "10.0.0.3"), "the node");
  EXPECT_EQ(OwnerlessCaller("10.244.1.5", "10.0.0.2", {.udp = true, .request_count = 1}), "web");
  EXPECT_EQ(OwnerlessCaller("10.0.0.1", "10.0.0.1"), "?") << "it may be any service's call to a sidecar";
  EXPECT_EQ(OwnerlessCaller("10.0.0.1", "10.0.0.3", {.request_count = 1}, 0, Sensor::kRequests), "?");
}

TEST(Pods, AnOwnerlessRequestToAServiceIsListedUnderItsPodAndTestedUnderNone) {
  EXPECT_EQ(OwnerlessCaller("10.244.1.5", "10.244.2.5"), "web");
  EXPECT_EQ(OwnerlessCaller("10.0.0.1", "10.244.2.5"), "?") << "any pod's call may have been masqueraded";
  const ChannelRecord request = {.client = Address::Parse("10.244.1.5").value(),
                                 .server = kReused,
                                 .server_port = 8080,
                                 .request_count = 1};
  EXPECT_EQ(ResolvedOnNodes(kN1, 0, request).channels.at(0).owner, kUnknownOwner);
}

// As in a new cluster's first span.
TEST(Pods, AnOwnerlessRecordIsItsLikelyPodsInDoubtWhileTheirSourceWasAway) {
  for (const char* server : {"10.244.2.5", "10.0.0.3"}) {
    for (const uint32_t requests : {0, 1})
      EXPECT_EQ(OwnerlessCaller("10.244.1.5", server, {.request_count = requests}, 2000), "web in doubt");
  }
}

}  // namespace
}  // namespace ripplemap
