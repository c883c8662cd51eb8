#include "questions/monitor/rule_check.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "engine/catalog/test_leases.h"
#include "questions/query/test_maps.h"

namespace ripplemap::monitor {
namespace {

using query::AddCallTo;
using query::AddEdge;
using query::AddSeen;
using query::On;

class Rules : public testing::Test {
 protected:
  pb::RuleCheck::Rule Check(const std::string& rule) const {
    NeverRules rules;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(rule, rules.Add()));
    const auto earlier = [this](const std::string&) {
      return std::make_shared<const query::Graph>(std::make_shared<const pb::Map>(earlier_));
    };
    return CheckRules(query::GraphOf(map_), rules, earlier, 10).rules(0);
  }
  std::string Verdict(const std::string& rule) const { return Check(rule).verdict(); }

  pb::Catalog::Service& Service(const std::string& name) {
    return *std::ranges::find(*map_.mutable_catalog()->mutable_services(), name, &pb::Catalog::Service::name);
  }
  pb::Catalog::Service& List(const char* name, const char* host, int port) {
    pb::Catalog::Service& service = *map_.mutable_catalog()->add_services();
    service.set_name(name);
    service.add_hosts(host);
    service.set_port(port);
    return service;
  }

  pb::Map map_ = query::WatchedShop();
  pb::Map earlier_;
};

constexpr char kWebOnLedger[] = "from: 'web' to: 'ledger' depends: true";

TEST_F(Rules, AreInDoubtWhileAHostThatCouldBreakThemIsSilent) {
  AddEdge(map_, "web", "orders");
  const auto concerned = {"from: 'orders' to: '(outside)'", "to: 'orders' except: 'web'", "to: '(outside)'",
                          kWebOnLedger};
  for (const char* rule : concerned) EXPECT_EQ(Verdict(rule), kKept) << rule;
  map_.add_silent_hosts("app1");
  for (const char* rule : concerned) {
    EXPECT_EQ(Verdict(rule), kInDoubt) << rule;
    EXPECT_THAT(Check(rule).gaps(), testing::ElementsAre(testing::StartsWith("app1 is silent")));
  }
  EXPECT_EQ(Verdict("to: 'ledger'"), kKept);
  EXPECT_EQ(Verdict("from: 'auth' to: 'orders'"), kKept);
  EXPECT_EQ(Verdict("from: 'auth' to: 'orders' depends: true"), kKept);
  EXPECT_EQ(Verdict("from: 'web' to: 'orders'"), kBroken);
}

TEST_F(Rules, AreInDoubtIfTheCatalogDeclaresWhatTheyForbid) {
  pb::Catalog::DeclaredCall& call = *map_.mutable_catalog()->add_declared();
  call.set_from("web");
  call.set_to("ledger");
  call.set_optional(true);
  EXPECT_EQ(Verdict("from: 'web' to: 'ledger'"), kInDoubt);
  EXPECT_EQ(Verdict(kWebOnLedger), kInDoubt);
  EXPECT_EQ(Verdict("from: 'auth' to: 'ledger'"), kKept);
}

TEST_F(Rules, AreNotKeptByACallThatPassesNoDelay) {
  AddEdge(map_, "web", "ledger");
  pb::Trace& trace = *map_.add_traces();
  trace.set_from("web");
  trace.set_to("ledger");
  trace.set_ignored(true);
  EXPECT_EQ(Verdict(kWebOnLedger), kInDoubt);
}

TEST_F(Rules, AreInDoubtButNotBrokenByAWaitThatIsOnlyTraced) {
  AddEdge(map_, "web", "ledger");
  pb::Trace& trace = *map_.add_traces();
  trace.set_from("web");
  trace.set_to("ledger");
  EXPECT_EQ(Verdict(kWebOnLedger), kInDoubt);
  AddEdge(map_, "web", "ledger", "depends");
  EXPECT_EQ(Verdict(kWebOnLedger), kBroken);
}

TEST_F(Rules, ADrivesPutsOneInDoubtButBreaksNone) {
  EXPECT_EQ(Verdict("from: 'web' to: 'ledger'"), kKept);
  AddEdge(map_, "web", "ledger", "drives");
  EXPECT_EQ(Verdict("from: 'web' to: 'ledger'"), kInDoubt);
}

TEST_F(Rules, AreInDoubtWhereRecordsAreUnreadOrUnixSocketsUnwatched) {
  map_.clear_unix_hosts();
  EXPECT_EQ(Verdict("from: 'admin' to: 'auth'"), kInDoubt);
  EXPECT_EQ(Verdict(kWebOnLedger), kKept);
  map_.mutable_unread_since();
  EXPECT_EQ(Verdict(kWebOnLedger), kInDoubt);
}

TEST_F(Rules, AreInDoubtWhileAServicesCallsMayLackItsName) {
  pb::Untested& untested = *map_.add_untested();
  untested.set_service("web");
  EXPECT_EQ(Verdict(kWebOnLedger), kKept);
  untested.set_unwatched(true);
  EXPECT_EQ(Verdict(kWebOnLedger), kInDoubt);
}

TEST_F(Rules, StayInDoubtWhenASilentHostsInstancesHaveEnded) {
  pb::Catalog::Service& adopted = *map_.mutable_catalog()->add_services();
  adopted.set_name("adopted");
  adopted.set_source("agents");
  adopted.set_leased(true);
  EXPECT_EQ(Verdict("from: 'adopted' to: '(outside)'"), kKept);
  map_.add_silent_hosts("cron1");
  EXPECT_EQ(Verdict("from: 'adopted' to: '(outside)'"), kInDoubt);
}

TEST_F(Rules, AreInDoubtWhileAnAdoptedServiceMayRunOnAtASilentHost) {
  map_.mutable_catalog()->MergeFrom(FromText<pb::Catalog>(R"(
      services { name: "adopted" source: "agents" leased: true instances { hosts: ["app1", "cron1"] } }
      leases { workloads { name: "adopted" source: "agents" }
               instances { id: "1" source: "agents" workload: "adopted" host: "app1" } })"));
  const char* const rule = "from: 'adopted' to: '(outside)'";
  EXPECT_EQ(Verdict(rule), kKept);
  map_.add_silent_hosts("cron1");
  EXPECT_EQ(Verdict(rule), kKept) << "it had left that host";
  *map_.mutable_catalog()->mutable_leases()->add_hosts() =
      FromText<pb::SourceHost>(R"(name: "cron1" source: "agents" unheard_workloads: "adopted")");
  EXPECT_EQ(Verdict(rule), kInDoubt);
  EXPECT_THAT(Check(rule).gaps(), testing::Contains(testing::HasSubstr("cron1")));
}

TEST_F(Rules, FollowRelaysThatTheCatalogLacks) {
  On("edge1", "", AddCallTo(map_, "web", "127.0.0.1", 6432));
  AddSeen(map_, "", "ledger").set_client_address("10.7.0.1");
  EXPECT_EQ(Verdict(kWebOnLedger), kKept);
  On("edge1", "pooler", AddCallTo(map_, "", "10.7.0.1", 6000));
  EXPECT_EQ(Verdict(kWebOnLedger), kInDoubt);
  EXPECT_EQ(Verdict("from: 'auth' to: 'ledger' depends: true"), kKept);
}

TEST_F(Rules, AgainstACallAreInDoubtWhileAProxyCouldCarryIt) {
  constexpr char kWebCallsLedger[] = "from: 'web' to: 'ledger'";
  On("edge1", "envoy", AddSeen(map_, "", "ledger"));
  EXPECT_EQ(Verdict(kWebCallsLedger), kKept);
  earlier_ = map_;
  On("edge1", "", AddCallTo(map_, "web", "127.0.0.1", 15001));
  EXPECT_THAT(Check(kWebCallsLedger).doubts(0).path(),
              testing::ElementsAre("web", "envoy on edge1", "ledger"));
  EXPECT_EQ(Verdict("to: 'ledger' new_since: '1'"), kInDoubt);
  earlier_ = map_;
  EXPECT_EQ(Verdict("to: 'ledger' new_since: '1'"), kKept);
  pb::UnlistedServer& server = *map_.add_unlisted_servers();
  server.set_host("edge1");
  server.set_port(15001);
  server.set_owner("memcached");
  EXPECT_EQ(Verdict(kWebCallsLedger), kKept);
  On("edge1", "", AddCallTo(map_, "web", "10.0.0.3", 15432));
  On("edge1", "envoy", AddCallTo(map_, "", "10.0.0.3", 22)).set_lead(pb::SERVER_LEADS);
  EXPECT_EQ(Verdict(kWebCallsLedger), kInDoubt) << "a reverse tunnel is a proxy too";
}

TEST_F(Rules, AreInDoubtWhileAServerMayWaitForItsClient) {
  AddEdge(map_, "web", "auth");
  pb::Unexplained& dialed = On("db1", "", AddSeen(map_, "ledger", "auth"));
  EXPECT_EQ(Verdict(kWebOnLedger), kKept);
  (*map_.mutable_serving())["auth"] = pb::RELAYS;
  for (const pb::Lead lead : {pb::SERVER_LEADS, pb::UNTIMED}) {
    dialed.set_lead(lead);
    EXPECT_EQ(Verdict(kWebOnLedger), kInDoubt);
    EXPECT_EQ(Verdict("from: 'admin' to: 'ledger' depends: true"), kKept);
  }
}

TEST_F(Rules, AreKeptOnlyIfOneEndShowsThatTheServerDoesNotNeedItsClient) {
  AddEdge(map_, "web", "auth");
  pb::Unexplained& dialed = On("db1", "", AddSeen(map_, "ledger", "auth"));
  const auto verdict = [&](pb::Lead lead, pb::Serving serving) {
    dialed.set_lead(lead);
    (*map_.mutable_serving())["auth"] = serving;
    return Verdict(kWebOnLedger);
  };
  EXPECT_EQ(verdict(pb::UNSHOWN, pb::SERVING_UNKNOWN), kInDoubt);
  EXPECT_EQ(verdict(pb::UNSHOWN, pb::ALONE), kKept);
  EXPECT_EQ(verdict(pb::UNTIMED, pb::ALONE), kKept);
  EXPECT_EQ(verdict(pb::PASSED_ON, pb::SERVING_UNKNOWN), kKept);
  EXPECT_EQ(verdict(pb::CLIENT_LEADS, pb::RELAYS), kInDoubt) << "it may poll";
  EXPECT_EQ(verdict(pb::SERVER_LEADS, pb::ALONE), kInDoubt) << "the two ends disagree";
}

TEST_F(Rules, AreBrokenByASharedProcessOnlyIfAllInItAreForbidden) {
  pb::Unexplained& call = On("sec1", "java", AddSeen(map_, "", "ledger"));
  call.add_candidates("auth");
  call.add_candidates("admin");
  EXPECT_EQ(Verdict("from: 'auth' to: 'ledger'"), kInDoubt);
  EXPECT_EQ(Verdict("from: 'auth' to: 'ledger' depends: true"), kInDoubt);
  EXPECT_EQ(Verdict("from: 'a*' to: 'ledger'"), kBroken);
  call.set_may_be_another(true);
  EXPECT_EQ(Verdict("from: 'a*' to: 'ledger'"), kInDoubt);
}

TEST_F(Rules, RestrictALabelInAnyCaseAndExceptOnlyWhatIsWritten) {
  (*Service("ledger").mutable_labels())["team"] = "PAY";
  AddEdge(map_, "ledger", "auth");
  EXPECT_EQ(Verdict("from: 'team=pay' to: 'auth'"), kBroken);
  EXPECT_EQ(Verdict("to: 'auth' except: 'team=pay'"), kBroken);
  EXPECT_EQ(Verdict("to: 'auth' except: 'team=PAY'"), kKept);
}

TEST_F(Rules, AreUncheckedOnceTheirServiceIsRenamed) {
  AddEdge(map_, "orders", "ledger");
  Service("orders").set_retired(true);
  EXPECT_EQ(Verdict("to: 'orders'"), kUnchecked);
}

TEST_F(Rules, AreUncheckedIfTheyHaveTheFormerNameOfAnAdoptedService) {
  pb::Catalog::Service& former = *map_.mutable_catalog()->add_services();
  former.set_name("books");
  former.set_leased(true);
  former.add_instances()->add_heirs("ledger");
  for (const char* rule :
       {"to: 'books'", "to: 'book*'", "from: 'books' to: 'auth'", "to: 'auth' except: 'books'"})
    EXPECT_EQ(Verdict(rule), kUnchecked) << rule;
}

TEST_F(Rules, DoNotExceptAClientByAPatternForServices) {
  pb::Unexplained& client = AddSeen(map_, "", "ledger");
  client.set_client_address("192.0.2.9");
  EXPECT_EQ(Verdict("to: 'ledger' except: ['a*', 'add*']"), kBroken);
  EXPECT_EQ(Verdict("to: 'ledger' except: 'address 192.*'"), kKept);
  client.set_expected(true);  // as at a NodePort
  EXPECT_EQ(Verdict("to: 'ledger'"), kBroken);
}

TEST_F(Rules, TakeNoOldCallForNewWhenItsEndsAreListedOrRenamed) {
  On("edge1", "", AddCallTo(map_, "web", "10.0.0.3", 6379));
  On("app1", "backup.service", AddSeen(map_, "", "ledger"));
  AddEdge(map_, "auth", "ledger");
  earlier_ = map_;
  List("cache", "cron1", 6379);
  List("backup", "app1", 0).mutable_program()->set_unit("backup.service");
  Service("auth").set_name("login");
  Service("ledger").set_name("books");
  map_.clear_edges();
  map_.mutable_unexplained()->RemoveLast();
  AddEdge(map_, "login", "books");
  AddEdge(map_, "backup", "books");
  constexpr char kRule[] = "to: ['cache', 'books'] new_since: '1'";
  EXPECT_EQ(Verdict(kRule), kKept);
  AddEdge(map_, "orders", "books");
  List("newcomer", "sec1", 9000);
  AddEdge(map_, "newcomer", "books");
  EXPECT_EQ(Check(kRule).breach_count(), 2);
}

TEST_F(Rules, DoubtAnotherProgramOnARetiredServicesPort) {
  List("billing", "app1", 8999).mutable_program()->set_command("billing");
  AddEdge(map_, "billing", "ledger");
  AddEdge(map_, "web", "billing");
  earlier_ = map_;
  map_.clear_edges();
  Service("billing").set_retired(true);
  pb::Catalog::Program& program = *List("heir", "app1", 8999).mutable_program();
  AddEdge(map_, "heir", "ledger");
  AddEdge(map_, "web", "heir");
  for (const char* rule : {"to: 'ledger' new_since: '1'", "to: 'heir' new_since: '1'"}) {
    program.set_command("billing");
    EXPECT_EQ(Verdict(rule), kKept) << rule;
    program.set_command("chatbot");
    EXPECT_EQ(Verdict(rule), kInDoubt) << rule;
  }
}

TEST_F(Rules, TakeNoOldCallerForNewWhenOnlyItsHostIsKnown) {
  AddEdge(map_, "web", "ledger");
  earlier_ = map_;
  On("edge1", "", AddSeen(map_, "", "ledger"));
  EXPECT_EQ(Verdict("to: 'ledger' new_since: '1'"), kInDoubt);
}

// This is also the map of an estate where `web` calls out through an interface that its agent ignores.
TEST_F(Rules, AnIgnoredInterfaceOnACallersHostIsAGap) {
  const std::string rule = "from: 'web' to: '(outside)'";
  EXPECT_EQ(Verdict(rule), kKept);
  map_.add_partly_watched_hosts(Service("web").hosts(0));
  EXPECT_EQ(Verdict(rule), kInDoubt);
}

TEST_F(Rules, UnwatchedLocalCallsAreAGapForARuleAboutAnyCaller) {
  map_.mutable_catalog()->add_hosts()->set_name("vault");
  map_.mutable_catalog()->mutable_hosts()->rbegin()->add_addresses("10.9.9.9");
  List("keys", "vault", 8200);
  const std::string rule = "from: '(outside)' to: 'keys'";
  EXPECT_EQ(Verdict(rule), kInDoubt);
  map_.add_unix_hosts("vault");
  EXPECT_EQ(Verdict(rule), kKept);
}

// Work that grows with the square of the services would take an hour.
TEST(ManyRules, AreCheckedAtTheCatalogsLimits) {
  pb::Map map;
  for (int i = 0; i < 40'000; ++i) AddEdge(map, fmt::format("front{}", i % 200), fmt::format("back{}", i));
  NeverRules rules;
  for (int i = 0; i < 200; ++i) {
    pb::Catalog::NeverRule& rule = *rules.Add();
    rule.set_depends(true);
    rule.add_from(fmt::format("front{}", i));
    rule.add_to("back*");
  }
  const pb::RuleCheck check = CheckRules(query::GraphOf(map), rules, {}, 1);
  EXPECT_EQ(std::ranges::count(check.rules(), 1, &pb::RuleCheck::Rule::doubt_count), 200);
}

}  // namespace
}  // namespace ripplemap::monitor
