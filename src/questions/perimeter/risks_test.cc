#include "plumbing/base/file.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

class RiskTest : public PerimeterTest {
 protected:
  void ExpectToNeed(const std::string& word) {
    const TemporaryFolder folder;
    question_.request.accepted = {"plugin"};
    EXPECT_THAT([&] { WriteForEachHost(graph_, question_, folder.path()); },
                testing::ThrowsMessage<Undecided>(testing::HasSubstr("--accept " + word + ".")));
    EXPECT_TRUE(is_empty(folder.path()));
    Question trial = question_;
    trial.trial = true;
    EXPECT_NO_THROW(Write(graph_, trial, "nftables"));
    question_.request.accepted = {word};
    EXPECT_THAT(Write(graph_, question_, "nftables").text, testing::HasSubstr("(risk: " + word + ")"));
  }

  Question question_ = {.request = {.services = {"ledger"}}};
};

TEST_F(RiskTest, RulesWithNoneNeedNoAcceptance) {
  Merge(R"(format: 3 silent_hosts: "edge1")");
  EXPECT_NO_THROW(Write(graph_, question_, "nftables"));
  question_.request.accepted = {"everything"};
  EXPECT_THAT([&] { Write(graph_, question_, "nftables"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("is no risk")));
}

TEST_F(RiskTest, ASilentHostInsideMayHaveClientsThatTheMapLacks) {
  for (const char* list : {"silent_hosts", "unheard_hosts", "partly_watched_hosts"}) {
    Merge(fmt::format(R"({}: "db1")", list));
    ExpectToNeed("silent");
  }
}

TEST_F(RiskTest, AHostWithUnderADayOfRecordsMayNotHaveSeenANightlyClient) {
  Merge(R"(young_hosts { key: "edge1" value { seconds: 3600 } })");
  EXPECT_NO_THROW(Write(graph_, question_, "nftables"));
  Merge(R"(young_hosts { key: "db1" value { seconds: 7200 } })");
  ExpectToNeed("young");
  EXPECT_THAT(Write(graph_, question_, "nftables").text, testing::HasSubstr("by 1970-01-01T02:00:00Z"));
}

TEST_F(RiskTest, ADenialThatCannotTakeEffectStopsTheRules) {
  question_.request.reviewed = {"deny host db1 -> ledger"};
  ExpectToNeed("leaks");
}

TEST_F(RiskTest, SoDoesAnAddressThatTheCatalogLacks) {
  Merge(R"(unexplained { host: "edge1" server_address: "10.0.1.200" port: 5432 transport: "tcp" })");
  ExpectToNeed("unlisted");
}

TEST_F(RiskTest, HostsShareNoFileThatWouldCutAnUnlistedProgramOfOne) {
  question_.request.services = {"ledger", "web"};
  EXPECT_NO_THROW(Write(graph_, question_, "nftables"));
  const std::string address = graph_.catalog().host(graph_.HostsOf(graph_.Require("web"))[0]).addresses(0);
  Merge(fmt::format(R"(unexplained {{ host: "edge1" server_address: "{}" port: 5432 transport: "tcp" }})",
                    address));
  EXPECT_THAT([&] { Write(graph_, question_, "nftables"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("an unlisted program on port 5432")));
}

TEST_F(RiskTest, SoDoesAContainerWithNoListedAddress) {
  Merge(R"(catalog { services { name: "open" hosts: "app1" port: 81 program { container: "a" } } })");
  question_.request.services = {"open"};
  ExpectToNeed("containers");
}

}  // namespace
}  // namespace ripplemap::perimeter
