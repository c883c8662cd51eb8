#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/catalog/budgets.h"
#include "engine/catalog/lease_book.h"
#include "engine/catalog/test_leases.h"
#include "engine/catalog/timeline.h"
#include "engine/catalog/usual_socket.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum : HostId { kN1, kN2, kPlain };
enum : ServiceId { kWeb, kOrders, kBilling };

Destination At(const char* address, uint16_t port) { return {Address::Parse(address).value(), port}; }

ServiceId NameAt(const Catalog& catalog, int second, const Destination& to) {
  return catalog.During(second * kSecond, (second + 5) * kSecond).FindServer(kN1, to).service;
}

TEST(Leases, AnAddressIsNamedByTheLeaseOfItsTime) {
  const Catalog catalog(PodCatalog());
  const Destination pod = At("10.244.2.5", 1234);
  EXPECT_EQ(NameAt(catalog, 995, pod), kOrders);
  EXPECT_EQ(NameAt(catalog, 1000, pod), kNoService);
  EXPECT_EQ(NameAt(catalog, 1005, pod), kBilling);
  EXPECT_EQ(catalog.FindServer(kN1, pod).service, kBilling);
  EXPECT_EQ(catalog.FindHost(At("10.244.2.99", 1).address), kN2);
  EXPECT_THAT(catalog.HostsOf(kOrders), IsEmpty());
  EXPECT_EQ(catalog.ServicesOn(kN1).size(), 1U);
}

TEST(Leases, SharedSocketsLeadToTheTargetPort) {
  const Catalog catalog(PodCatalog());
  for (const Destination& to : {At("10.96.0.7", 80), At("10.0.0.1", 30080), At("10.244.2.5", 8080)}) {
    const Catalog::Server server = catalog.FindServer(kPlain, to);
    EXPECT_EQ(server.service, kBilling);
    EXPECT_EQ(UsualSocket(catalog, server.host, kBilling, to), Destination{.port = 8080});
  }
  EXPECT_EQ(catalog.FindServer(kN1, At("10.0.0.3", 30080)).service, kNoService);
}

TEST(Leases, EachClusterHasItsOwnPodAtAnAddressThatBothUse) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->MergeFrom(FromText<pb::Leases>(R"(
      hosts { name: "plain" source: "other" }
      instances { id: "x" source: "other" workload: "orders" host: "plain" addresses: "10.244.1.5" })"));
  const Catalog catalog(data);
  EXPECT_EQ(catalog.FindServer(kN2, At("10.244.1.5", 80)).service, kWeb);
  EXPECT_EQ(catalog.FindServer(kPlain, At("10.244.1.5", 80)).service, kOrders);
  EXPECT_EQ(catalog.FindServer(kNoHost, At("10.244.1.5", 80)).service, kNoService);
}

TEST(Leases, TheFileWinsASocket) {
  pb::Catalog data = PodCatalog();
  *data.add_services() = FromText<pb::Catalog::Service>(
      R"(name: "mine" hosts: "n2" listeners { port: 80 address: "10.244.2.5" })");
  const Catalog catalog(data);
  EXPECT_EQ(catalog.FindServer(kN1, At("10.244.2.5", 80)).service, catalog.FindService("mine"));
  EXPECT_THAT(catalog.HostsOf(kBilling), IsEmpty());
}

TEST(Leases, AChangeTouchesOnlyItsHostAndItsServiceAndNoEarlierCopy) {
  const Catalog first(PodCatalog());
  LeaseBook book(first);
  book.Apply(first.data().leases());
  const std::shared_ptr<const Catalog> before = book.catalog();
  pb::Leases change = book.Since(book.serial());
  (*change.add_instances() = first.InstancesOf(kBilling)[0]->data).set_end_us(1500 * kSecond);
  book.Apply(change);
  const LeaseChanges changes = CompareLeases(*before, *book.catalog());
  EXPECT_THAT(changes.hosts, ElementsAre(kN2));
  EXPECT_THAT(changes.services, ElementsAre(kBilling));
  EXPECT_THAT(book.catalog()->HostsOf(kBilling), IsEmpty());
  EXPECT_EQ(before->HostsOf(kBilling).size(), 1U);
}

TEST(Leases, SpansWaitForASourceUntilItIsInDoubt) {
  pb::Catalog data = PodCatalog();
  const SpanId last = SpanOf(2000 * kSecond) - 1;
  EXPECT_EQ(CatalogTimeline({data}, 0).LastNamed(), last);
  data.mutable_leases()->mutable_sources(0)->set_doubt("down");
  const CatalogTimeline timeline({data}, 0);
  EXPECT_GT(timeline.LastNamed(), last + kDay / kSpanLength);
  EXPECT_EQ(timeline.At(last)->WhyUnvouched(kWeb), "");
  EXPECT_NE(timeline.At(last + 1)->WhyUnvouched(kWeb), "");
}

TEST(Leases, AnOperatorEndsAWatchButLiftsNoExemption) {
  pb::Catalog data = PodCatalog();
  data.mutable_leases()->mutable_workloads(0)->set_watched_only(true);
  data.mutable_leases()->mutable_workloads(1)->set_budget_ppm(0);
  const Catalog catalog(data);
  pb::Policy policy;
  EXPECT_EQ(BudgetOf(policy, catalog, kWeb), 0U);
  for (const char* name : {"web", "orders"}) (*policy.mutable_budget_ppm())[name] = 20000;
  EXPECT_EQ(BudgetOf(policy, catalog, kWeb), 20000U);
  EXPECT_EQ(BudgetOf(policy, catalog, kOrders), 0U);
}

}  // namespace
}  // namespace ripplemap
