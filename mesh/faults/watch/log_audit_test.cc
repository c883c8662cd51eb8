#include "mesh/faults/watch/log_audit.h"

#include <gtest/gtest.h>

#include "mesh/process/wire.h"

namespace ripplemesh {
namespace {

using history::LoggedHold;

constexpr uint16_t kFront = 80;
constexpr uint16_t kStore = 5432;
constexpr uint16_t kClientPort = 40000;

// Front, on host 0, serves a request every 10 ms. Store is on host 1.
class LogAuditTest : public testing::Test {
 protected:
  LogAuditTest() {
    deployment_.host_addresses = {"10.0.0.1", "10.0.0.2"};
    deployment_.mesh.hosts = {{.name = "app"}, {.name = "db"}};
    deployment_.mesh.services = {{.name = "front", .port = kFront, .hosts = {0}},
                                 {.name = "store", .port = kStore, .hosts = {1}}};
    for (uint32_t id = 1; id <= 100; ++id) {
      const Micros at = 10000 * Micros{id};
      exchanges_.push_back({.client_host = 1,
                            .call = {.request = {id, kFront}, .began = at, .ended = at + 100},
                            .served = {.began = at, .ended = at + 50}});
    }
  }

  // Front calls store for one of its requests, always on the same connection.
  void Call(uint32_t cause, Micros began, Micros answered, Micros ended) {
    const RequestName name{static_cast<uint32_t>(exchanges_.size()), kStore};
    exchanges_.push_back({.server_host = 1,
                          .call = {.request = name, .began = began, .ended = ended, .cause = {cause, kFront}},
                          .served = {.began = began + 10, .ended = answered, .client_port = kClientPort}});
  }

  void HoldReply(uint32_t host, Micros from, Micros until, uint32_t bytes = 0) {
    WireHold wire{.client = {ripplemap::Address::Parse("10.0.0.1").value(), kClientPort},
                  .server = {ripplemap::Address::Parse("10.0.0.2").value(), kStore},
                  .reply = true,
                  .from = from,
                  .until = until,
                  .bytes = bytes};
    if (host == 1) wire.payer = wire.server;
    holds_.push_back({.host = host, .wire = wire});
  }

  history::LogTotals Audit() { return AuditByLogs(deployment_, exchanges_, {}, holds_); }
  const LoggedHold& Logged(size_t hold) const { return holds_.at(hold).entry.logged(); }

 private:
  Deployment deployment_;
  std::vector<LoggedExchange> exchanges_;
  std::vector<TappedHold> holds_;
};

TEST_F(LogAuditTest, TheCallerPaysForEachRequestOnceAndItsHoldsAddUp) {
  Call(100, 1000010, 1000100, 1003200);
  Call(100, 1003300, 1003400, 1006500);
  HoldReply(0, 1000110, 1003110);
  HoldReply(0, 1003410, 1006410);
  EXPECT_EQ(Audit().holds_not_found(), 0);
  EXPECT_EQ(Logged(0).payer(), LoggedHold::CALLER);
  EXPECT_EQ(Logged(0).caller(), "front");
  EXPECT_DOUBLE_EQ(Logged(1).share(), 0.01);
  EXPECT_EQ(Logged(1).total(), 6000);
  EXPECT_EQ(Logged(1).server_host(), "db");
  EXPECT_DOUBLE_EQ(Logged(1).at_callee().share(), 1) << "both of the store's requests were held";
  EXPECT_EQ(Logged(1).at_callee().total(), 0);
}

TEST_F(LogAuditTest, RepliesThatQueueBehindAHeldOneAreHeldToo) {
  Call(1, 100, 990, 1020);
  Call(2, 200, 1000, 3100);
  Call(3, 300, 2000, 3100);
  Call(4, 400, 3500, 3600);
  HoldReply(1, 1010, 3010);
  HoldReply(1, 9000, 9900);
  EXPECT_EQ(Audit().holds_not_found(), 1);
  EXPECT_EQ(Logged(0).payer(), LoggedHold::CALLEE);
  EXPECT_EQ(Logged(0).requests(), 2);
  EXPECT_EQ(Logged(0).client_calls(), 4);
  EXPECT_DOUBLE_EQ(Logged(0).share(), 0.5);
}

TEST_F(LogAuditTest, AReplyThatWasStillOnItsWayAtTheReleaseHasNotWaited) {
  for (const Micros answered : {1000, 2000, 3000}) Call(1, 100, answered, 3100);
  HoldReply(1, 1010, 3010, 2 * sizeof(Reply));
  Audit();
  EXPECT_EQ(Logged(0).requests(), 2);
}

}  // namespace
}  // namespace ripplemesh
