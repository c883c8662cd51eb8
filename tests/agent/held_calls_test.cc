// An agent that holds its host's calls to a server with no agent. The agent is on the node "server", as in
// the other tests, so the store that it calls is on the node "client".
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/prctl.h>
#include <sys/un.h>
#include <sys/wait.h>

#include "engine/budget/swap.h"
#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/packed_addresses.h"
#include "roles/agent/kernel/plan_loader.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

constexpr uint16_t kStorePort = 5432;

struct Link {
  Descriptor client;
  Descriptor server;
};

// Returns how long it took.
Micros Pass(const Descriptor& from, const Descriptor& to, size_t bytes = 100) {
  std::vector<char> message(bytes);
  const Micros start = MonotonicNow();
  CheckSystem(send(from.get(), message.data(), message.size(), 0), "send");
  CheckSystem(recv(to.get(), message.data(), message.size(), MSG_WAITALL), "recv");
  return MonotonicNow() - start;
}

Link Dial(const char* node, const char* address, uint16_t port, const Descriptor& listener) {
  Descriptor client;
  VisitNode(node, [&] { client = Connect(address, port); });
  return {std::move(client), Descriptor(CheckSystem(accept(listener.get(), nullptr, nullptr), "accept"))};
}

void SetKeen(pb::TrialRule& rule) {
  rule.set_share(kTrialChanceScale);
  rule.set_odds(kTrialMaxOdds);
  rule.set_longest_hold_us(kLongestHoldUs);
}

// This process is the instance on Rig::kPort, and also its users and its store.
class HeldCalls : public testing::Test {
 protected:
  struct Call {
    Micros there = 0;
    Micros back = 0;
    Event request{};
    Event reply{};
  };

  HeldCalls() {
    VisitNode(kServer, [&] { service_ = Listen(Rig::kPort); });
    VisitNode(kClient, [&] { store_ = Listen(kStorePort); });
    calls_.set_service(1);
    calls_.set_budget_ppm(kBudgetMaxPpm);
    calls_.add_listeners()->set_port(kStorePort);
    calls_.mutable_listeners(0)->set_address(TestNetwork::kClientV4);
  }

  // The rules get odds of a half, so that only the budgets limit the holds.
  void Load() {
    path_.Plan(plan_);
    for (const RuleKey& key : path_.programs().rules().Keys(kMaxRules)) {
      TrialRule rule = path_.programs().rules().Find(key).value();
      if (rule.odds != 0) rule.odds = kTrialMaxOdds;
      path_.programs().rules().Set(key, rule);
    }
  }
  Call MakeCall(Micros work = 0) {
    const Link link = Dial(kServer, TestNetwork::kClientV4, kStorePort, store_);
    Call call{.there = Pass(link.client, link.server)};
    SleepFor(work);
    call.back = Pass(link.server, link.client);
    for (const Event& event : path_.Events()) {
      if (event.tuple.server_port != kStorePort) continue;
      if (event.kind == kEventRequest) call.request = event;
      if (event.kind == kEventReply) call.reply = event;
    }
    return call;
  }
  // Returns how many of that many calls had their replies held.
  int MakeCalls(int count) {
    int held = 0;
    for (int i = 0; i < count; ++i) held += MakeCall().reply.marked;
    return held;
  }
  // A request that makes that many calls. Returns the same.
  int Serve(int calls) {
    const Link user = Dial(kClient, TestNetwork::kServerV6, Rig::kPort, service_);
    Pass(user.client, user.server);
    const int held = MakeCalls(calls);
    Pass(user.server, user.client);
    return held;
  }

  TestNetwork network_;
  BareDatapath path_;
  Descriptor service_;
  Descriptor store_;
  pb::HostPlan plan_ = Rig::Plan(0, 0);
  pb::CallPlan& calls_ = *plan_.add_calls();
};

TEST_F(HeldCalls, AWorkerHoldsRepliesAsTheyArriveWithinTwoPercentOfItsCalls) {
  SetKeen(*calls_.mutable_on_replies());
  Load();
  int held = 0;
  for (int calls = 1; calls <= 1000; ++calls) {
    const Call call = MakeCall();
    ASSERT_EQ(call.request.odds, 0);
    if (call.reply.marked == 0) continue;
    ASSERT_LE(50 * ++held, calls);
    ASSERT_EQ(call.reply.side, kSideOutbound);
    ASSERT_GE(call.back, call.reply.hold_us - 100);
  }
  EXPECT_GE(held, 12);
}

