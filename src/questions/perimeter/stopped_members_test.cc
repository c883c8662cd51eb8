#include "plumbing/base/file.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

const std::string kRunning = "host_ports { port: 4321 }";

// The adopted service s has run on both hosts, and both have its rules. Its rows are as 0.5.0 stored them.
class StoppedMember : public PerimeterTest {
 protected:
  struct Estate {
    std::string lease_on_two;  // empty for none
    std::string of_two;
    std::string of_rows;
    std::string of_catalog;
    std::string of_map;
  };

  StoppedMember() {
    Place({.lease_on_two = kRunning});
    WriteFiles();
  }
  void Place(const Estate& estate) {
    Merge(fmt::format(R"(catalog {{
        hosts {{ name: "one" addresses: "10.0.9.1" }} hosts {{ name: "two" addresses: "10.0.9.2" {} }}
        services {{ name: "s" leased: true instances {{ hosts: ["one", "two"] traces {{ ports: 4321 }} {} }} }}
        leases {{ workloads {{ name: "s" }} instances {{ id: "1" workload: "s" host: "one" {} }}
                  instances {{ id: "2" workload: "s" host: "{}" {} }} }} {} }} {})",
                      estate.of_two, estate.of_rows, kRunning, estate.lease_on_two.empty() ? "" : "two",
                      estate.lease_on_two, estate.of_catalog, estate.of_map));
  }
  Written WriteFiles() { return WriteForEachHost(graph_, question_, folder_.path()); }
  Written WriteFor(const std::string& host) const {
    return Write(graph_, {.request = question_.request, .hosts = {host}}, "nftables");
  }
  std::string File() const { return ReadFile(folder_.path() / "two/a.nft"); }
  bool IsGuarded() const { return testing::Value(File(), HasSubstr("4321")); }

  const TemporaryFolder folder_;
  Question question_ = {.request = {.services = {"s"}}, .name = "a"};
};

TEST_F(StoppedMember, MayRunAgainOnASilentHost) {
  const auto is_refused = testing::ThrowsMessage<Undecided>(HasSubstr("--accept silent"));
  Place({.of_two = "silent_since_us: 1"});
  EXPECT_THAT([&] { WriteFiles(); }, is_refused);
  Place({.of_map = R"(silent_hosts: "two")"});
  EXPECT_THAT([&] { WriteFiles(); }, is_refused);
  question_.request.accepted = {"silent"};
  WriteFiles();
  EXPECT_TRUE(IsGuarded());
}

TEST_F(StoppedMember, KeepsItsFileUntilItsHostIsNamed) {
  Place({});
  EXPECT_THAT(WriteFiles().warnings, Contains(HasSubstr("--host two")));
  EXPECT_TRUE(IsGuarded());
  question_.hosts = {"two"};
  EXPECT_THAT(WriteFiles().warnings, Contains(HasSubstr("NOT GUARDED: two runs nothing inside")));
  EXPECT_FALSE(IsGuarded());
}

TEST_F(StoppedMember, IsGuardedByItsHostsFirstFile) {
  Place({});
  std::filesystem::remove_all(folder_.path() / "two");
  WriteFiles();
  EXPECT_TRUE(IsGuarded());
  EXPECT_THAT(WriteFor("two").text, HasSubstr("tcp dport 4321 goto service_"));
  EXPECT_THAT(WriteFor("two").warnings, Contains(HasSubstr("STOPPED")));
}

TEST_F(StoppedMember, IsGuardedForItsProtocolAndAtItsAddress) {
  Place({.of_rows =
             R"(sockets { port: 53 protocol: UDP } sockets { port: 90 address: "10.0.9.2" protocol: TCP })"});
  EXPECT_THAT(WriteFor("two").text,
              testing::AllOf(HasSubstr("udp dport 53 goto service_"), HasSubstr("10.0.9.2 . 90 : jump"),
                             Not(HasSubstr("dport 90"))));
}

TEST_F(StoppedMember, IsGuardedAtItsContainersLastAddress) {
  Place(
      {.of_rows = R"(container_sockets { port: 80 } container_sockets { port: 80 address: "172.17.0.5" })"});
  EXPECT_THAT(WriteFor("two").text, HasSubstr("ip daddr 172.17.0.5 tcp dport 80 goto service_"));
}

