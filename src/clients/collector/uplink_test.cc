// The uplink against scripted collectors. src/roles/collector/server has its tests against real ones.
#include "clients/collector/uplink.h"

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "formats/records/codec.h"
#include "formats/records/testing/sample_batch.h"
#include "plumbing/rpc/rpc.h"
#include "proto/collector.grpc.pb.h"
#include "roles/collector/testing/test_site.h"

namespace ripplemap {
namespace {

class ScriptedCollector final : public pb::Collector::Service {
 public:
  enum class State {
    kOverloaded,  // answers heartbeats, with a long backlog, but no batch
    kDying,       // promises to show life, and then says nothing
    kRefusing,
    kWell,
  };

  grpc::Status Report(grpc::ServerContext*,
                      grpc::ServerReaderWriter<pb::CollectorMessage, pb::AgentMessage>* stream) override {
    bool stuck = false;
    for (pb::AgentMessage message; stream->Read(&message);) {
      batches += message.batches_size();
      heartbeats += message.batches().empty() ? 1 : 0;
      const State now = state;
      if (now == State::kRefusing) return {grpc::UNAVAILABLE, "refused"};
      stuck |= now == State::kOverloaded && message.batches_size() > 0;
      if (stuck) continue;
      stuck = now == State::kDying;
      pb::CollectorMessage answer;
      answer.set_shows_life(stuck);
      answer.set_acknowledged(stuck ? 0 : message.serial());
      answer.set_backlog_us(now == State::kWell ? 0 : kHour);
      stream->Write(answer);
    }
    return grpc::Status::OK;
  }

  std::atomic<State> state = State::kWell;
  std::atomic<int> heartbeats = 0;
  std::atomic<int> batches = 0;
};

using State = ScriptedCollector::State;

class UplinkTest : public testing::Test {
 protected:
  void SendOneBatch(State everywhere, size_t collectors = 3) {
    CollectorSet links;
    for (size_t i = 0; i < collectors; ++i) {
      const Identity identity{Role::kCollector, fmt::format("c{}", i)};
      collectors_[i].state = everywhere;
      servers_[i].emplace("127.0.0.1:0", authority_.Issue(identity),
                          std::vector<grpc::Service*>{&collectors_[i]});
      const auto dial = [this, i, identity, credentials = authority_.Issue({Role::kAgent, "h0"})] {
        auto channel = Dial(servers_[i]->address(), identity, credentials, kMinute);
        const std::scoped_lock lock(mutex_);
        channels_.emplace(i, channel);
        return channel;
      };
      links.push_back({.name = identity.name, .channel = dial(), .dial = dial});
    }
    ranks_ = RankCollectors(links, "h0");
    uplink_.emplace(loop_, "h0", links, Uplink::Listener());
    uplink_->Send(EncodeBatch(SampleBatch({.piece = {1, "h0"}})));
  }

  ScriptedCollector& choice(size_t rank) { return collectors_[ranks_[rank]]; }
  int CopiesSent() { return choice(0).batches + choice(1).batches + choice(2).batches; }
  bool Acknowledged() {
    return Eventually([&] { return uplink_->unacknowledged_bytes() == 0; });
  }
  std::multiset<size_t> ConnectedRanks() {
    const std::scoped_lock lock(mutex_);
    std::multiset<size_t> connected;
    for (const auto& [position, weak] : channels_) {
      if (const auto channel = weak.lock(); channel && channel->GetState(false) == GRPC_CHANNEL_READY)
        connected.insert(std::ranges::find(ranks_, position) - ranks_.begin());
    }
    return connected;
  }

  Authority authority_;
  std::array<ScriptedCollector, 6> collectors_;
  std::array<std::optional<RpcServer>, 6> servers_;
  std::mutex mutex_;
  std::multimap<size_t, std::weak_ptr<grpc::Channel>> channels_;
  std::vector<size_t> ranks_;
  EventLoop loop_;
  std::optional<Uplink> uplink_;
};

TEST_F(UplinkTest, SendsNothingAgainUntilAnotherCollectorIsQuicker) {
  SendOneBatch(State::kOverloaded);
  ASSERT_TRUE(
      Eventually([&] { return choice(0).batches == 1 && choice(1).heartbeats + choice(2).heartbeats >= 3; }));
  EXPECT_EQ(CopiesSent(), 1);
  choice(1).state = choice(2).state = State::kWell;
  EXPECT_TRUE(Acknowledged());
}

TEST_F(UplinkTest, PassesOverACollectorThatRefusesForAQuickerOne) {
  SendOneBatch(State::kOverloaded);
  choice(1).state = State::kRefusing;
  choice(2).state = State::kWell;
  ASSERT_TRUE(Acknowledged());
  EXPECT_EQ(choice(1).batches, 0);
}

TEST_F(UplinkTest, LeavesADeadCollectorHoweverLongTheBacklogElsewhere) {
  SendOneBatch(State::kDying);
  choice(1).state = choice(2).state = State::kOverloaded;
  EXPECT_TRUE(Eventually([&] { return choice(1).batches + choice(2).batches > 0; }));
}

TEST_F(UplinkTest, TakesWhatIsUnacknowledgedToItsNewCollectors) {
  SendOneBatch(State::kRefusing);
  const Identity identity{Role::kCollector, "new"};
  servers_[3].emplace("127.0.0.1:0", authority_.Issue(identity),
                      std::vector<grpc::Service*>{&collectors_[3]});
  uplink_->SetCollectors(
      {{.name = identity.name,
        .channel = Dial(servers_[3]->address(), identity, authority_.Issue({Role::kAgent, "h0"}), kMinute)}});
  ASSERT_TRUE(Acknowledged());
  EXPECT_GE(collectors_[3].batches, 1);
}

TEST_F(UplinkTest, SparesCollectorsThatRefuse) {
  SendOneBatch(State::kRefusing);
  ASSERT_TRUE(Eventually([&] { return choice(2).heartbeats >= 3; }));
  EXPECT_LE(CopiesSent(), 1);
  choice(1).state = State::kWell;
  EXPECT_TRUE(Acknowledged());
}

TEST_F(UplinkTest, HangsUpOnTheCollectorsThatItHasPassedThrough) {
  SendOneBatch(State::kRefusing, 6);
  ASSERT_TRUE(Eventually([&] { return choice(5).heartbeats > 0; }));
  choice(3).state = State::kWell;
  ASSERT_TRUE(Acknowledged());
  EXPECT_TRUE(Eventually([&] { return ConnectedRanks() == std::multiset<size_t>{0, 3, 4}; }));

  choice(3).state = State::kRefusing;
  choice(1).state = State::kWell;
  uplink_->Send(EncodeBatch(SampleBatch({.piece = {2, "h0"}})));
  EXPECT_TRUE(Acknowledged());
}

}  // namespace
}  // namespace ripplemap