TEST_F(HeldCalls, AServicePaysFromItsOwnTwoPercentToo) {
  SetKeen(*calls_.mutable_on_replies());
  Load();
  int held = Serve(0);
  for (int requests = 2; requests <= 220; ++requests) {
    held += Serve(10);
    ASSERT_LE(50 * held, requests);
  }
  EXPECT_EQ(held, 4);
  EXPECT_EQ(path_.instance().account.requests.in_window.held, 4U);
}

TEST_F(HeldCalls, AServiceThatForksForEachRequestPaysToo) {
  SetKeen(*calls_.mutable_on_replies());
  Load();
  const auto serve_in_child = [&](int calls) {
    const Link user = Dial(kClient, TestNetwork::kServerV6, Rig::kPort, service_);
    Pass(user.client, user.server);
    std::vector<Link> links;
    const auto dial = [&](int count) {
      while (std::ssize(links) < count)
        links.push_back(Dial(kServer, TestNetwork::kClientV4, kStorePort, store_));
    };
    dial(calls / 2);
    const pid_t child = CheckSystem(fork(), "fork");
    if (child == 0) {
      dial(calls);
      for (const Link& link : links) {
        Pass(link.client, link.server);
        Pass(link.server, link.client);
      }
      Pass(user.server, user.client);
      _exit(0);
    }
    CheckSystem(waitpid(child, nullptr, 0), "waitpid");
    return std::ranges::count_if(path_.Events(), [](const Event& event) { return event.marked != 0; });
  };
  int64_t held = serve_in_child(0);
  for (int requests = 2; requests <= 120; ++requests) {
    held += serve_in_child(10);
    ASSERT_LE(50 * held, requests);
  }
  EXPECT_GT(held, 0);
}

TEST_F(HeldCalls, ARequestMeetsOneHoldOfItsOwnAgentAtMost) {
  constexpr Micros kRest = 200 * kMillisecond;
  *plan_.mutable_instances(0) = Rig::Plan(100, 100).instances(0);
  plan_.mutable_instances(0)->set_longest_request_ms(kRest / kRestInRequests / kMillisecond);
  SetKeen(*calls_.mutable_on_replies());
  Load();
  Serve(0);
  MakeCalls(500);
  std::array<uint64_t, 2> held{};  // of calls, and of the instance's own messages
  for (int i = 0; i < 40; ++i) {
    SleepFor(kRest + 2 * kHoldLimitUs);
    path_.Earn(10000);
    const uint64_t before = path_.instance().holds;
    const Micros start = MonotonicNow();
    const uint64_t calls = Serve(60);
    const uint64_t own = path_.instance().holds - before;
    ASSERT_LE(calls + own, 1 + (MonotonicNow() - start) / kRest);
    held[0] += calls;
    held[1] += own;
  }
  EXPECT_GT(std::min(held[0], held[1]), 0U);
}

TEST_F(HeldCalls, ARequestThatOutlastsTheRestMeetsOneHoldToo) {
  constexpr Micros kRest = 10 * kMillisecond;
  plan_.mutable_instances(0)->set_longest_request_ms(kRest / kRestInRequests / kMillisecond);
  SetKeen(*calls_.mutable_on_replies());
  Load();
  Serve(0);
  for (int requests = 0; requests < 3; ++requests) {
    path_.Earn(10000);
    const Link user = Dial(kClient, TestNetwork::kServerV6, Rig::kPort, service_);
    Pass(user.client, user.server);
    int held = 0;
    for (int i = 0; i < 6; ++i) {
      SleepFor(kRest + 2 * kHoldLimitUs);
      held += MakeCalls(100);
    }
    EXPECT_EQ(held, 1);
    if (requests != 1) Pass(user.server, user.client);  // or else its client gives up
  }
}

// Only the requests that may be open limit the holds.
class OpenRequests : public HeldCalls {
 protected:
  static constexpr Micros kRest = 10 * kMillisecond;

