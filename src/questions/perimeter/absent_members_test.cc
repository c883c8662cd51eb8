#include <gtest/gtest-spi.h>

#include "plumbing/base/file.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using testing::HasSubstr;

// The service s has run on both hosts, and both have its rules.
class AbsentMember : public PerimeterTest {
 protected:
  AbsentMember() {
    Place(R"("one", "two")");
    WriteFiles();
  }
  void Place(const std::string& hosts, const std::string& of_two = "", const std::string& of_catalog = "",
             const std::string& of_map = "") {
    Merge(fmt::format(R"(catalog {{
        hosts {{ name: "one" addresses: "10.0.9.1" }} hosts {{ name: "two" addresses: "10.0.9.2" {} }}
        services {{ name: "s" hosts: [{}] port: 4321
                    instances {{ hosts: ["one", "two"] traces {{ ports: 4321 }} }} }} {} }} {})",
                      of_two, hosts, of_catalog, of_map));
  }
  Written WriteFiles() { return WriteForEachHost(graph_, question_, folder_.path()); }
  bool IsGuarded() const { return testing::Value(ReadFile(folder_.path() / "two/a.nft"), HasSubstr("4321")); }

  const TemporaryFolder folder_;
  Question question_ = {.request = {.services = {"s"}}, .name = "a"};
};

TEST_F(AbsentMember, MayStillRunOnASilentHost) {
  const auto is_refused = testing::ThrowsMessage<Undecided>(HasSubstr("--accept silent"));
  Place(R"("one")", "silent_since_us: 1");
  EXPECT_THAT([&] { WriteFiles(); }, is_refused);
  Place(R"("one")", "", "", R"(silent_hosts: "two")");
  EXPECT_THAT([&] { WriteFiles(); }, is_refused);
  question_.request.accepted = {"silent"};
  WriteFiles();
  EXPECT_TRUE(IsGuarded());
}

TEST_F(AbsentMember, KeepsItsRulesUntilItsHostIsNamed) {
  Place(R"("one")");
  EXPECT_THAT(WriteFiles().warnings, testing::Contains(HasSubstr("--host two")));
  EXPECT_TRUE(IsGuarded());
  question_.hosts = {"two"};
  WriteFiles();
  EXPECT_FALSE(IsGuarded());
}

TEST_F(AbsentMember, HasLeftOnceAnotherServiceHasItsPort) {
  Place(R"("one")", "", R"(services { name: "next" hosts: "two" port: 4321 })");
  WriteFiles();
  EXPECT_FALSE(IsGuarded());
}

TEST_F(AbsentMember, HasLeftARetiredHost) {
  Place(R"("one")", "silent_since_us: 1 retired: true");
  WriteFiles();
  EXPECT_FALSE(IsGuarded());
}

TEST_F(AbsentMember, ACallerThatMayRunOnAtASilentHostIsNotCutUnasked) {
  const std::string caller = R"(hosts { name: "three" addresses: "10.0.9.3" }
      services { name: "caller" leased: true instances { hosts: "three" } })";
  const std::string call = R"(edges { from: "caller" to: "s" kind: "calls" })";
  Place(R"("one", "two")", "", caller, call);
  WriteFiles();
  Place(R"("one", "two")", "", caller + R"( leases { hosts { name: "three" unheard_workloads: "caller" } })",
        call);
  EXPECT_THAT([&] { WriteFiles(); }, testing::ThrowsMessage<Undecided>(HasSubstr("may still run on three")));
}

class AbsentMemberBesideAnother : public AbsentMember {
 protected:
  void Stop(const std::string& of_map = "") {
    Place(R"("one")", "", R"(services { name: "other" hosts: "two" port: 81 })", of_map);
    question_.request.services.emplace_back("other");
    WriteFiles();
  }
};

TEST_F(AbsentMemberBesideAnother, KeepsItsRules) {
  Stop();
  EXPECT_TRUE(IsGuarded());
  EXPECT_THAT(Write(graph_, question_, "nftables").text, HasSubstr("10.0.9.2 . 4321 : jump service_"));
}

const std::string kCallToItsPort =
    R"(unexplained { client_address: "192.0.2.7" server_address: "10.0.9.2" port: 4321 transport: "tcp" )";

TEST_F(AbsentMemberBesideAnother, LeavesItsPortToAnUnlistedProgramThatIsCalledThere) {
  Stop(kCallToItsPort + "connections_per_s: 2 }");
  EXPECT_THAT(ReadFile(folder_.path() / "two/a.nft"), testing::Not(HasSubstr("dport 4321")));
}

TEST_F(AbsentMemberBesideAnother, KeepsItsRulesThoughItsCallsFromBeforeItsAdoptionAreListed) {
  Stop(kCallToItsPort + "}");
  EXPECT_THAT(ReadFile(folder_.path() / "two/a.nft"), HasSubstr("dport 4321"));
}

TEST_F(AbsentMember, KeepsItsRulesThoughAHelperOfItsLingers) {
  Merge(R"(catalog { hosts { name: "two" addresses: "10.0.9.2" }
      services { name: "s" source: "agents" leased: true instances { hosts: "two" traces { ports: 4321 } } }
      leases { workloads { name: "s" source: "agents" }
               instances { id: "1" source: "agents" workload: "s" host: "two" } } })");
  WriteFiles();
  EXPECT_THAT(ReadFile(folder_.path() / "two/a.nft"), HasSubstr("dport 4321"));
}

TEST_F(AbsentMember, KnownIssueKeepsItsRulesBesideANeighbourWithItsPortAtAnotherAddress) {
  Place(R"("one")", R"(addresses: "10.0.9.3")",
        R"(services { name: "next" hosts: "two" listeners { host: "two" address: "10.0.9.3" port: 4321 } })");
  WriteFiles();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsGuarded()), "IsGuarded");
}

}  // namespace
}  // namespace ripplemap::perimeter
