
#include "plumbing/base/testing.h"
#include "proto/collector.grpc.pb.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap {
namespace {

using testing::HasSubstr;

// The plan for h0 carries `label` as its host ID.
pb::PlanPush Push(uint64_t fence, uint64_t serial, uint32_t label, Micros fresh_for = kMinute) {
  pb::PlanPush push;
  push.set_fence(fence);
  push.set_serial(serial);
  push.set_fresh_for_us(fresh_for);
  pb::HostPlan plan;
  plan.set_host(label);
  (*push.mutable_plans())["h0"] = plan.SerializeAsString();
  return push;
}

pb::PlanRenewal Renewal(uint64_t fence, uint64_t serial, uint64_t renewed_serial) {
  pb::PlanRenewal renewal;
  renewal.set_fence(fence);
  renewal.set_serial(serial);
  renewal.set_fresh_for_us(kMinute);
  renewal.set_renewed_serial(renewed_serial);
  return renewal;
}

class Agents : public SiteFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(AllCaughtUp()); }

  // A push that a busy collector doesn't answer in time is lost, so a leader too repeats it.
  void Deliver(const pb::PlanPush& push) {
    EXPECT_TRUE(Eventually([&] { return std::cmp_equal(controller_.PushPlans(push), site_.size()); }));
  }

  bool Hears(uint32_t label) {
    return Eventually([&] { return agent_.heard().plan.value_or(pb::HostPlan()).host() == label; });
  }

  // Sends one message on a stream of its own, and returns how the collector ends the stream.
  std::string Refusal(pb::AgentMessage message) {
    const auto context = Within(30 * kSecond);
    const auto stub = pb::Collector::NewStub(site_.Dial({Role::kAgent, "h0"})[0].channel);
    const auto stream = stub->Report(context.get());
    if (message.serial() == 0) message.set_serial(1);
    stream->Write(message);
    return stream->Finish().error_message();
  }

  SiteClient controller_{site_.Dial({Role::kController, "controller"})};
};

TEST_F(Agents, GetEachChangedPlan) {
  EXPECT_EQ(controller_.PushPlans(Push(1, 1, 10)), 3);
  EXPECT_TRUE(Hears(10));
  controller_.PushPlans(Push(1, 2, 11));
  EXPECT_TRUE(Hears(11));
}

TEST_F(Agents, AreServedOnlyOnceTheyHearTheirAcknowledgements) {
  const auto served = [&] {
    pb::StateRequest request;
    request.set_with_exported_hosts(true);
    std::set<std::string> hosts;
    for (const CollectorStatus& collector : controller_.Collectors(request)) {
      for (const std::string& host : collector.state.served_hosts().names()) hosts.insert(host);
    }
    return hosts;
  };
  EXPECT_TRUE(Eventually([&] { return served().contains("h0"); }));
  const auto context = Within(30 * kSecond);
  const auto stub = pb::Collector::NewStub(site_.Dial({Role::kAgent, "deaf"})[0].channel);
  const auto stream = stub->Report(context.get());
  pb::AgentMessage message;
  message.set_serial(1);
  message.set_unanswered(true);
  stream->Write(message);
  for (pb::CollectorMessage answer; answer.acknowledged() == 0 && stream->Read(&answer);) {
  }
  EXPECT_FALSE(served().contains("deaf"));
  context->TryCancel();
  stream->Finish();
}

TEST_F(Agents, MoveToACollectorThatTheLeaderCanReach) {
  Deliver(Push(1, 1, 10, /*fresh_for=*/0));
  ASSERT_TRUE(Hears(10));
  CollectorSet reached = site_.Dial({Role::kController, "controller"});
  reached.erase(reached.begin() + static_cast<int>(RankCollectors(reached, "h0").front()));
  SiteClient leader(reached);
  uint64_t serial = 1;
  EXPECT_TRUE(Eventually([&] {
    leader.PushPlans(Push(1, ++serial, 11));
    return agent_.heard().plan.value_or(pb::HostPlan()).host() == 11;
  }));
}

TEST_F(Agents, NeverThinkAPlanFresherThanItsPushMadeIt) {
  controller_.PushPlans(Push(1, 1, 10, 2 * kSecond));
  const Micros limit = SystemClock().Steady() + 2 * kSecond;
  ASSERT_TRUE(Hears(10));
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  EXPECT_LE(agent_.heard().fresh_until, limit);
  controller_.PushPlans(Push(1, 2, 10));
  EXPECT_TRUE(Eventually([&] { return agent_.heard().fresh_until > limit; }));
}

TEST_F(Agents, GainNoFreshnessFromAPushThatWasHeldUp) {
  controller_.PushPlans(Push(1, 1, 10), /*made_at=*/SystemClock().Steady() - kMinute);
  ASSERT_TRUE(Hears(10));
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  EXPECT_LE(agent_.heard().fresh_until, SystemClock().Steady());
}