  OpenRequests() {
    plan_.mutable_instances(0)->set_longest_request_ms(kRest / kRestInRequests / kMillisecond);
    SetKeen(*calls_.mutable_on_replies());
    Load();
    Serve(0);
  }
  Link Ask(uint16_t port, const Descriptor& listener) {
    Link user = Dial(kClient, TestNetwork::kServerV6, port, listener);
    Pass(user.client, user.server);
    return user;
  }
  Link Ask() { return Ask(Rig::kPort, service_); }
  // A connection whose latest of several requests has had its answer.
  Link Pooled() {
    Link user = Ask();
    Pass(user.server, user.client);
    SleepFor(kOpeningUs);
    for (int i = 0; i < 2; ++i) {
      SleepFor(kRest);
      Pass(user.client, user.server);
      Pass(user.server, user.client);
    }
    return user;
  }
  // Returns how many calls were held, in four bursts of which each could have one.
  int Work() {
    int bursts = 0;
    for (int i = 0; i < 4; ++i) {
      SleepFor(kRest + 2 * kHoldLimitUs);
      path_.Earn(10000);
      int calls = 0;
      while (calls < 400 && MakeCalls(1) == 0) ++calls;
      bursts += calls < 400;
    }
    return bursts;
  }
};

TEST_F(OpenRequests, AnIdlePoolStopsNoHold) {
  const Link user = Pooled();
  EXPECT_EQ(Work(), 4);
}

TEST_F(OpenRequests, OneThatIsOlderThanTheAgentStopsAllHolds) {
  const Link user = Ask();
  path_.Restart();
  Load();
  Serve(0);
  EXPECT_EQ(Work(), 0);
}

TEST_F(OpenRequests, ARestartByItselfStopsNoHold) {
  path_.Restart();
  Load();
  Serve(0);
  EXPECT_EQ(Work(), 4);
}

TEST_F(OpenRequests, OneThatIsOlderThanTheFirstPlanForCallsMeetsOneHold) {
  path_.programs().control().holds_calls = 0;
  const Link user = Ask();
  Load();
  EXPECT_EQ(Work(), 1);
}

TEST_F(OpenRequests, ATlsTicketEndsNone) {
  const Link pooled = Pooled();
  const Link user = Ask();
  Pass(user.server, user.client, 1200);
  Pass(user.client, user.server, 80);
  Pass(user.client, user.server);
  Pass(user.server, user.client, 510);
  EXPECT_EQ(Work(), 1);
  shutdown(user.server.get(), SHUT_WR);
  EXPECT_EQ(Work(), 4);
}

TEST_F(OpenRequests, NorDoesAMessageOfASizeThatHasEndedNone) {
  const Link user = Pooled();
  for (const size_t bytes : {25, 300}) {  // a "100 Continue", and early headers
    Pass(user.client, user.server);
    Pass(user.server, user.client, bytes);
    EXPECT_EQ(Work(), 1) << bytes;
    Pass(user.server, user.client);
  }
}

TEST_F(OpenRequests, NorOneOfASizeAfterWhichTheServerHasGoneOn) {
  const Link user = Pooled();
  SleepFor(LongestRequestUs(0));
  Pass(user.server, user.client);
  Pass(user.client, user.server);
  Pass(user.server, user.client);
  EXPECT_EQ(Work(), 1);
}

TEST_F(OpenRequests, NorDoesAClientThatShutsItsEnd) {
  const Link user = Ask();
  shutdown(user.client.get(), SHUT_WR);
  EXPECT_EQ(Work(), 1);
}

// Until its server goes on, it has the packets of AnIdlePoolStopsNoHold.
TEST_F(OpenRequests, KnownIssueAFirstEarlyPartOfTheUsualSizePassesForAWholeAnswer) {
  const Link user = Pooled();
  const int held = Work();
  Pass(user.server, user.client);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held, 1), "held");
}

TEST_F(OpenRequests, ThoseThatOverlapStopAllHolds) {
  const Link user = Pooled();
  for (int i = 0; i < 2; ++i) {
    SleepFor(kRest);
    Pass(user.client, user.server);
  }
  Pass(user.server, user.client);
  EXPECT_EQ(Work(), 0);
}

