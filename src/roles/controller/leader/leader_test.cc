// One term on its own threads, with real collectors and an agent in this process.
#include "roles/controller/leader/leader.h"

#include "plumbing/base/testing.h"
#include "roles/collector/testing/test_agent.h"
#include "roles/controller/shard/local_shards.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

struct WatchedLink final : ShardLink {
  WatchedLink(Archive& archive, const Clock& clock, Metrics& metrics) : shards(archive, clock, metrics) {}

  pb::ShardReply Step(const pb::ShardRequest& request, const std::stop_token& stop) override try {
    return shards.Step(request, stop);
  } catch (const Error&) {
    failed_shards |= 1 << request.shard();
    throw;
  }

  LocalShards shards;
  std::atomic<int> failed_shards = 0;  // a bit for each
};

// The leader's clock moves only when a test says, so no limit runs out on a slow machine.
class Term : public testing::Test {
 protected:
  Term() {
    SiteClient& client = sites_.try_emplace("east", site_.Dial({Role::kController, "c0"})).first->second;
    // A first term ends unless the collectors answer in time, and here no other term follows it.
    EXPECT_TRUE(Eventually([&] {
      return std::ranges::all_of(client.Collectors(), &std::string::empty, &CollectorStatus::error);
    }));
    witnesses_.emplace(sites_, archive_, clock_, NodePlace());
    leader_.emplace(parts_, registry_.Campaign("c0").value_or(Claim()), *witnesses_);
  }

  void Vouch() {
    const Micros asked_at = clock_.Steady();
    leader_->Vouch(registry_.Read(), asked_at, /*backed=*/true);
  }

  bool PlanIsFresh() const { return agent_.heard().fresh_until > SystemClock().Steady(); }

  // Keeps vouching until the status mentions the problem.
  bool ComesToSay(const std::string& problem) {
    return Eventually([&] {
      Vouch();
      try {
        return leader_->GetStatus().DebugString().find(problem) != std::string::npos;
      } catch (const Unavailable&) {
        return false;
      }
    });
  }

  bool ComesToReach(uint32_t collectors) {
    return Eventually([&] { return leader_->GetStatus().sites(0).collectors_reachable() == collectors; });
  }

  // Keeps vouching until the term ends, and returns why it did.
  std::string WhyItEnds() {
    std::string why;
    Eventually([&] {
      try {
        Vouch();
      } catch (const Error& error) {
        why = error.what();
      }
      return !why.empty();
    });
    return why;
  }

  ManualClock clock_{SpanStart(SpanOf(SystemClock().Now())) -
                     1};  // late in a span, when rounds wait no longer
  Authority authority_;
  TestSite site_{authority_, 3, "east"};
  TestAgent agent_{site_, "h0"};
  FakeMachines machines_;
  Archive archive_{machines_.members, &machines_[0]};
  FakeEtcd etcd_;
  Registry registry_{etcd_};
  std::map<std::string, SiteClient> sites_;
  Metrics metrics_;
  std::shared_ptr<WatchedLink> link_ = std::make_shared<WatchedLink>(archive_, clock_, metrics_);
  LeaderParts parts_{.registry = registry_,
                     .archive = archive_,
                     .sites = sites_,
                     .clock = clock_,
                     .metrics = metrics_,
                     .detectors = {"d1"},
                     .found =
                         [] {
                           return Founding{SmallCatalog(1), 1e-4};
                         },
                     .links = {{"c0", link_}}};
  std::optional<Witnesses> witnesses_;
  std::optional<Leader> leader_;
};

TEST_F(Term, PlansGoStaleOnceEtcdStopsVouching) {
  pb::SyncRequest heard;
  heard.set_clock_us(clock_.Now());
  ASSERT_TRUE(ComesToSay("detector d1"));
  ASSERT_TRUE(Eventually([&] {
    Vouch();
    leader_->Sync("d1", heard);
    return PlanIsFresh() && leader_->GetStatus().sites(0).running();
  }));
  clock_.Advance(PlanBoard::kFreshness);
  EXPECT_TRUE(Eventually([&] { return !PlanIsFresh(); }));
  EXPECT_TRUE(Eventually([&] { return !leader_->GetStatus().sites(0).running(); }));
}