TEST_F(Agents, HaveTheirPlanRenewedOnlyIfItIsTheOneMeant) {
  controller_.PushPlans(Push(2, 5, 10, /*fresh_for=*/0));
  ASSERT_TRUE(Hears(10));
  EXPECT_FALSE(controller_.RenewPlans(Renewal(2, 7, 6))) << "they missed that push";
  EXPECT_FALSE(controller_.RenewPlans(Renewal(3, 7, 5))) << "another leader's";
  EXPECT_FALSE(controller_.RenewPlans(Renewal(1, 7, 5))) << "a deposed leader's";
  EXPECT_FALSE(client_.RenewPlans(Renewal(2, 7, 5))) << "not from a controller";
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  EXPECT_LE(agent_.heard().fresh_until, SystemClock().Steady());

  EXPECT_TRUE(controller_.RenewPlans(Renewal(2, 7, 5)));
  EXPECT_TRUE(Eventually([&] { return agent_.heard().fresh_until > SystemClock().Steady(); }));
  EXPECT_FALSE(controller_.RenewPlans(Renewal(2, 6, 5))) << "overtaken";
}

TEST_F(Agents, HearTheShardsPlansAsOne) {
  pb::HostPlan share;
  share.add_instances()->add_on_replies()->set_client_host(1);
  const std::string first = share.SerializeAsString();
  share.mutable_instances(0)->mutable_on_replies(0)->set_client_host(2);
  pb::PlanPush push = Push(1, 1, 10);
  (*push.mutable_plans())["h0"] += first + share.SerializeAsString();
  Deliver(push);
  ASSERT_TRUE(Hears(10));
  const pb::HostPlan plan = agent_.heard().plan.value_or(pb::HostPlan());
  ASSERT_EQ(plan.instances_size(), 1);
  EXPECT_EQ(plan.instances(0).on_replies_size(), 2);
}

TEST_F(Agents, HearAPlanThatARenewalChanges) {
  Deliver(Push(1, 1, 10));
  pb::PlanRenewal renewal = Renewal(1, 2, 1);
  *renewal.mutable_changed() = Push(1, 2, 20).plans();
  EXPECT_TRUE(controller_.RenewPlans(renewal));
  EXPECT_TRUE(Hears(20));
  EXPECT_FALSE(controller_.RenewPlans(Renewal(1, 3, 1))) << "those plans have been replaced";
  EXPECT_TRUE(controller_.RenewPlans(Renewal(1, 3, 2)));
}

TEST_F(Agents, ACollectorThatRestartsGetsThePlansAgain) {
  Deliver(Push(1, 1, 10));
  site_.Crash(0);
  EXPECT_TRUE(controller_.RenewPlans(Renewal(1, 2, 1)));
  site_.Start(0);
  EXPECT_TRUE(Eventually([&] { return !controller_.RenewPlans(Renewal(1, 3, 1)); }));
}

TEST_F(Agents, LoseTheirPlanWhenAPushLeavesThemOut) {
  pb::PlanPush push = Push(1, 1, 10);
  Deliver(push);
  ASSERT_TRUE(Eventually([&] { return agent_.heard().fresh_until > SystemClock().Steady(); }));
  push.clear_plans();
  push.set_serial(2);
  Deliver(push);
  EXPECT_TRUE(Eventually([&] { return agent_.heard().fresh_until <= SystemClock().Steady(); }));
}

TEST_F(Agents, AreSafeFromLatePushesAndDeposedControllersEvenAfterRestarts) {
  Deliver(Push(2, 5, 10));
  EXPECT_EQ(controller_.PushPlans(Push(2, 4, 11)), 0);
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  for (size_t i = 0; i < site_.size(); ++i) site_.Start(i);
  SiteClient deposed(site_.Dial({Role::kController, "deposed"}));
  ASSERT_TRUE(Eventually([&] { return deposed.Collectors()[0].error.empty(); }));
  EXPECT_THAT([&] { deposed.PushPlans(Push(1, 9, 12)); }, FailsWith("replaced by 2"));
}

TEST_F(Agents, IgnoreAnOlderPlanFromTheirNextCollector) {
  Deliver(Push(1, 1, 10));
  SiteClient({site_.Dial({Role::kController, "next"})[Choice(0)]}).PushPlans(Push(2, 1, 11));
  ASSERT_TRUE(Hears(11));
  site_.Crash(Choice(0));
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  EXPECT_EQ(agent_.heard().plan->host(), 11);
}

TEST_F(Agents, ShowTheirHealthAndLoad) {
  pb::AgentHealth health;
  health.set_overruns(3);
  agent_.uplink().SetHealth(health);
  // Only the collector that the agent is with counts, and it may have moved there after its last span.
  std::vector<pb::AgentState> agents;
  SpanId span = span_;
  ASSERT_TRUE(Eventually([&] {
    agent_.SendSpan(++span);
    if (Acknowledged()) agents = controller_.Agents();
    return !agents.empty() && agents[0].last_sealed_span() == span && agents[0].records_per_s() == 12;
  }));
  ASSERT_EQ(agents.size(), 1);
  EXPECT_EQ(agents[0].host(), "h0");
  EXPECT_EQ(agents[0].health().overruns(), 3);
}