TEST_F(StoppedMember, AHostThatNeverHadOneIsSaidToGuardNothing) {
  Place({.of_catalog = R"(hosts { name: "three" addresses: "10.0.9.3" })"});
  EXPECT_THAT(WriteFor("three").warnings, Contains(HasSubstr("NOT GUARDED: three runs nothing inside")));
  EXPECT_THAT(WriteFor("one").warnings, Not(Contains(HasSubstr("NOT GUARDED"))));
}

TEST_F(StoppedMember, HasLeftOnceAnotherServiceHasItsPort) {
  Place({.of_catalog = R"(services { name: "next" hosts: "two" port: 4321 })"});
  WriteFiles();
  EXPECT_FALSE(IsGuarded());
}

TEST_F(StoppedMember, KeepsItsRulesBesideANeighbourWithItsPortAtAnotherAddress) {
  Place(
      {.of_two = R"(addresses: "10.0.9.3")",
       .of_catalog =
           R"(services { name: "next" hosts: "two" listeners { host: "two" address: "10.0.9.3" port: 4321 } })"});
  WriteFiles();
  EXPECT_TRUE(IsGuarded());
  EXPECT_THAT(WriteFor("two").text,
              testing::AllOf(HasSubstr("10.0.9.2 . 4321 : jump"), HasSubstr("10.0.9.3 . 4321 : accept")));
}

TEST_F(StoppedMember, HasLeftARetiredHost) {
  Place({.of_two = "silent_since_us: 1 retired: true"});
  WriteFiles();
  EXPECT_FALSE(IsGuarded());
}

TEST_F(StoppedMember, KeepsItsRulesThoughAHelperOfItsLingers) {
  Place({.lease_on_two = R"(command: "curl")"});
  WriteFiles();
  EXPECT_THAT(File(), HasSubstr("dport 4321"));
}

TEST_F(StoppedMember, KeepsItsRulesBesideAnotherUnitOfItsService) {
  Place({.lease_on_two = R"(unit: "green.service" host_ports { port: 4322 })",
         .of_rows = R"(program { unit: "blue.service" })"});
  EXPECT_THAT(WriteFor("two").text, testing::AllOf(HasSubstr("dport 4321"), HasSubstr("dport 4322")));
}

TEST_F(StoppedMember, AnIdleDaemonLiftsNoEgressLimitsAndABusyNeighbourIsNamed) {
  const std::string daemon = R"(services { name: "sshd" leased: true }
      leases { workloads { name: "sshd" } instances { id: "3" workload: "sshd" host: "one" } })";
  question_.request.egress = true;
  Place({.of_catalog = daemon});
  EXPECT_THAT(WriteFor("one").text, HasSubstr("chain leaving"));
  Place({.of_catalog = daemon, .of_map = R"(edges { from: "sshd" to: "ledger" kind: "calls" })"});
  EXPECT_THAT(WriteFor("one").text, Not(HasSubstr("chain leaving")));
  EXPECT_THAT(WriteFor("one").warnings, Contains(HasSubstr("such as sshd on one")));
}

TEST_F(StoppedMember, ACallerOnASilentHostIsStillAdmitted) {
  Merge(R"(catalog {
      hosts { name: "one" addresses: "10.0.9.1" } hosts { name: "three" addresses: "10.0.9.3" }
      services { name: "s" hosts: "one" port: 4321 } services { name: "caller" leased: true }
      leases { workloads { name: "caller" } hosts { name: "three" unheard_workloads: "caller" } } }
      edges { from: "caller" to: "s" kind: "calls" })");
  EXPECT_FALSE(Blocks(question_.request, "10.0.9.3", "10.0.9.1", 4321));
  EXPECT_TRUE(Blocks(question_.request, "10.0.9.4", "10.0.9.1", 4321));
}