TEST_F(OpenRequests, SoDoesOneAtAPortThatNoPlanLists) {
  Descriptor other;
  VisitNode(kServer, [&] { other = Listen(kStorePort + 1); });
  const Link user = Ask(kStorePort + 1, other);
  EXPECT_EQ(Work(), 0);
}

TEST_F(OpenRequests, SoDoesOneByUdp) {
  Link user;
  VisitNode(kServer, [&] { user.server = Listen(Rig::kPort, SOCK_DGRAM); });
  VisitNode(kClient, [&] { user.client = Connect(TestNetwork::kServerV4, Rig::kPort, SOCK_DGRAM); });
  Pass(user.client, user.server);
  EXPECT_EQ(Work(), 0);
}

TEST_F(OpenRequests, AChildsRequestsCountThoughItsParentMadeTheConnection) {
  plan_.mutable_calls(0)->set_longest_request_ms(1);
  Load();
  const Link pooled = Dial(kServer, TestNetwork::kClientV4, kStorePort, store_);
  const pid_t child = CheckSystem(fork(), "fork");
  if (child == 0) {
    Descriptor other;
    VisitNode(kServer, [&] { other = Listen(kStorePort + 1); });
    const Link user = Ask(kStorePort + 1, other);
    path_.Earn(10000);
    for (int i = 0; i < 1000; ++i) {
      Pass(pooled.client, pooled.server);
      Pass(pooled.server, pooled.client);
      SleepFor(2 * kMillisecond);
    }
    _exit(0);
  }
  CheckSystem(waitpid(child, nullptr, 0), "waitpid");
  EXPECT_EQ(std::ranges::count_if(path_.Events(), [](const Event& event) { return event.odds != 0; }), 0);
}

class LateBodies : public OpenRequests {
 protected:
  // A first part must go unanswered for 600 longest requests, of 1 ms each here.
  static constexpr Micros kProof = 700 * kMillisecond;

  void Post(size_t head = 150) {
    SleepFor(kRest);
    Pass(user_.client, user_.server, head);
    SleepFor(kRest);
    Pass(user_.client, user_.server, 200);
    Pass(user_.server, user_.client);
  }
  void GetAfter(Micros pause) {
    SleepFor(pause);
    Pass(user_.client, user_.server);
    Pass(user_.server, user_.client);
  }

  const Link user_ = Pooled();
};

TEST_F(LateBodies, TheFirstMayBeASecondRequest) {
  Post();
  EXPECT_EQ(Work(), 0);
}

TEST_F(LateBodies, StopNoHoldOnceTheirHeadsHaveDrawnNoAnswer) {
  Post();
  GetAfter(kProof);
  Post();
  EXPECT_EQ(Work(), 4);
}

TEST_F(LateBodies, AFirstPartOfAnotherSizeMayBeARequest) {
  Post();
  GetAfter(kProof);
  Post(600);
  EXPECT_EQ(Work(), 0);
}

TEST_F(LateBodies, ASecondAnswerShowsThatRequestsOverlap) {
  Post();
  SleepFor(kRest);
  Pass(user_.server, user_.client);
  GetAfter(kProof);
  Post();
  EXPECT_EQ(Work(), 0);
}

// Until the first request's answer comes, it has the packets of a late body.
TEST_F(LateBodies, KnownIssueAListenersFirstOverlapPassesForOneIfItLastsLong) {
  Post();
  GetAfter(kProof);
  const int held = Work();
  Pass(user_.server, user_.client);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held, 1), "held");
}

// This process is the front of a service, and its worker is not close kin.
class NamedWorkers : public OpenRequests {
 protected:
  pb::Catalog::Program& program() { return *plan_.mutable_instances(0)->mutable_program(); }

  // Returns the Work() of a process of that name. It is too far below this one to pass for its helper.
  int WorkAs(const char* name, int generations = 5) {
    const pid_t child = CheckSystem(fork(), "fork");
    if (child == 0) {
      user_ = {};
      prctl(PR_SET_NAME, name);
      _exit(generations == 1 ? Work() : WorkAs(name, generations - 1));
    }
    int status = -1;
    CheckSystem(waitpid(child, &status, 0), "waitpid");
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }
  void OpenRequest() {
    Load();
    Serve(0);
    user_ = Ask();
  }

