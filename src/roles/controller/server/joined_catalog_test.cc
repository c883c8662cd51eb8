#include "roles/controller/server/joined_catalog.h"

#include <gmock/gmock.h>

#include "engine/catalog/instances.h"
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
  const Catalog joined(JoinCatalogs(Applied(file, 1), present, /*first=*/pb::Catalog()).catalog);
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

// A catalog of s0 and s1 with those rules, which the cluster last changed at that second.
pb::Catalog WithRules(const std::string& rules, int64_t second) {
  pb::Catalog catalog = SmallCatalog(2);
  catalog.MergeFrom(FromText<pb::Catalog>(rules));
  return Applied(catalog, second);
}

const std::string kAllowAll = R"(adopt { host: "*" holds: ALLOW } )";
const std::string kExemptDb = R"(adopt { port: 5432 holds: EXEMPT } )";
const std::string kNever =
    R"(never { name: "rule" to: "s0" } outside { name: "bank" addresses: "192.0.2.1" })";

TEST(JoinCatalogs, AnAdoptionInANewClusterUndoesNothingOfTheBackup) {
  pb::Catalog saved = WithRules(kExemptDb + kAllowAll + kNever, 1);
  saved.mutable_services(1)->set_retired(true);
  saved.mutable_hosts(0)->add_addresses("10.99.0.1");
  pb::Catalog present = WithRules(kAllowAll, 2);
  present.mutable_hosts(0)->set_key("joined");
  const JoinedCatalog joined = JoinCatalogs(saved, present, WithRules(kAllowAll, 0));
  ASSERT_EQ(joined.catalog.adopt_size(), 2);
  EXPECT_EQ(joined.catalog.adopt(0).port(), 5432);
  EXPECT_EQ(joined.catalog.never_size() + joined.catalog.outside_size(), 2);
  EXPECT_THAT(Services(joined.catalog), ElementsAre("s0"));
  EXPECT_THAT(joined.catalog.hosts(0).addresses(), testing::Contains("10.99.0.1"));
  EXPECT_THAT(joined.left_out, testing::IsEmpty());
}

TEST(JoinCatalogs, AListThatAnOperatorHasEmptiedStaysEmpty) {
  const pb::Catalog joined = JoinCatalogs(WithRules(kAllowAll + kNever, 1), WithRules("", 2)).catalog;
  EXPECT_EQ(joined.adopt_size() + joined.never_size() + joined.outside_size(), 0);
}

TEST(JoinCatalogs, RulesThatEitherHasAddedAreKeptAndNoneHidesAnExemption) {
  for (const int second : {1, 3}) {
    const pb::Catalog joined =
        JoinCatalogs(WithRules(kExemptDb, second), WithRules(kAllowAll + kNever, 2), WithRules("", 0))
            .catalog;
    ASSERT_EQ(joined.adopt_size(), 2);
    EXPECT_EQ(joined.adopt(0).port(), 5432);
    EXPECT_EQ(joined.never_size(), 1);
  }
}

TEST(JoinCatalogs, ARuleThatBothHaveChangedIsNamed) {
  const JoinedCatalog joined = JoinCatalogs(
      WithRules(kNever, 1), WithRules(R"(never { name: "rule" to: "s1" })", 2), WithRules("", 0));
  EXPECT_THAT(joined.catalog.never(0).to(), ElementsAre("s1"));
  EXPECT_THAT(joined.left_out, ElementsAre("the backup's rule"));
}

TEST(JoinCatalogs, WhereBothHaveChangedARuleTheExemptionStays) {
  const JoinedCatalog joined = JoinCatalogs(WithRules("adopt { port: 1 holds: EXEMPT }", 1),
                                            WithRules("adopt { port: 1 holds: ALLOW }", 2), WithRules("", 0));
  ASSERT_EQ(joined.catalog.adopt_size(), 1);
  EXPECT_EQ(joined.catalog.adopt(0).holds(), pb::Catalog::AdoptionRule::EXEMPT);
  EXPECT_THAT(joined.left_out, ElementsAre(testing::StartsWith("the cluster's rule")));
}

TEST(JoinCatalogs, KeepsTheInstancesOfBoth) {
  const auto with = [](const std::string& service, const std::string& host) {
    return FromText<pb::Catalog>(fmt::format(
        R"(version: 1 services {{ name: "{}" source: "agents" leased: true instances {{ hosts: "{}" }} }})",
        service, host));
  };
  for (const char* service : {"pay", "ledger"}) {
    EXPECT_THAT(InstancesIn(JoinCatalogs(with("pay", "a"), with(service, "b")).catalog),
                ElementsAre(testing::Key("a"), testing::Key("b")));
  }
}

TEST(JoinCatalogs, EachSidesRulesKeepTheirOrder) {
  const std::string rest = R"(adopt { host: "*" holds: WATCH longest_request_ms: 200 })";
  const pb::Catalog joined =
      JoinCatalogs(WithRules("adopt { port: 1 longest_request_ms: 5000 }" + rest, 1),
                   WithRules("adopt { port: 2 holds: ALLOW }" + rest + "adopt { port: 3 holds: WATCH }", 2),
                   WithRules(rest, 0))
          .catalog;
  std::vector<uint32_t> ports;
  for (const auto& rule : joined.adopt()) ports.push_back(rule.port());
  EXPECT_THAT(ports, ElementsAre(1, 2, 0, 3));
}

}  // namespace
}  // namespace ripplemap::controller