// On host one, s has been renamed to t.
class RenamedMember : public StoppedMember {
 protected:
  void Rename(const std::string& of_row_on_two, const std::string& more = "") {
    Merge(fmt::format(R"(catalog {{
        hosts {{ name: "one" addresses: "10.0.9.1" }} hosts {{ name: "two" addresses: "10.0.9.2" }}
        services {{ name: "s" leased: true instances {{ hosts: "one" traces {{ ports: 4321 }} heirs: "t" }}
                    instances {{ hosts: "two" traces {{ ports: 4321 }} {} }} }}
        services {{ name: "t" leased: true instances {{ hosts: "one" traces {{ ports: 4321 }} }} }}
        leases {{ workloads {{ name: "s" }} workloads {{ name: "t" }}
                  instances {{ id: "1" workload: "t" host: "one" {} }} }} {} }})",
                      of_row_on_two, kRunning, more));
  }
  const std::string heir_ = R"(heirs: "t")";
  const std::string lease_on_two_ =
      R"(leases { instances { id: "2" workload: "s" host: "two" )" + kRunning + "} }";
};

TEST_F(RenamedMember, ItsOldNameIsAnErrorThatNamesItsHeir) {
  const auto names_heir = testing::ThrowsMessage<Error>(HasSubstr(R"("s" has been renamed to "t")"));
  for (const std::string& unheard : {std::string(), lease_on_two_}) {
    Rename(heir_, unheard);
    question_.request = {.services = {"s"}};
    EXPECT_THAT([&] { WriteFiles(); }, names_heir);
    for (const char* line : {"service s -> ledger", "deny host one -> s"}) {
      question_.request = {.services = {"t"}, .reviewed = {line}};
      EXPECT_THAT([&] { WriteFiles(); }, names_heir);
    }
  }
}

TEST_F(RenamedMember, IsStillGuardedWhereItHasYetToRunUnderItsNewName) {
  question_.request.services = {"t"};
  for (const std::string& unheard : {std::string(), lease_on_two_}) {
    Rename(heir_, unheard);
    WriteFiles();
    EXPECT_TRUE(IsGuarded());
    EXPECT_THAT(WriteFor("two").text, HasSubstr("10.0.9.2 . 4321 : jump"));
  }
}

TEST_F(RenamedMember, AnInstanceThatWasSplitOffKeepsItsRulesUntilItsHostIsNamed) {
  Rename("", lease_on_two_);
  const auto names_heir = HasSubstr("on one, what ran as s is now t");
  EXPECT_THAT([&] { WriteFor("one"); }, testing::ThrowsMessage<Error>(names_heir));
  EXPECT_THAT([&] { WriteFiles(); }, testing::ThrowsMessage<Error>(names_heir));
  EXPECT_THAT(ReadFile(folder_.path() / "one/a.nft"), HasSubstr("4321"));
  question_.hosts = {"one"};
  WriteFiles();
  question_.hosts.clear();
  EXPECT_THAT(WriteFiles().warnings, Contains(names_heir));
  EXPECT_THAT(ReadFile(folder_.path() / "one/a.nft"), Not(HasSubstr("4321")));
}

TEST_F(RenamedMember, SoDoesOneThatWasSplitOffBesideAnotherThatStays) {
  const auto place = [&](const std::string& second) {
    Merge(fmt::format(
        R"(catalog {{ hosts {{ name: "one" addresses: "10.0.9.1" }} hosts {{ name: "two" addresses: "10.0.9.2" }}
        services {{ name: "s" leased: true instances {{ hosts: "one" traces {{ ports: 4321 }} }}
                    instances {{ hosts: "one" traces {{ ports: 4322 }} {} }} }}
        services {{ name: "t" leased: true instances {{ hosts: "one" traces {{ ports: 4322 }} }} }}
        leases {{ workloads {{ name: "s" }} workloads {{ name: "t" }}
                  instances {{ id: "1" workload: "s" host: "one" {} }}
                  instances {{ id: "2" workload: "{}" host: "one" host_ports {{ port: 4322 }} }} }} }})",
        second == "t" ? heir_ : "", kRunning, second));
  };
  place("s");
  WriteFiles();
  place("t");
  EXPECT_THAT([&] { WriteFiles(); }, testing::ThrowsMessage<Error>(HasSubstr("what ran as s is now t")));
  EXPECT_THAT(ReadFile(folder_.path() / "one/a.nft"), HasSubstr("4322"));
  question_.hosts = {"one"};
  WriteFiles();
  question_.hosts.clear();
  WriteFiles();
  EXPECT_THAT(ReadFile(folder_.path() / "one/a.nft"), Not(HasSubstr("4322")));
}

