#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;

std::vector<std::string> RulesOfExport(const std::string& bytes) {
  const TemporaryFolder folder;
  WriteFile(folder.path() / "export.csv", bytes);
  WriteFile(folder.path() / "catalog.yaml", "adopt: [{cmdb: export.csv}]");
  const pb::Catalog catalog = LoadCatalogFile(folder.path() / "catalog.yaml");
  std::vector<std::string> rules;
  for (const auto& rule : catalog.adopt()) rules.push_back(rule.ShortDebugString());
  return rules;
}

TEST(AdoptionRules, AreWrittenAsTheyAreRead) {
  const pb::Catalog read = ParseCatalog(R"(adopt:
    - {host: [db-*, pg1], port: [5432, 6432], name: "{name}-{host}", holds: Exempt, labels: {team: pay}}
    - {unit: ssh, ignore: true}
    - {container: "shop-*", command: java, holds: allow, longest_request: 2s, ignore: no})",
                                        CatalogFormat::kYaml);
  EXPECT_EQ(read.adopt_size(), 6);
  for (const CatalogFormat format : {CatalogFormat::kYaml, CatalogFormat::kJson})
    EXPECT_EQ(ParseCatalog(FormatCatalog(read, format), format).DebugString(), read.DebugString());
  EXPECT_THAT([&] { FormatCatalog(read, CatalogFormat::kCsv); }, FailsWith("use YAML or JSON"));
}

TEST(AdoptionRules, OneThatCouldFitMoreThanItMeansIsRefused) {
  const auto reading = [](const std::string& rule) {
    return [rule] { ParseCatalog("adopt: [" + rule + "]", CatalogFormat::kYaml); };
  };
  EXPECT_THAT(reading("{holds: allow}"), FailsWith("names no host"));
  EXPECT_THAT(reading("{unit: '', port: 80, holds: allow}"), FailsWith("unit: is empty"));
  EXPECT_THAT(reading("{units: a, port: 80}"), FailsWith("unknown field"));
  EXPECT_THAT(reading("{port: 80, holds: no}"), FailsWith("not watch, allow or exempt"));
  EXPECT_THAT(reading("{port: '10.0.0.1:53/udp', name: dns}"), FailsWith("can't choose by address"));
  EXPECT_THAT(reading("{host: a, port: '10.0.0.1:53', holds: allow}"), FailsWith("can't choose by address"));
  EXPECT_NO_THROW(reading("{port: '10.0.0.1:53', holds: exempt}")());
  EXPECT_THAT(reading("{cmdb: export.csv}"), FailsWith("only a file can name another"));
}

TEST(AdoptionRules, LabelsInBracesMayBeWrittenAsInAList) {
  const pb::Catalog read =
      ParseCatalog("adopt: [{unit: a, labels: {zone=pci, team:pay, 'a:b': c}}]", CatalogFormat::kYaml);
  EXPECT_THAT(read.adopt(0).labels(),
              testing::UnorderedElementsAre(testing::Pair("zone", "pci"), testing::Pair("team", "pay"),
                                            testing::Pair("a:b", "c")));
}

TEST(CmdbExport, ReadsTheSameAsASpreadsheetSavesIt) {
  const auto clean = RulesOfExport("service,host,port,team\nledger,db1,5432,pay\n");
  EXPECT_THAT(clean,
              ElementsAre(R"(host: "db1" port: 5432 name: "ledger" labels { key: "team" value: "pay" })"));
  EXPECT_EQ(RulesOfExport("\xEF\xBB\xBFOur export;;\r\n\r\nApplication ;Server;IP address;Port;Team\r\n"
                          " ledger;db1;10.0.0.1;5432;pay\r\n;;;;\r\nwebmail;;;;it\r\n"),
            clean);
}

TEST(CmdbExport, AHostsRowNamesNoServiceAndABusinessUnitChoosesNone) {
  EXPECT_THAT(RulesOfExport("name,host,port,unit\nerp,a,,\nshop,a,80,Road Freight\nmail,,,postfix\n"),
              ElementsAre(R"(host: "a" labels { key: "application" value: "erp" })",
                          R"(host: "a" port: 80 name: "shop" labels { key: "unit" value: "Road Freight" })",
                          R"(unit: "postfix" name: "mail")"));
  EXPECT_THAT([] { RulesOfExport("name,host\nerp,#N/A\n"); },
              FailsWith("export.csv: row 2: host: its formula"));
}

TEST(CmdbExport, RowsThatChooseTheSameProgramsMustAgree) {
  for (const char* rows : {"db,t,80,allow\ndb,p,80,watch", "db,t,80,allow\ndb,p,80,", "a,t,80,\nb,p,80,"}) {
    EXPECT_THAT([&] { RulesOfExport(std::string("name,where,port,holds\n") + rows); },
                FailsWith("row 3: chooses the same programs as an earlier row"));
    EXPECT_EQ(RulesOfExport(std::string("name,host,port,holds\n") + rows).size(), 2);
  }
  EXPECT_EQ(RulesOfExport("name,where,port,holds\ndb,t,80,allow\ndb,p,80,allow").size(), 2);
  EXPECT_THAT([] { RulesOfExport("name,Device,port,holds\ndb,test1,80,allow"); },
              FailsWith("allows holds on every host"));
}

TEST(CmdbExport, ARowAllowsHoldsOnAWholeHostOnlyIfItSaysNothingElse) {
  for (const char* text :
       {"App,Server,Listening on,Holds\ncache,a,6379,allow", "Server,Process,Holds\na,redis,allow",
        "Server,TCP port,UDP port,Holds\na,,53,allow", "App,Server,Port,Holds\ncache,a,,allow"})
    EXPECT_THAT([&] { RulesOfExport(text); }, FailsWith("allows holds on every program of its host"));
  for (const char* text :
       {"Server,IP,Labels,Holds\na,10.0.0.1,env=test,allow", "Server,Command,Team,Holds\na,*,pay,allow",
        "Server,Listening on,Holds\na,6379,exempt", "App,Server,Unit,Team,Holds\nmail,,postfix,it,allow"})
    EXPECT_EQ(RulesOfExport(text).size(), 1) << text;
}

TEST(CmdbExport, ACellThatCannotBeAListOfHostsIsRefused) {
  for (const std::string cell : {"db1 db2", "db1 (old)", "db[1-3]", "db1|db2", "N/A"})
    EXPECT_THAT([&] { RulesOfExport("holds,host\nexempt," + cell); }, FailsWith("is not a host's name"));
  EXPECT_EQ(RulesOfExport("holds,host\nexempt,\"db_1.example.com, pg-*\"").size(), 2);
}

}  // namespace
}  // namespace ripplemap
