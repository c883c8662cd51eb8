#include "roles/controller/server/joined_catalog.h"

#include <gmock/gmock.h>

#include "engine/catalog/test_leases.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {
using testing::ElementsAre;
using testing::UnorderedElementsAre;

// As applied at that second, on a cluster that was founded with s0 and s1.
pb::Catalog Applied(const pb::Catalog& wanted, int64_t second) {
  pb::Catalog catalog = MergeCatalog(MergeCatalog({}, SmallCatalog(2)), wanted);
  catalog.mutable_applied()->set_seconds(second);
  return catalog;
}

std::vector<std::string> Services(const pb::Catalog& catalog) {
  std::vector<std::string> names;
  for (const auto& service : catalog.services()) {
    if (!service.retired()) names.push_back(service.name());
  }
  return names;
}

TEST(JoinCatalogs, WhatANewClustersSourcesGaveUndoesNoneOfTheBackupsFile) {
  pb::Catalog file = SmallCatalog(2);
  file.add_adopt()->set_unit("shop");
  const auto present = FromText<pb::Catalog>(R"(version: 2 applied { seconds: 2 }
      hosts { name: "h0" source: "agents" } hosts { name: "new" source: "agents" key: "k" }
      services { name: "s1" source: "agents" leased: true })");
  const Catalog joined(JoinCatalogs(Applied(file, 1), present).catalog);
  EXPECT_THAT(joined.HostsOf(0), ElementsAre(0));
  EXPECT_THAT(joined.HostsOf(1), ElementsAre(1));
  ASSERT_EQ(joined.FindHost("new"), 2U);
  EXPECT_EQ(joined.host(2).key(), "k");
  EXPECT_EQ(joined.data().adopt_size(), 1);
}

TEST(JoinCatalogs, AClashCostsOnlyTheEarlierEntry) {
  pb::Catalog present = SmallCatalog(4);
  present.mutable_services(3)->set_name("heir");
  const JoinedCatalog joined = JoinCatalogs(Applied(SmallCatalog(7), 1), Applied(present, 2));
  EXPECT_THAT(Services(joined.catalog), ElementsAre("s0", "s1", "s2", "s4", "s5", "s6", "heir"));
  EXPECT_THAT(joined.left_out, ElementsAre("s3"));
}

TEST(JoinCatalogs, ANewClustersFirstCatalogUndoesNoChangeToAnEntry) {
  pb::Catalog saved = SmallCatalog(2);
  saved.mutable_services(0)->add_hosts("h1");
  saved.mutable_hosts(0)->add_addresses("10.99.0.1");
  saved.mutable_services(1)->set_port(9998);
  pb::Catalog present = SmallCatalog(3);
  present.mutable_services(1)->set_port(9999);
  const JoinedCatalog joined =
      JoinCatalogs(Applied(saved, 1), Applied(present, 2), MergeCatalog({}, SmallCatalog(2)));
  EXPECT_THAT(Services(joined.catalog), ElementsAre("s0", "s1", "s2"));
  EXPECT_THAT(joined.catalog.services(0).hosts(), ElementsAre("h0", "h1"));
  EXPECT_THAT(joined.catalog.hosts(0).addresses(), testing::Contains("10.99.0.1"));
  EXPECT_EQ(joined.catalog.services(1).port(), 9999);
  EXPECT_THAT(joined.left_out, ElementsAre("the backup's s1"));
}

TEST(JoinCatalogs, ANewClustersFirstCatalogUndoesNoRename) {
  pb::Catalog saved = SmallCatalog(3);
  saved.mutable_services(0)->set_name("renamed");
  saved.mutable_hosts(1)->set_name("moved");
  saved.mutable_services(1)->set_hosts(0, "moved");
  pb::Catalog present = SmallCatalog(2);
  auto& fresh = *present.add_services() = present.services(0);
  fresh.set_name("fresh");
  fresh.set_port(9999);
  const JoinedCatalog joined = JoinCatalogs(Applied(saved, 1), Applied(present, 2));
  EXPECT_THAT(Services(joined.catalog), UnorderedElementsAre("renamed", "s1", "s2", "fresh"));
  EXPECT_THAT(joined.left_out, ElementsAre("h1", "s0"));
}

}  // namespace
}  // namespace ripplemap::controller