 private:
  Link user_;
};

TEST_F(NamedWorkers, OneWithTheServicesCommandHoldsARequestOnceAndAJobKeepsItsHolds) {
  program().set_command("/opt/bin/shopd");
  OpenRequest();
  EXPECT_EQ(WorkAs("shopd"), 1);
  EXPECT_EQ(WorkAs("job"), 4);
}

TEST_F(NamedWorkers, SoDoesOneInTheFrontsUnit) {
  program().set_unit("shop");
  OpenRequest();
  EXPECT_EQ(WorkAs("worker"), 1);
}

TEST_F(NamedWorkers, ARequestThatTheFrontHidesStopsAllHolds) {
  program().set_command("shopd");
  OpenRequest();
  path_.Restart();
  Load();
  Serve(0);
  EXPECT_EQ(WorkAs("shopd"), 0);
}

TEST_F(NamedWorkers, KnownIssueOneThatIsNotKnownByNamePassesForAJob) {
  OpenRequest();
  const int held = WorkAs("worker");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(held, 1), "held");
}

class UnixRequests : public OpenRequests {
 protected:
  UnixRequests() {
    CheckSystem(bind(listener_.get(), address(), sizeof name_), "bind");
    CheckSystem(listen(listener_.get(), 1), "listen");
  }
  // From now on this process is a service that has no port.
  void LosePort() {
    plan_.mutable_instances(0)->set_service(2);
    *plan_.add_instances() = plan_.instances(0);
    plan_.mutable_instances(1)->clear_listeners();
    plan_.mutable_instances(1)->set_service(calls_.caller());
    path_.Restart();
    Load();
  }
  Link Accept() {
    Link user{.client = Descriptor(socket(AF_UNIX, SOCK_STREAM, 0))};
    CheckSystem(connect(user.client.get(), address(), sizeof name_), "connect");
    user.server = Descriptor(CheckSystem(accept(listener_.get(), nullptr, nullptr), "accept"));
    Pass(user.client, user.server);
    return user;
  }

 private:
  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&name_); }

  const sockaddr_un name_{AF_UNIX, "\0shop"};
  const Descriptor listener_{socket(AF_UNIX, SOCK_STREAM, 0)};
};

TEST_F(UnixRequests, OneAtAServiceThatHasAPortStopsAllHoldsAndItsHelpersToo) {
  Link user = Accept();
  EXPECT_EQ(Work(), 0);
  const pid_t helper = CheckSystem(fork(), "fork");
  if (helper == 0) {
    user = {};
    _exit(Work());
  }
  int status = -1;
  CheckSystem(waitpid(helper, &status, 0), "waitpid");
  EXPECT_EQ(status, 0);
}

TEST_F(UnixRequests, AServiceWithNoPortPaysFromThem) {
  LosePort();
  int delayed = 0;
  for (int requests = 1; requests <= 500; ++requests) {
    const Link user = Accept();
    const int held = MakeCalls(6);
    ASSERT_LE(held, 1);
    ASSERT_LE(50 * (delayed += held), requests);
  }
  EXPECT_GE(delayed, 2);
}

TEST_F(UnixRequests, ALongOneMeetsOneHoldAndNoneIfItIsOlderThanTheAgent) {
  const auto earn = [&] {
    for (int i = 0; i < 100; ++i) {
      const std::array<Link, 2> users = {Accept(), Accept()};
      ASSERT_EQ(MakeCalls(1), 0);
    }
  };
  Link user = Accept();
  LosePort();
  earn();
  EXPECT_EQ(Work(), 0);
  user = Accept();
  EXPECT_EQ(Work(), 1);
  earn();
  EXPECT_EQ(Work(), 0);
}

TEST_F(OpenRequests, ManyFilesNeitherStopHoldsNorHideARequest) {
  std::vector<Descriptor> files;
  while (files.size() < 800) files.emplace_back(CheckSystem(dup(store_.get()), "dup"));
  EXPECT_EQ(Work(), 4);
  const Link user = Ask();
  path_.Restart();
  Load();
  EXPECT_EQ(Work(), 0);
}