TEST_F(Term, SaysThatASiteLacksCollectors) {
  ASSERT_TRUE(ComesToSay("detector d1"));
  site_.Crash(0);
  site_.Crash(1);
  EXPECT_TRUE(ComesToSay("of its 3 collectors take records, too few"));
}

TEST_F(Term, SaysThatNoDetectorIsRunning) {
  ASSERT_TRUE(ComesToSay("detector d1"));
  clock_.Advance(Dispatcher::kRollCall + 1);
  EXPECT_TRUE(ComesToSay("experiments paused: no detector is running"));
}

TEST_F(Term, NoSiteRunsBeforeADetectorHasReported) {
  ASSERT_TRUE(ComesToSay("no detector has reported yet"));
  ASSERT_TRUE(Eventually([&] {
    Vouch();
    return PlanIsFresh();
  }));
  EXPECT_FALSE(leader_->GetStatus().sites(0).running());
}

TEST_F(Term, PausesASiteThatItsDetectorCannotReadUntilAnotherTakesOver) {
  ASSERT_TRUE(ComesToSay("detector d1"));
  pb::SyncRequest able;
  able.set_clock_us(clock_.Now());
  pb::SyncRequest cut_off = able;
  cut_off.add_held()->set_host(0);
  (*cut_off.mutable_unreadable_sites())["east"] = "reaches 0 of its 3 collectors";
  cut_off.set_lag_s(600);
  leader_->Sync("d1", cut_off);
  EXPECT_TRUE(ComesToSay("experiments paused: detector d1 reaches 0 of its 3 collectors"));
  EXPECT_THAT(leader_->GetStatus().DebugString(), testing::Not(testing::HasSubstr("s behind")));
  // In one step, d1 could be forgotten for its silence, and its outage would begin again.
  clock_.Advance(Dispatcher::kDetectorTimeout / 2);
  leader_->Sync("d1", cut_off);
  clock_.Advance(Dispatcher::kDetectorTimeout / 2 + 1);
  EXPECT_TRUE(Eventually([&] {
    Vouch();
    leader_->Sync("d1", cut_off);
    return leader_->Sync("d2", able).assignments_size() == 1 && leader_->GetStatus().sites(0).running();
  }));
}

TEST_F(Term, EndsWhenTheEvidenceCannotBeSaved) {
  ASSERT_TRUE(ComesToSay("detector d1"));
  ASSERT_TRUE(Eventually([&] { return metrics_.Text().find("publish_seconds") != std::string::npos; }));
  machines_[1].down = machines_[2].down = true;
  clock_.Advance(ShardDriver::kCheckpointPeriod + kSpanLength);
  // The collectors' clocks may outvote that leap, so time must go on until the next round is due.
  ASSERT_TRUE(Eventually([&] {
    clock_.Advance(10 * kMillisecond);
    return link_->failed_shards == 0b111;
  }));
  clock_.Advance(ShardDriver::kLongestSilence + 1);
  EXPECT_THAT(WhyItEnds(), testing::HasSubstr("second copy"));
}

TEST_F(Term, EndsWhenItLosesEveryDetectorAndCollector) {
  ASSERT_TRUE(ComesToSay("detector d1"));
  site_.Crash(0);
  site_.Crash(1);
  ASSERT_TRUE(ComesToReach(1));
  clock_.Advance(20 * kSecond);
  EXPECT_NO_THROW(Vouch());
  site_.Crash(2);
  ASSERT_TRUE(ComesToReach(0));
  clock_.Advance(20 * kSecond);
  EXPECT_THAT(WhyItEnds(), testing::HasSubstr("no detector and no collector"));
}

TEST_F(Term, EndsWhenNoDetectorReachesItThoughItReachesTheCollectors) {
  ASSERT_TRUE(ComesToSay("detector d1"));
  const auto pass_20_seconds = [&] {
    for (int second = 0; second < 20; ++second) {
      clock_.Advance(kSecond);
      Vouch();
    }
  };
  EXPECT_NO_THROW(pass_20_seconds());
  EXPECT_THROW(pass_20_seconds(), Error);
  EXPECT_EQ(WhyItEnds(), "no detector reaches it");
}

TEST_F(Term, EndsWhenItsWorkStalls) {
  EXPECT_THAT([&] { leader_->Vouch(registry_.Read(), clock_.Steady() + kHour, /*backed=*/true); },
              FailsWith("stuck"));
}

}  // namespace
}  // namespace ripplemap::controller