TEST_F(Agents, ReportOnlyForTheHostInTheirCertificate) {
  TestAgent other_host(site_, "h1", {Role::kAgent, "h2"});
  TestAgent other_role(site_, "h1", {Role::kReader, "h1"});
  other_host.SendSpan(span_);
  other_role.SendSpan(span_);
  EXPECT_TRUE(Fails(other_host, "may report only for that host"));
  EXPECT_TRUE(Fails(other_role, "may not make this call"));
  EXPECT_TRUE(ListAll().host_spans.empty());
}

TEST_F(Agents, CanNeitherReadNorPushPlansNorPoseAsAPeer) {
  const CollectorSet links = site_.Dial({Role::kAgent, "h0"});
  EXPECT_THAT([&] { SiteClient(links).List(0, 1); }, FailsWith("may not make this call"));
  EXPECT_EQ(SiteClient(links).PushPlans(Push(1, 1, 10)), 0);
  EXPECT_EQ(client_.PushPlans(Push(1, 1, 10)), 0);
  pb::StoreReply reply;
  EXPECT_EQ(pb::Collector::NewStub(links[0].channel)->Store(Within(kMinute).get(), {}, &reply).error_code(),
            grpc::PERMISSION_DENIED);
}

TEST_F(Agents, AreToldWhatIsWrongWithAMessage) {
  pb::AgentMessage message;
  message.add_batches("junk");
  EXPECT_THAT(Refusal(message), HasSubstr("not a batch"));
  message.add_batches(std::string(Uplink::kMaxMessageBytes, 'x'));
  EXPECT_THAT(Refusal(message), HasSubstr("at most 4194304 bytes"));
  message.set_serial(7);
  EXPECT_THAT(Refusal(message), HasSubstr("where 1 was due"));
}

TEST(OverrunLog, KeepsARunForADayAfterItWasLastHeard) {
  MemoryDisk disk;
  ManualClock clock;
  OverrunLog log(disk, clock);
  pb::AgentHealth health;
  health.set_overruns(1);
  log.Note("gone", health);
  for (int hour = 0; hour <= 24; ++hour) {
    EXPECT_EQ(log.List().runs_size(), hour == 0 ? 1 : 2);
    clock.Advance(kHour);
    log.Note("running", health);
  }
  EXPECT_EQ(log.List().runs_size(), 1);
}

TEST(OverrunLog, PassingARunBetweenPeersDoesNotProlongIt) {
  MemoryDisk disk;
  ManualClock clock;
  OverrunLog first(disk, clock);
  OverrunLog second(disk, clock);
  pb::AgentHealth health;
  health.set_overruns(1);
  first.Note("h1", health);
  clock.Advance(23 * kHour);
  second.Learn(first.List());
  EXPECT_EQ(second.List().runs_size(), 1);
  clock.Advance(2 * kHour);
  EXPECT_EQ(second.List().runs_size(), 0);
}

TEST_F(Agents, OverrunsOutliveTheReplacementOfEachDiskInTurn) {
  site_.Crash(2);
  OverrunLog log(site_.disk(2), SystemClock());
  pb::AgentHealth health;
  health.set_overruns(1);
  log.Note("h1", health);
  log.Save();
  site_.Start(2);
  ASSERT_TRUE(AllCaughtUp());
  for (size_t i = 0; i < site_.size(); ++i) {
    site_.Crash(i);
    site_.disk(i).Restore({});
    site_.Start(i);
    SiteClient refilled({site_.Dial({Role::kDetector, "d"})[i]});
    ASSERT_TRUE(Eventually([&] {
      OverrunBook book(SystemClock());
      refilled.Agents(&book);
      return book.ByHost() == std::map<std::string, uint64_t>{{"h1", 1}};
    }));
    ASSERT_TRUE(AllCaughtUp());
  }
}

TEST_F(Agents, OverrunsOutliveARestartOfTheAgentAndItsCollector) {
  const auto shown_after_start = [&](uint64_t boot, uint64_t overruns) {
    pb::AgentHealth health;
    health.set_boot(boot);
    health.set_overruns(overruns);
    TestAgent agent(site_, "h1");
    agent.uplink().SetHealth(health);
    pb::AgentHealth shown;
    OverrunBook book(SystemClock());
    EXPECT_TRUE(Eventually([&] {
      for (const pb::AgentState& state : controller_.Agents(&book)) {
        if (state.host() == "h1") shown = state.health();
      }
      return shown.boot() == boot;
    }));
    return book.ByHost()["h1"];
  };
  ASSERT_EQ(shown_after_start(1, 1), 1);
  ASSERT_EQ(shown_after_start(2, 2), 3);
  ASSERT_TRUE(Eventually([&] {
    std::set<uint64_t> saved;
    for (size_t i = 0; i < site_.size(); ++i) {
      const pb::Overruns file = OverrunLog(site_.disk(i), SystemClock()).List();
      for (const pb::Overruns::Run& run : file.runs()) saved.insert(run.boot());
    }
    return saved.size() == 2;
  }));
  SleepFor(100 * kMillisecond);  // for the sync
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  for (size_t i = 0; i < site_.size(); ++i) site_.Start(i);
  EXPECT_EQ(shown_after_start(3, 0), 3);
}

}  // namespace
}  // namespace ripplemap