TEST_F(HeldCalls, ACallThatServesABatchIsPaidForByAllOfIt) {
  constexpr int kBatch = 4;
  plan_.mutable_instances(0)->set_longest_request_ms(1);
  SetKeen(*calls_.mutable_on_replies());
  Load();
  int delayed = Serve(0);
  for (int requests = 1 + kBatch; requests < 700; requests += kBatch) {
    std::vector<Link> users;
    while (users.size() < kBatch) {
      const Link& user = users.emplace_back(Dial(kClient, TestNetwork::kServerV6, Rig::kPort, service_));
      Pass(user.client, user.server);
    }
    delayed += kBatch * MakeCalls(5);
    for (const Link& user : users) Pass(user.server, user.client);
    ASSERT_LE(50 * delayed, requests);
  }
  EXPECT_GT(delayed, 0);
}

TEST_F(HeldCalls, ASwapIsPaidForByTheRequestsThatJoinItsCall) {
  constexpr int kBatch = 5;
  plan_.mutable_instances(0)->set_longest_request_ms(1);
  SetKeen(*calls_.mutable_swap());
  Load();
  Serve(0);
  int delayed = 0;
  for (int requests = 1 + kBatch; requests < 1500; requests += kBatch) {
    std::vector<Link> users;
    const auto ask = [&] {
      const Link& user = users.emplace_back(Dial(kClient, TestNetwork::kServerV6, Rig::kPort, service_));
      Pass(user.client, user.server);
    };
    ask();
    std::array<Link, kBatch> calls;  // so many that the store's budget is no limit
    for (Link& call : calls) {
      call = Dial(kServer, TestNetwork::kClientV4, kStorePort, store_);
      Pass(call.client, call.server);
    }
    while (users.size() < kBatch) ask();
    for (const Link& call : calls) Pass(call.server, call.client);
    for (const Link& user : users) Pass(user.server, user.client);
    delayed += std::ranges::any_of(path_.Events(), [](const Event& event) { return event.marked != 0; })
                   ? kBatch
                   : 0;
    ASSERT_LE(50 * delayed, requests);
  }
  EXPECT_GT(delayed, 0);
}

TEST_F(HeldCalls, NothingIsHeldForAnExemptCallerOrServer) {
  SetKeen(*calls_.mutable_on_replies());
  const auto held_with = [&](const std::function<void()>& change) {
    change();
    Load();
    path_.Earn(100000);
    Serve(0);
    const int held = MakeCalls(300);
    plan_.mutable_instances(0)->set_budget_ppm(kBudgetMaxPpm);
    plan_.clear_spared_clients();
    calls_.set_budget_ppm(kBudgetMaxPpm);
    return held;
  };
  const auto spare = [&](const char* address) {
    plan_.set_spared_clients(PackAddresses({Address::Parse(address).value()}));
  };
  EXPECT_EQ(held_with([&] { calls_.set_budget_ppm(0); }), 0);
  EXPECT_EQ(held_with([&] { plan_.mutable_instances(0)->set_budget_ppm(0); }), 0);
  EXPECT_EQ(held_with([&] { spare("127.0.0.1"); }), 0);
  EXPECT_EQ(held_with([&] { spare(TestNetwork::kServerV4); }), 0);
  EXPECT_GT(held_with([] {}), 0);
}

TEST_F(HeldCalls, ASwapHoldsTheRequestOrElseItsAnswer) {
  SetKeen(*calls_.mutable_swap());
  Load();
  std::array<int, 2> sides{};
  for (int calls = 1; calls <= 3000; ++calls) {
    const Call call = MakeCall();
    ASSERT_EQ(call.request.swap, 1) << "with or without a budget";
    ASSERT_EQ(call.reply.marked, call.request.on_answer);
    if (call.request.marked == 0) continue;
    ++sides.at(call.request.on_answer);
    ASSERT_LE(50 * (sides[0] + sides[1]), calls);
    ASSERT_GE(call.request.on_answer ? call.back : call.there, call.request.hold_us - 100);
    ASSERT_EQ(call.reply.hold_us, call.request.on_answer ? call.request.hold_us : 0);
    SleepFor(kHoldLimitUs);  // for the lane to rest
  }
  EXPECT_GT(std::min(sides[0], sides[1]), 8);
}

