#include "roles/controller/leader/site_relay.h"

#include <gmock/gmock.h>

#include "plumbing/rpc/rpc.h"
#include "proto/collector.grpc.pb.h"
#include "questions/source/packing.h"
#include "roles/collector/testing/test_agent.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

// The relay is that of site east, which has h0. Host h1, in site west, holds its replies to h0.
class Relay : public testing::Test {
 protected:
  Relay() {
    pb::Catalog catalog = SmallCatalog(2);
    catalog.mutable_hosts(1)->set_site("west");
    pb::HostPlan plan;
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(1);
    instance.add_on_replies()->set_client_host(0);
    board_.Post(1, std::make_shared<const Catalog>(catalog), {{1, plan.SerializeAsString()}});
    board_.Vouch({}, clock_.Steady());
    board_.SetPaused("east", true);  // until the relay has looked
  }

  bool WestHoldsReplies() {
    const auto plan = ParseMessage<pb::HostPlan>(board_.MakePush("west").value().plans().at("h1"));
    return !plan.instances(0).on_replies().empty();
  }

  SiteRelay Watch(SiteClient& client) {
    return {"east", client, board_, overruns_, clock_, [] { return SiteRelay::Limits(); }};
  }

  ManualClock clock_{kHour};
  PlanBoard board_{clock_};
  OverrunBook overruns_{clock_};
  Authority authority_;
};

TEST_F(Relay, NothingIsHeldForASiteWhoseAgentsAreAllCutOff) {
  const TestSite site(authority_, 3, "east");
  SiteClient client(site.Dial({Role::kController, "c0"}));
  std::optional<TestAgent> agent(std::in_place, site, "h0");
  const SiteRelay relay = Watch(client);
  ASSERT_TRUE(Eventually([&] { return agent->heard().vouched_until > 0 && WestHoldsReplies(); }));
  agent.reset();
  ASSERT_TRUE(Eventually([&] { return !WestHoldsReplies(); }));
  EXPECT_TRUE(Eventually([&] { return !relay.WhyPaused().empty(); }));
  agent.emplace(site, "h0");
  EXPECT_TRUE(Eventually([&] { return WestHoldsReplies(); }));
}

TEST_F(Relay, NoReplyIsHeldForOneHostThatIsCutOffThoughNoDetectorHasMissedIt) {
  const TestSite site(authority_, 3, "east");
  SiteClient client(site.Dial({Role::kController, "c0"}));
  const TestAgent neighbour(site, "h2");
  std::optional<TestAgent> agent(std::in_place, site, "h0");
  const SiteRelay relay = Watch(client);
  ASSERT_TRUE(Eventually([&] { return WestHoldsReplies(); }));
  agent.reset();
  ASSERT_TRUE(Eventually([&] { return !WestHoldsReplies() && relay.WhyPaused().empty(); }));
  EXPECT_THAT(board_.Unread("east"), testing::IsEmpty());
  agent.emplace(site, "h0");
  EXPECT_TRUE(Eventually([&] { return WestHoldsReplies(); }));
}

// Once `hangs` is set, the next push waits for `release`, and records are refused from then on.
struct HangingCollector final : pb::Collector::Service {
  grpc::Status GetState(grpc::ServerContext* /*context*/, const pb::StateRequest* /*request*/,
                        pb::CollectorState* state) override {
    if (refuses) state->set_refusal("the disk is full");
    return grpc::Status::OK;
  }

  grpc::Status PushPlans(grpc::ServerContext* /*context*/, const pb::PlanPush* /*push*/,
                         pb::PlanPushReply* /*reply*/) override {
    if (hangs) {
      refuses = true;
      release.WaitForNotification();
    }
    return grpc::Status::OK;
  }

  std::atomic<bool> hangs = false;
  std::atomic<bool> refuses = false;
  absl::Notification release;
};

TEST_F(Relay, OtherSitesLearnOfAPauseWhileItsOwnPushHangs) {
  HangingCollector collector;
  const Identity name{Role::kCollector, "east-0"};
  const RpcServer server("127.0.0.1:0", authority_.Issue(name), {&collector});
  SiteClient client({{.name = name.name,
                      .channel = Dial(server.address(), name, authority_.Issue({Role::kController, "c0"})),
                      .patience = kHour}});
  const SiteRelay relay = Watch(client);
  ASSERT_TRUE(Eventually([&] { return WestHoldsReplies(); }));
  collector.hangs = true;
  EXPECT_TRUE(Eventually([&] { return !WestHoldsReplies(); }));
  collector.release.Notify();
}

}  // namespace
}  // namespace ripplemap::controller
