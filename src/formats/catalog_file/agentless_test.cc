#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

constexpr auto kYaml = CatalogFormat::kYaml;
constexpr auto kCsv = CatalogFormat::kCsv;

std::string WithDb(const std::string& fields) {
  return "hosts: [{name: app, site: a, address: 10.0.0.1}, {name: db, site: a, address: 10.0.0.2, " + fields +
         "}]\nservices: [{name: web, port: 80, host: app}, {name: rows, port: 5432, host: db}]\n";
}

TEST(HostFlags, SurviveEveryFormat) {
  const pb::Catalog read = ParseCatalog(WithDb("agent: no, dedicated: true"), kYaml);
  EXPECT_FALSE(read.hosts(0).agentless() || read.hosts(0).dedicated());
  EXPECT_TRUE(read.hosts(1).agentless() && read.hosts(1).dedicated());
  for (const CatalogFormat format : {kYaml, CatalogFormat::kJson, kCsv})
    EXPECT_EQ(ParseCatalog(FormatCatalog(read, format), format).DebugString(), read.DebugString());
}

TEST(HostFlags, AreChecked) {
  EXPECT_THAT([] { ParseCatalog(WithDb("agent: maybe"), kYaml); }, FailsWith("agent: must be true or false"));
  const std::string header = "service,port,host,address,host:agent,host:dedicated\n";
  EXPECT_THAT([&] { ParseCatalog(header + "a,1,db,10.0.0.2,no,\nb,2,db,,yes,\n", kCsv); },
              FailsWith("an earlier row says otherwise"));
  EXPECT_THAT([&] { ParseCatalog(header + "a,1,db,10.0.0.2,,yes\nb,2,db,,,\n", kCsv); },
              FailsWith("dedicated: it must have one service, and has 2"));
}

TEST(HostFlags, AColumnNamedAgentIsStillALabel) {
  const pb::Catalog read = ParseCatalog("service,port,host,address,agent\na,1,db,10.0.0.2,no\n", kCsv);
  EXPECT_FALSE(read.hosts(0).agentless());
  EXPECT_EQ(read.services(0).labels().at("agent"), "no");
}

TEST(DeclaredCalls, AreWrittenAsTheyAreRead) {
  const pb::Catalog read = ParseCatalog(WithDb("") + "declared: [{from: rows, calls: [web, ldap]}]", kYaml);
  ASSERT_EQ(read.declared_size(), 2);
  EXPECT_EQ(read.declared(1).ShortDebugString(), R"(from: "rows" to: "ldap")");
  EXPECT_EQ(ParseCatalog(FormatCatalog(read, kYaml), kYaml).DebugString(), read.DebugString());
  EXPECT_THAT([&] { FormatCatalog(read, kCsv); }, FailsWith("can't hold declared calls"));
  EXPECT_THAT([] { ParseCatalog("declared: [{from: a, calls: a}]", kYaml); }, FailsWith("to itself"));
}

TEST(DeclaredCalls, MayBeOptionalWithANoteButOnlyOnce) {
  const pb::Catalog read =
      ParseCatalog("declared: [{from: a, calls: [b, c], optional: true, note: 'no: 007'}]", kYaml);
  EXPECT_EQ(read.declared(1).ShortDebugString(), R"(from: "a" to: "c" optional: true note: "no: 007")");
  EXPECT_EQ(ParseCatalog(FormatCatalog(read, kYaml), kYaml).DebugString(), read.DebugString());
  EXPECT_THAT(
      [] { ParseCatalog("declared: [{from: a, calls: b}, {from: a, calls: b, optional: true}]", kYaml); },
      FailsWith("declared twice"));
  EXPECT_THAT(
      [] { ParseCatalog("declared: [{from: a, calls: b, note: " + std::string(501, 'x') + "}]", kYaml); },
      FailsWith("note: is longer"));
}

}  // namespace
}  // namespace ripplemap