TEST_F(HeldCalls, EachPartOfAnAnswerThatMissesTheHoldIsToldWhateverTheClientSends) {
  SetKeen(*calls_.mutable_swap());
  Load();
  const auto late_parts = [&] {
    std::vector<uint32_t> shortfalls;
    for (const Event& event : path_.Events()) {
      if (event.kind == kEventLateAnswer) shortfalls.push_back(event.detail);
    }
    return shortfalls;
  };
  const auto after_held_answer = [&](const std::function<void(Link&)>& go_on) {
    while (true) {
      Link link = Dial(kServer, TestNetwork::kClientV4, kStorePort, store_);
      Pass(link.client, link.server);
      Pass(link.server, link.client);
      const auto is_held_answer = [](const Event& event) {
        return event.kind == kEventReply && event.swap != 0;
      };
      if (std::ranges::none_of(path_.Events(), is_held_answer)) continue;
      SleepFor(kHoldLimitUs);
      go_on(link);
      SleepFor(kHoldLimitUs);
      return late_parts();
    }
  };
  const auto whole_hold = testing::ElementsAre(testing::Ge(uint32_t{kLongestHoldUs}));
  EXPECT_THAT(after_held_answer([](Link& link) { Pass(link.server, link.client); }), whole_hold);
  EXPECT_THAT(after_held_answer([](Link& link) { link.server = {}; }), whole_hold);
  EXPECT_THAT(after_held_answer([](Link& link) {
                Pass(link.client, link.server);
                Pass(link.server, link.client);
              }),
              whole_hold)
      << "the client's message may be an acknowledgement";
  const auto after_fin = [&](const std::function<void(Link&)>& go_on) {
    return after_held_answer([&](Link& link) {
      shutdown(link.client.get(), SHUT_WR);
      go_on(link);
    });
  };
  EXPECT_THAT(after_fin([](Link& link) { Pass(link.server, link.client); }), whole_hold);
  EXPECT_THAT(after_fin([](Link& link) {
                SleepFor(kHoldLimitUs);
                link.server = {};
              }),
              whole_hold);
  for (bool prompt = false; !prompt;) {  // a stall may part the two FINs
    const std::vector<uint32_t> told = after_held_answer([&](Link& link) {
      const Micros start = MonotonicNow();
      link.client = {};
      link.server = {};
      prompt = MonotonicNow() - start < kShortestHoldUs;
    });
    EXPECT_TRUE(!prompt || told.empty());
  }
}

TEST_F(HeldCalls, AConnectionsEarlierTurnsAreOnlyReported) {
  SetKeen(*calls_.mutable_swap());
  calls_.mutable_swap()->set_first_turn(2);
  Load();
  std::array<int, 4> reported{};
  std::array<int, 4> marked{};
  for (int i = 0; i < 400; ++i) {
    const Link link = Dial(kServer, TestNetwork::kClientV4, kStorePort, store_);
    for (int turn = 0; turn < 5; ++turn) {
      Pass(link.client, link.server);
      Pass(link.server, link.client);
    }
    for (const Event& event : path_.Events()) {
      if (event.kind != kEventRequest || event.swap == 0) continue;
      ++reported.at(event.swap_turn);
      marked.at(event.swap_turn) += event.marked;
    }
  }
  EXPECT_THAT(reported, testing::ElementsAre(400, 400, 400, testing::Gt(700)));
  EXPECT_EQ(marked[0] + marked[1], 0);
  EXPECT_GT(marked[2] + marked[3], 0);
}

TEST_F(HeldCalls, ALateAnswerIsOwedNothing) {
  SetKeen(*calls_.mutable_swap());
  for (bool owed = false; !owed;) {
    calls_.mutable_swap()->set_odds(0);
    Load();
    ASSERT_EQ(MakeCalls(100), 0);
    calls_.mutable_swap()->set_odds(kTrialMaxOdds);
    Load();
    const Call call = MakeCall(kLongestOwedUs);
    ASSERT_EQ(call.request.odds, kTrialMaxOdds);
    ASSERT_EQ(call.reply.marked, 0);
    owed = call.request.on_answer != 0;
  }
}

}  // namespace
}  // namespace ripplemap