TEST_F(RenamedMember, ACallThatIsDeclaredByItsOldNameIsAdmitted) {
  Rename(heir_, R"(declared { from: "orders" to: "s" } declared { from: "s" to: "ledger" })");
  EXPECT_TRUE(Perimeter(graph_, {.services = {"t"}})
                  .members()
                  .begin()
                  ->second.clients.services.contains(graph_.Find("orders")));
  EXPECT_TRUE(Perimeter(graph_, {.services = {"ledger"}})
                  .members()
                  .begin()
                  ->second.clients.services.contains(graph_.Find("t")));
}

TEST_F(PerimeterTest, AReviewedLineIsNotPassedOverOnceTheFileHasRenamedItsService) {
  Merge(
      R"(catalog { hosts { name: "one" addresses: "10.0.9.1" } services { name: "new" hosts: "one" port: 70 }
                     services { name: "old" hosts: "one" port: 70 retired: true } })");
  for (const char* line : {"deny address 192.0.2.1 -> old", "service old -> ledger"}) {
    EXPECT_THAT([&] { Perimeter(graph_, {.services = {"new"}, .reviewed = {line}}); },
                testing::ThrowsMessage<Error>(HasSubstr(R"("new" now has its port)")));
  }
}

TEST_F(StoppedMember, NoRulesAreWrittenThatGuardNothing) {
  const std::string hosts =
      R"(hosts { name: "one" addresses: "10.0.9.1" } hosts { name: "two" addresses: "10.0.9.2" })";
  Merge(
      "catalog {" + hosts +
      R"(services { name: "next" hosts: "two" port: 4321 } services { name: "job" hosts: "one" program { unit: "job" } }
      services { name: "s" leased: true instances { hosts: "two" traces { ports: 4321 } } } })");
  for (const Names& services : {Names{"s"}, Names{"s", "ledger"}, Names{"job"}}) {
    question_.request.services = services;
    EXPECT_THAT([&] { WriteFiles(); }, testing::ThrowsMessage<Error>(HasSubstr("would only lift")));
    EXPECT_THAT([&] { WriteFor("two"); }, testing::ThrowsMessage<Error>(HasSubstr("would only lift")));
  }
  EXPECT_TRUE(IsGuarded());
  question_.request.egress = true;
  EXPECT_THAT(WriteFor("one").text, HasSubstr("chain leaving"));
}

class StoppedMemberBesideAnother : public StoppedMember {
 protected:
  void Stop(const std::string& of_map = "") {
    Place({.of_catalog = R"(services { name: "other" hosts: "two" port: 81 })", .of_map = of_map});
    question_.request.services.emplace_back("other");
    WriteFiles();
  }
};

TEST_F(StoppedMemberBesideAnother, KeepsItsRules) {
  Stop();
  EXPECT_TRUE(IsGuarded());
  EXPECT_THAT(Write(graph_, question_, "nftables").text, HasSubstr("10.0.9.2 . 4321 : jump service_"));
}

const std::string kCallToItsPort =
    R"(unexplained { client_address: "192.0.2.7" server_address: "10.0.9.2" port: 4321 transport: "tcp" )";

TEST_F(StoppedMemberBesideAnother, LeavesItsPortToAnUnlistedProgramThatIsCalledThere) {
  Stop(kCallToItsPort + "connections_per_s: 2 }");
  EXPECT_THAT(File(), Not(HasSubstr("dport 4321")));
}

TEST_F(StoppedMemberBesideAnother, KeepsItsRulesThoughItsCallsFromBeforeItsAdoptionAreListed) {
  Stop(kCallToItsPort + "}");
  EXPECT_THAT(File(), HasSubstr("dport 4321"));
}

}  // namespace
}  // namespace ripplemap::perimeter
