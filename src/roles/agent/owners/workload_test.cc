#include "roles/agent/owners/workload.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace ripplemap {
namespace {

// A bar ends each argument.
Invocation Invoked(std::string line) {
  std::ranges::replace(line, '|', '\0');
  return ReadInvocation(line);
}

bool Same(const std::string& one, const std::string& other, const Place& place = {}, bool is_main = false) {
  return WorkloadOf(place, is_main, Invoked(one).program)
      .MayBe(WorkloadOf(place, is_main, Invoked(other).program));
}

bool SamePlace(const Place& one, const Place& other) {
  return WorkloadOf(one, true, "app").MayBe(WorkloadOf(other, true, "app"));
}

TEST(Workload, AnUpgradeLeavesItTheSame) {
  EXPECT_TRUE(Same("/srv/41/shop|--port=80|", "/srv/42/shop|--verbose|"));
  EXPECT_TRUE(Same("python3.11|/srv/shop.py|", "/usr/bin/python3.12|-u|shop.py|serve|"));
  EXPECT_TRUE(Same("java|-Xmx1g|-jar|shop-1.4.0.jar|", "java|-jar|shop-1.5.0-SNAPSHOT.jar|"));
  EXPECT_TRUE(Same("java|-cp|a.jar|com.Shop|", "java|-cp|b.jar|com.Shop|"));
  EXPECT_TRUE(Same("node|shop.js|", "node|-r|./tracing.js|shop.js|"));
  EXPECT_TRUE(Same("python3|shop.py|", "python3|-W|ignore|shop.py|"));
  EXPECT_TRUE(Same("java|-Xmx1g|Shop|", "java|--add-opens|java.base/java.io=ALL|Shop|"));
  EXPECT_TRUE(Same("java|-cp|one-list-that-was-cu", "java|-cp|a-list-that-was-cu"));
  EXPECT_TRUE(Same("shop-41|", "shop-2027-01-08|"));
  EXPECT_TRUE(Same("shop-1.4.0-b7|", "shop-1.4.1-b8|"));
  EXPECT_TRUE(Same("shop-3fa9c1d|", "shop-v2|"));
  EXPECT_TRUE(Same("postgres: app db idle|", "postgres: other db SELECT|"));
  EXPECT_TRUE(SamePlace({.unit = "php8.2-fpm.service"}, {.unit = "php8.3-fpm.service"}));
  EXPECT_TRUE(SamePlace({.unit = "postgresql@15-main.service"}, {.unit = "postgresql@16-main.service"}));
  EXPECT_TRUE(SamePlace({.unit = "run-1.scope"}, {.unit = "run-2.scope"}));
  EXPECT_TRUE(SamePlace({.container = "shop-7d9f8c6b5d-x2k4z"}, {.container = "shop-5b8d7f9c44-mn7pq"}));
  EXPECT_TRUE(SamePlace({.container = "0123456789ab"}, {.container = "ba9876543210"}));
}

TEST(Workload, AnotherServiceDiffers) {
  EXPECT_FALSE(Same("python3|shop.py|", "python3|billing.py|"));
  EXPECT_FALSE(Same("python3|-m|shop|", "python3|-m|billing|"));
  EXPECT_FALSE(Same("node|-r|./tracing.js|shop.js|", "node|-r|./tracing.js|billing.js|"));
  EXPECT_FALSE(Same("python3|-W|ignore|shop.py|", "python3|-W|ignore|billing.py|"));
  EXPECT_FALSE(Same("java|-cp|a-list-that-was-cu", "java|-jar|billing.jar|"));
  EXPECT_FALSE(Same("app|shop|", "app|billing|"));
  EXPECT_FALSE(Same("app1|", "app2|"));
  EXPECT_FALSE(SamePlace({.unit = "app@shop.service"}, {.unit = "app@billing.service"}));
  EXPECT_FALSE(SamePlace({.container = "shop-7d9f8c6b5d-x2k4z"}, {.container = "shop-db-7d9f8c6b5d-x2k4z"}));
}

TEST(Workload, WhatMayBeNoScriptHidesNoneThatFollows) {
  for (const std::string start :
       {"perl|-I|/opt/lib|", "node|--env-file|.env|", "dotnet|exec|", "ruby|/opt/my app/"}) {
    for (const std::string end : {".pl", ".js", ".dll"}) {
      const std::string shop = fmt::format("{}shop{}|", start, end);
      EXPECT_FALSE(Same(shop, fmt::format("{}billing{}|", start, end))) << shop;
      EXPECT_TRUE(Same(shop, fmt::format("{}shop-1.4{}|--port=80|", start, end))) << shop;
      EXPECT_TRUE(WorkloadOf({}, false, Invoked(shop).program).RunsScript("shop" + end)) << shop;
    }
  }
  EXPECT_FALSE(Same("perl|-I|/opt/lib|/usr/bin/shop|", "perl|-I|/opt/lib|/usr/bin/billing|"));
  EXPECT_TRUE(
      Workload{.program = "perl lib"}.MayBe({.program = Invoked("perl|-I|/opt/lib|shop.pl|").program}))
      << "as 0.4.0 saved it";
}

TEST(Workload, ALimitFollowsEachWordThatMayBeTheScript) {
  using Commands = std::set<std::string>;
  const auto of = [](const std::string& line) {
    return Workload{.program = Invoked(line).program}.ScriptCommands();
  };
  EXPECT_EQ(of("python3|-m|ledger|--config|blue.py|"), (Commands{"python ledger", "python blue.py"}));
  EXPECT_EQ(of("node|server|start|--config|blue.js|"), (Commands{"node server", "node blue.js"}));
  EXPECT_EQ(of("perl|-I|/opt/lib|shop.pl|"), (Commands{"perl lib", "perl shop.pl"}));
  EXPECT_EQ(of("python3|ledger.py|blue|"), Commands{"python ledger.py"});
  EXPECT_EQ(of("consul|agent|"), Commands());
}

TEST(Workload, OnlyItsMainProcessStandsForAUnit) {
  EXPECT_TRUE(Same("python3|shop.py|", "shop|", {.unit = "shop.service"}, true));
  EXPECT_FALSE(Same("shop|", "billing|", {.unit = "supervisor.service"}, false));
}

TEST(Workload, ACommandMayNameItsScript) {
  const Workload workload = WorkloadOf({}, false, Invoked("java|-jar|shop-1.4.jar|").program);
  EXPECT_TRUE(workload.RunsScript("/opt/shop.jar"));
  EXPECT_FALSE(workload.RunsScript("billing.jar"));
  EXPECT_FALSE(Workload().RunsScript(""));
}

TEST(Invocation, KeepsNoOptionAndNothingThatWasCut) {
  EXPECT_EQ(Invoked("shop|--password|secret|").program, "shop");
  EXPECT_EQ(Invoked("java|-jar|sh").program, "java?");
  EXPECT_EQ(Invoked("").program, "");
}

TEST(Invocation, CompletesANameThatTheKernelCut) {
  EXPECT_EQ(Invoked("/opt/kestrel-worker-mail|").Complete("kestrel-worker-"), "kestrel-worker-mail");
  EXPECT_EQ(Invoked("/bin/sh|./kestrel-worker-mail|").Complete("kestrel-worker-"), "kestrel-worker-mail");
  EXPECT_EQ(Invoked("/opt/kestrel-worker-mail|").Complete("kestrel"), "kestrel");
}

TEST(Workload, ATenantThatWasSavedWithoutItsAccentsIsStillKnown) {
  const Workload running = {.program = "büro"};
  EXPECT_TRUE(running.MayBe({.program = "b??ro"}));
  EXPECT_FALSE(running.MayBe({.program = "bäro"}));
}

}  // namespace
}  // namespace ripplemap
