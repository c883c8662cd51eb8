#include "roles/agent/threads/linker.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

namespace ripplemap::threads {
namespace {

using enum Witness;

constexpr uint64_t kPool = 0x9000;  // stack pointers
constexpr uint64_t kDeep = 0x8000;
constexpr uint64_t kClient = 1;  // sockets. The reply on each has the socket's number for a name
constexpr uint64_t kOtherClient = 2;
constexpr uint64_t kB = 11;
constexpr uint64_t kC = 12;
constexpr uint32_t kMain = 100;  // threads
constexpr uint32_t kHelper = 101;
constexpr uint32_t kWorker = 102;
constexpr int kFollowedMs = 2000;  // before a test begins

// Writes the events of process 0. Each takes 10 microseconds.
class LinkerTest : public testing::Test {
 protected:
  LinkerTest() {
    linker_.Begin(0, 7);
    Add(kWorker, kThreadRuns);
    Idle(kWorker);
    Pass(kFollowedMs);
  }

  void Pass(double ms) { now_ += static_cast<Nanos>(ms * 1e6); }
  void Add(uint32_t thread, ThreadEventKind kind, ThreadEvent event = {}) {
    event.time = now_ += 10'000;
    event.thread = thread;
    event.kind = kind;
    event.gaps = gaps_;
    event.place = place_;
    linker_.Add(event);
  }
  void Sleep(uint32_t thread, SleepKind how, uint64_t stack, double timeout_ms = 0) {
    if (timeout_ms != 0)
      Add(thread, kThreadSetsAlarm, {.instant = now_ + static_cast<Nanos>(timeout_ms * 1e6), .stack = stack});
    Add(thread, kThreadSleeps,
        {.object = how == kSleepsOnOneFile ? last_sent_[thread] : 0,
         .stack = stack,
         .how = static_cast<uint8_t>(how)});
  }
  void Idle(uint32_t thread) { Sleep(thread, kSleepsOnFutex, kPool); }
  void Loop(double timeout_ms = 0) { Sleep(kMain, kSleepsInEpoll, kPool, timeout_ms); }
  void Wake(uint32_t thread, uint32_t waker = 0) { Add(thread, kThreadIsWoken, {.waker = waker}); }
  void Use(uint32_t thread, ThreadEventKind kind, uint64_t socket, uint32_t bytes = 100) {
    Add(thread, kind,
        {.instant = now_,
         .object = socket,
         .goroutine = goroutine_,
         .name = static_cast<uint32_t>(socket),
         .bytes = bytes,
         .how = static_cast<uint8_t>(socket < kB ? kTcpServer : kTcpClient)});
  }
  void Send(uint32_t thread, uint64_t socket) { Use(thread, kSocketSends, last_sent_[thread] = socket); }
  void Read(uint32_t thread, uint64_t socket) { Use(thread, kSocketReads, socket); }
  // After 3 ms a message wakes the thread.
  void Receive(uint32_t thread, uint64_t socket) {
    Pass(3);
    Wake(thread);
    Read(thread, socket);
  }
  void Block(uint32_t thread, uint64_t socket) {
    Send(thread, socket);
    Sleep(thread, kSleepsOnOneFile, kDeep);
    Receive(thread, socket);
  }
  void BeginInPool() {
    for (const uint32_t thread : {kMain, kHelper, kWorker}) Idle(thread);
    Receive(kMain, kClient);
  }
  void BeginInLoop() {
    Loop();
    Receive(kMain, kClient);
  }
  // With a thread that never sleeps, the process is never alone.
  void KeepBusy() { Add(999, kThreadRuns); }

  std::map<uint32_t, CallTrace>& Rows() {
    for (const TimedTrace& trace : linker_.Take(INT64_MAX)) rows_[trace.row.reply] = trace.row;
    return rows_;
  }
  Witness WitnessOf(uint64_t socket) { return Rows().at(socket).witness; }
  int PatienceMs(uint64_t socket) { return (Rows().at(socket).patience + 500) / 1000; }

  Linker linker_{500};
  Nanos now_ = 1'000'000'000;
  uint32_t gaps_ = 0;
  uint16_t place_ = 0;
  uint64_t goroutine_ = 0;
  std::map<uint32_t, uint64_t> last_sent_;  // by thread: the socket on which it sleeps
  std::map<uint32_t, CallTrace> rows_;
};

TEST_F(LinkerTest, AHandlerThatBlocksIsReleasedByEachOfItsCalls) {
  KeepBusy();
  BeginInPool();
  Block(kMain, kC);
  Block(kMain, kB);
  Pass(20);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kC), kReleased);
  EXPECT_EQ(Rows().at(kB), (CallTrace{.owner = 7,
                                      .reply = kB,
                                      .answer = kClient,
                                      .called = -3020,
                                      .resumed = 0,
                                      .answered = 20020,
                                      .patience = Rows().at(kB).patience,
                                      .witness = kReleased,
                                      .closed = true,
                                      .worked_through = true}));
}

TEST_F(LinkerTest, AHandlerThatSoonGivesUpMayBeQuickerWithoutTheReply) {
  BeginInPool();
  Send(kMain, kB);
  Sleep(kMain, kSleepsOnOneFile, kDeep, 12);
  Receive(kMain, kB);
  Pass(10);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
}

TEST_F(LinkerTest, PatienceLastsNoLongerThanTheProcessHasBeenFollowed) {
  BeginInPool();
  Block(kMain, kB);
  EXPECT_EQ(PatienceMs(kB), kFollowedMs + 6);
}

TEST_F(LinkerTest, AWatchdogThatSleepsForAnEarlierRequestEndsPatience) {
  Wake(kWorker);
  Sleep(kWorker, kSleepsOnFutex, kPool, 40);
  Idle(kMain);
  Receive(kMain, kClient);
  Block(kMain, kB);
  EXPECT_EQ(PatienceMs(kB), 34);
  Pass(35);
  Wake(kWorker);
  Block(kMain, kC);
  EXPECT_EQ(PatienceMs(kC), 0) << "it is awake, and has yet to set its next deadline";
}

TEST_F(LinkerTest, SoDoesOneThatTheRequestHasJustWoken) {
  BeginInPool();
  Wake(kHelper, kMain);
  Block(kMain, kB);
  EXPECT_EQ(PatienceMs(kB), 0);
}

TEST_F(LinkerTest, TheTimeoutOfAHandlerEndsThePatienceOfItsOwnCallsAlone) {
  BeginInPool();
  Receive(kWorker, kOtherClient);
  Sleep(kWorker, kSleepsForTime, kDeep, 20);
  Wake(kHelper, kMain);
  Sleep(kMain, kSleepsOnFutex, kDeep, 100);
  Block(kHelper, kB);
  EXPECT_EQ(PatienceMs(kB), 97);
}

TEST_F(LinkerTest, AReplyIsNotIgnoredIfTheHandlerWaitsForItAfterAnswering) {
  BeginInPool();
  Send(kMain, kClient);
  Block(kMain, kB);
  EXPECT_EQ(WitnessOf(kB), kUnknown);
  for (const uint64_t handlers_place : {kDeep, kPool}) {
    BeginInPool();
    Send(kMain, kClient);
    Wake(kHelper, kMain);
    Sleep(kMain, kSleepsOnFutex, handlers_place);
    Block(kHelper, kC);
    Wake(kMain, kHelper);
    EXPECT_EQ(WitnessOf(kC), handlers_place == kDeep ? kUnknown : kIgnored);
  }
}

TEST_F(LinkerTest, TwoMessagesOfAPingsLengthAreNoPing) {
  BeginInPool();
  for (const uint32_t bytes : {100, 46, 46}) {
    Use(kMain, kSocketSends, kB, bytes);
    Use(kMain, kSocketReads, kB, 46);
  }
  EXPECT_EQ(linker_.Take(INT64_MAX).size(), 3);
}

TEST_F(LinkerTest, ACallThatLeadsToAnotherHandlersAnswerIsNotIgnored) {
  goroutine_ = 0xc000;
  BeginInLoop();
  Send(kMain, kClient);
  goroutine_ = 0xd000;
  Send(kMain, kB);
  goroutine_ = 0xe000;
  Read(kHelper, kOtherClient);
  goroutine_ = 0xd000;
  Read(kMain, kB);
  goroutine_ = 0xe000;
  Send(kMain, kOtherClient);
  EXPECT_EQ(WitnessOf(kB), kUnknown);
}

TEST_F(LinkerTest, AHandlerThatWaitsForTheNextRequestHasLeftItsJob) {
  Sleep(kMain, kSleepsOnOneFile, kPool);
  Receive(kMain, kClient);
  Block(kMain, kB);
  last_sent_[kMain] = kClient;
  Sleep(kMain, kSleepsOnOneFile, kPool);
  Pass(500);
  Wake(kMain);
  Send(kMain, kClient);  // a heartbeat
  EXPECT_EQ(WitnessOf(kB), kUnknown);
  EXPECT_FALSE(Rows().at(kB).closed);
}

TEST_F(LinkerTest, ATimerThatTheRequestSetIsARival) {
  BeginInPool();
  Wake(kHelper, kMain);
  Sleep(kHelper, kSleepsOnFutex, kPool, 8);
  Block(kMain, kB);
  Pass(6);
  Wake(kHelper);
  Idle(kHelper);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
}

TEST_F(LinkerTest, ProgramOrderCountsForNothingWhereThreadsFinishEachOthersJobs) {
  KeepBusy();
  BeginInPool();
  Block(kMain, kB);
  Send(kMain, kClient);
  Idle(kMain);
  Receive(kMain, kOtherClient);
  Block(kMain, kC);
  Wake(kHelper);
  Send(kHelper, kOtherClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
}

class HandoverTest : public LinkerTest {
 protected:
  // The helper calls B for the handler, which then works for 20 ms.
  void PlayUntilTheWork(uint64_t handlers_place) {
    KeepBusy();
    BeginInPool();
    Wake(kHelper, kMain);
    Sleep(kMain, kSleepsOnFutex, handlers_place);
    Block(kHelper, kB);
    Wake(kMain, kHelper);
    Idle(kHelper);
    Pass(20);
  }
};

TEST_F(HandoverTest, AHandlerThatParksInsideItsJobIsReleased) {
  PlayUntilTheWork(kDeep);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kReleased);
}

TEST_F(HandoverTest, AThreadThatWentBackToItsPoolMayHaveTakenAnotherJob) {
  PlayUntilTheWork(kPool);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
}

TEST_F(HandoverTest, AHandlerThatParksAgainWasWaitingForSomethingElse) {
  PlayUntilTheWork(kDeep);
  Sleep(kMain, kSleepsOnFutex, kDeep);
  Wake(kMain, 999);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
}

TEST_F(LinkerTest, AnotherReplyOfTheRequestDuringTheWorkIsARival) {
  BeginInPool();
  Wake(kHelper, kMain);
  Wake(kWorker, kMain);
  Sleep(kMain, kSleepsOnFutex, kDeep);
  Send(kWorker, kC);
  Sleep(kWorker, kSleepsOnOneFile, kDeep);
  Block(kHelper, kB);
  Wake(kMain, kHelper);
  Idle(kHelper);
  Receive(kWorker, kC);
  Idle(kWorker);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
  EXPECT_EQ(WitnessOf(kC), kUnknown);
}

TEST_F(LinkerTest, ALockThatTheReplysWorkHeldReleasesNothing) {
  BeginInPool();
  Wake(kHelper, kMain);
  Block(kHelper, kB);
  Pass(5);
  Sleep(kMain, kSleepsOnFutex, kDeep);
  Pass(5);
  Wake(kMain, kHelper);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
}

TEST_F(LinkerTest, AThreadThatWasAwakeAfterTheReplyMayHaveHadTheJobAlready) {
  KeepBusy();
  BeginInPool();
  Wake(kHelper, kMain);
  Idle(kMain);
  Wake(kWorker);
  Block(kHelper, kB);
  Idle(kWorker);
  Wake(kWorker, kHelper);
  Send(kWorker, kClient);
  EXPECT_EQ(WitnessOf(kB), kLinked);
}

class LoopTest : public LinkerTest {
 protected:
  void PlayUntilTheWork(double timeout_ms = 0) {
    BeginInLoop();
    Send(kMain, kB);
    Loop(timeout_ms);
    Receive(kMain, kB);
  }
  Witness AnswerAfter(double ms) {
    Pass(ms);
    Send(kMain, kClient);
    return WitnessOf(kB);
  }
};

TEST_F(LoopTest, IsReleasedAfterLongWorkIfItWasAlone) {
  PlayUntilTheWork(100);
  EXPECT_EQ(AnswerAfter(20), kReleased);
}

TEST_F(LoopTest, IsNotIfATimerWasNear) {
  PlayUntilTheWork(27);
  EXPECT_EQ(AnswerAfter(20), kLinked);
}

TEST_F(LoopTest, IsNotIfATimerFdWasDue) {
  Add(kMain, kTimerIsSet, {.instant = now_ + 12'000'000, .object = 77});
  PlayUntilTheWork();
  EXPECT_EQ(AnswerAfter(20), kLinked);
}

TEST_F(LoopTest, IsNotIfAPipeBroughtSomething) {
  PlayUntilTheWork();
  Add(kMain, kPipeIsRead, {.object = 77});
  EXPECT_EQ(AnswerAfter(0), kLinked);
}

TEST_F(LoopTest, BesideABusyThreadIsReleasedAtOnce) {
  KeepBusy();
  PlayUntilTheWork();
  EXPECT_EQ(AnswerAfter(1), kReleased);
}

TEST_F(LoopTest, BesideABusyThreadIsNotReleasedAfterLongWork) {
  KeepBusy();
  PlayUntilTheWork();
  EXPECT_EQ(AnswerAfter(2), kLinked);
}

TEST_F(LoopTest, GoesOnThroughATimerFdThatTheReplySet) {
  PlayUntilTheWork();
  Add(kMain, kTimerIsSet, {.instant = now_ + 12'000'000, .object = 77});
  Loop();
  Pass(12);
  Wake(kMain);
  Add(kMain, kPipeIsRead, {.object = 77});
  EXPECT_EQ(AnswerAfter(0), kReleased);
}

TEST_F(LoopTest, AWeakLaterStepWeakensTheEarlierCall) {
  PlayUntilTheWork();
  Send(kMain, kC);
  KeepBusy();
  Pass(3);
  Read(kMain, kC);
  EXPECT_EQ(AnswerAfter(0), kLinked);
}

TEST_F(LoopTest, AStrongLaterStepDoesNotMendAWeakOne) {
  PlayUntilTheWork(5);
  Send(kMain, kC);
  Loop();
  Receive(kMain, kC);
  EXPECT_EQ(AnswerAfter(0), kLinked);
  EXPECT_EQ(WitnessOf(kC), kReleased);
}

TEST_F(LoopTest, HasPatienceUntilItsTimeoutOnlyIfItHasSleptSinceTheCall) {
  PlayUntilTheWork(100);
  Send(kMain, kC);
  Read(kMain, kC);
  EXPECT_EQ(PatienceMs(kB), 97);
  EXPECT_EQ(PatienceMs(kC), 0);
  Loop(500);
  Receive(kMain, kOtherClient);
  Send(kMain, kB);
  Read(kMain, kB);
  EXPECT_EQ(PatienceMs(kB), 100) << "as the last call on its socket had";
}

TEST_F(LoopTest, ALaterCallMayAbsorbADelayThatATimeoutEnds) {
  PlayUntilTheWork(100);
  Send(kMain, kC);
  Loop();
  Pass(150);
  Receive(kMain, kC);
  EXPECT_EQ(AnswerAfter(0), kLinked);
}

TEST_F(LoopTest, ALaterReplyThatComesAtOnceIsNothingNew) {
  PlayUntilTheWork();
  Send(kMain, kC);
  Read(kMain, kC);
  EXPECT_EQ(AnswerAfter(20), kReleased);
  EXPECT_EQ(WitnessOf(kC), kLinked);
}

TEST_F(LinkerTest, ACallerThatHasBlockedOnASocketWouldDoSoAgain) {
  KeepBusy();
  BeginInPool();
  Block(kMain, kB);
  Send(kMain, kClient);
  BeginInPool();
  for (const uint64_t callee : {kB, kC}) {
    Send(kMain, callee);
    Read(kMain, callee);
  }
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kReleased);
  EXPECT_EQ(WitnessOf(kC), kLinked);
}

TEST_F(LinkerTest, GosMonitorLeavesAProcessAlone) {
  goroutine_ = 0xc000;
  const auto nap = [&] {
    Wake(kWorker);
    Sleep(kWorker, kSleepsForTime, kPool, 1);
  };
  nap();
  BeginInLoop();
  nap();
  nap();
  goroutine_ = 0xd000;
  Send(kMain, kB);
  Loop();
  Receive(kMain, kB);
  nap();
  Pass(20);
  goroutine_ = 0xc000;
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kReleased);
}

TEST_F(LoopTest, LostEventsLeaveNoWitness) {
  PlayUntilTheWork();
  ++gaps_;
  EXPECT_EQ(AnswerAfter(0), kUnknown);
  EXPECT_EQ(Rows().at(kB).answered, CallTrace::kNever);
  EXPECT_EQ(linker_.gaps(), 1);
}

TEST_F(LinkerTest, TheSlowerOfTwoParallelCallsReleases) {
  BeginInLoop();
  Send(kMain, kB);
  Send(kMain, kC);
  Loop();
  Receive(kMain, kC);
  Loop();
  Receive(kMain, kB);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kReleased);
  EXPECT_EQ(WitnessOf(kC), kUnknown);
}

TEST_F(LinkerTest, AReplyIsIgnoredOnlyIfTheWholeAnswerCameFirst) {
  BeginInLoop();
  Send(kMain, kB);
  Send(kMain, kC);
  Send(kMain, kClient);
  Loop();
  Receive(kMain, kB);
  Send(kMain, kClient);
  Loop();
  Receive(kMain, kC);
  Use(kMain, kSocketSends, kClient, 24);  // a TLS alert
  EXPECT_EQ(WitnessOf(kB), kUnknown);
  EXPECT_EQ(WitnessOf(kC), kIgnored);
}

TEST_F(LinkerTest, AnAnswerMayGoOnAfterItsConnectionsNextRequest) {
  BeginInLoop();
  Send(kMain, kClient);
  Send(kMain, kB);
  BeginInLoop();
  Send(kMain, kClient);
  Send(kMain, kC);
  Loop();
  Receive(kMain, kB);
  Send(kMain, kClient);
  Loop();
  Receive(kMain, kC);
  EXPECT_EQ(WitnessOf(kB), kUnknown);
  EXPECT_EQ(WitnessOf(kC), kIgnored);
}

TEST_F(LinkerTest, TheCloseOfAConnectionMayBeTheLastPieceOfAnAnswer) {
  BeginInLoop();
  Send(kMain, kB);
  Send(kMain, kC);
  Send(kMain, kClient);
  Loop();
  Receive(kMain, kB);
  Use(kMain, kSocketCloses, kClient);
  Loop();
  Receive(kMain, kC);
  EXPECT_EQ(WitnessOf(kB), kUnknown);
  EXPECT_EQ(WitnessOf(kC), kIgnored);
}

TEST_F(LinkerTest, AReplyReleasesNothingWhileARivalIsOutThatIsThenCancelled) {
  for (const bool is_rival : {true, false}) {
    BeginInPool();
    Send(kMain, kC);
    if (!is_rival) Use(kMain, kSocketCloses, kC);  // it was a goodbye
    Block(kMain, kB);
    if (is_rival) Use(kMain, kSocketCloses, kC);
    Pass(20);
    Send(kMain, kClient);
    EXPECT_EQ(WitnessOf(kB), is_rival ? kLinked : kReleased);
  }
}

class TurnTest : public LinkerTest {
 protected:
  // Unlike Send(), it names each message by its place in the stream. The socket takes `taken` of its bytes.
  void Say(uint32_t taken = 100) {
    Add(kMain, kSocketSends, {.object = kClient, .name = sent_, .bytes = 100, .how = kTcpServer});
    sent_ += taken;
  }
  void Await(uint64_t socket) {
    Loop();
    Receive(kMain, socket);
  }
  // Calls B and C at once, and sends a message on B's reply.
  void SendHint() {
    BeginInLoop();
    Send(kMain, kB);
    Send(kMain, kC);
    Await(kB);
    Say();
  }

  uint32_t sent_ = 1000;
};

TEST_F(TurnTest, AHintIsBypassedByTheMessageAfterIt) {
  SendHint();
  Await(kC);
  Say();
  EXPECT_TRUE(Rows().at(kB).bypassed);
  EXPECT_EQ(Rows().at(kC).after_hint, kReleased);
}

TEST_F(TurnTest, EvenIfThatHasTheLengthOfAnAlert) {
  SendHint();
  Await(kC);
  Add(kMain, kSocketSends, {.object = kClient, .name = sent_, .bytes = 24, .how = kTcpServer});
  EXPECT_TRUE(Rows().at(kB).bypassed);
  EXPECT_EQ(Rows().at(kB).after_hint, kUnknown);
  EXPECT_NE(WitnessOf(kC), kIgnored);
}

TEST_F(TurnTest, TwoSendsOfOneLengthAreTracedUnlessAllMessagesHaveIt) {
  for (const uint32_t asked : {100, 36}) {
    Loop();
    Pass(3);
    Wake(kMain);
    Use(kMain, kSocketReads, kClient, asked);
    for (const uint64_t callee : {kB, kC}) Send(kMain, callee);
    for (const uint64_t callee : {kB, kC}) {
      Await(callee);
      Say();
    }
    EXPECT_TRUE(Rows().at(kB).bypassed);
    EXPECT_EQ(Rows().at(kB).after_hint, asked == 100 ? kUnknown : kReleased);
  }
}

TEST_F(TurnTest, AHintIsBypassedThoughTheClientSpeaksAfterIt) {
  SendHint();
  Await(kClient);
  Await(kC);
  Say();
  EXPECT_TRUE(Rows().at(kB).bypassed);
  EXPECT_EQ(Rows().at(kC).after_hint, kIgnored);
}

TEST_F(TurnTest, OrIfThatOnlyComesAfterLongWorkInABusyLoop) {
  KeepBusy();
  SendHint();
  Pass(10);
  Say();
  EXPECT_TRUE(Rows().at(kB).bypassed);
}

TEST_F(TurnTest, OnceAMessageHasComeLateATurnMustBeSeenToEnd) {
  SendHint();
  EXPECT_FALSE(Rows().at(kB).bypassed);
  Await(kC);
  Say();
  SendHint();
  EXPECT_TRUE(Rows().at(kB).bypassed);
  SendHint();
  Await(kClient);
  EXPECT_FALSE(Rows().at(kB).bypassed);
}

TEST_F(TurnTest, ABodyThatFollowsFromTheSameReplyBypassesNothing) {
  BeginInLoop();
  Send(kMain, kB);
  Await(kB);
  Say();
  Say();
  Await(kB);  // a proxy passes on each piece
  Say();
  EXPECT_FALSE(Rows().at(kB).bypassed);
}

TEST_F(TurnTest, NorDoesOneThatABlockedHandlerSendsMuchLater) {
  KeepBusy();
  BeginInPool();
  Block(kMain, kB);
  Say();
  Sleep(kMain, kSleepsOnFutex, kDeep, 5);  // for the interpreter's lock
  Pass(4);
  Wake(kMain, 999);
  Say();
  EXPECT_FALSE(Rows().at(kB).bypassed);
}

TEST_F(TurnTest, NorDoesOneThatFollowsFromALaterCall) {
  BeginInLoop();
  Send(kMain, kB);
  Await(kB);
  Say();
  Send(kMain, kC);
  Await(kC);
  Say();
  EXPECT_FALSE(Rows().at(kB).bypassed);
  EXPECT_EQ(Rows().at(kC).after_hint, kUnknown) << "that message may be a push after the answer";
}

TEST_F(TurnTest, NorDoesTheRestOfAnAnswerThatFilledItsSocket) {
  BeginInLoop();
  Send(kMain, kB);
  Await(kB);
  Say(40);
  Loop();
  Pass(10);
  Wake(kMain);
  Say();
  EXPECT_FALSE(Rows().at(kB).bypassed);
}

TEST_F(TurnTest, ButWhatFollowsFromAnotherReplyBypassesEvenSuchAPart) {
  BeginInLoop();
  for (const uint64_t callee : {kB, kC}) Send(kMain, callee);
  Await(kB);
  Say(40);
  Await(kC);
  Say();
  EXPECT_TRUE(Rows().at(kB).bypassed);
}

TEST_F(TurnTest, AnAcknowledgementThatLayUnreadIsNoRequest) {
  Sleep(kMain, kSleepsForTime, kPool, 20);
  const Nanos arrived = now_;
  Pass(20);
  Wake(kMain);
  Add(kMain, kSocketReads, {.instant = arrived, .object = kClient, .bytes = 9, .how = kTcpServer});
  Block(kMain, kB);
  Say();
  EXPECT_TRUE(Rows().at(kB).unasked);
}

TEST_F(TurnTest, NorIsOneThatWasAwaitedOnlyUntilTheNextPushWasDue) {
  for (const double timeout_ms : {20, 60'000}) {
    Sleep(kMain, kSleepsOnFiles, kPool, timeout_ms);
    Receive(kMain, kClient);
    Sleep(kMain, kSleepsForTime, kDeep, 17);
    Pass(17);
    Wake(kMain);
    Block(kMain, kB);
    Say();
    EXPECT_EQ(Rows().at(kB).unasked, timeout_ms == 20);
  }
}

TEST_F(TurnTest, ARequestThatQueuedBehindAPollerWasAskedAllTheSame) {
  Idle(kMain);
  Sleep(kHelper, kSleepsInEpoll, kPool);
  Pass(3);
  Wake(kHelper);
  const Nanos arrived = now_ + 1'000'000;
  Pass(10);
  Wake(kMain, kHelper);
  Add(kMain, kSocketReads, {.instant = arrived, .object = kClient, .bytes = 9, .how = kTcpServer});
  Block(kMain, kB);
  Say();
  EXPECT_FALSE(Rows().at(kB).unasked);
}

TEST_F(TurnTest, TheLoserOfARaceEndsPatienceThoughItComesAfterTheAnswer) {
  SendHint();
  Await(kC);
  EXPECT_EQ(PatienceMs(kB), 3);
}

TEST_F(TurnTest, SoDoesOneThatIsStillConnecting) {
  BeginInLoop();
  Use(kMain, kSocketConnects, kC);
  Send(kMain, kB);
  Await(kB);
  Say();
  Pass(10);
  Send(kMain, kC);
  EXPECT_EQ(PatienceMs(kB), 10);
}

TEST_F(TurnTest, SoDoesOneOnTheSameConnection) {
  BeginInLoop();
  Send(kMain, kB);
  Send(kMain, kB);
  Await(kB);
  Say();
  Await(kB);
  EXPECT_EQ(PatienceMs(kB), 3);
}

TEST_F(TurnTest, ARivalMayBeCancelledByAMessage) {
  for (const auto& [thread, bytes] : {std::pair(kHelper, 13U), std::pair(kMain, 48U)}) {
    BeginInLoop();
    Send(kMain, kC);
    Send(kMain, kB);
    Await(kB);
    Use(thread, kSocketSends, kC, bytes);
    Say();
    EXPECT_EQ(WitnessOf(kB), kLinked);
    Use(kMain, kSocketCloses, kC);
  }
}

TEST_F(TurnTest, AShortMessageThatEndsAnExchangeIsNoRival) {
  BeginInPool();
  Block(kMain, kC);
  Use(kMain, kSocketSends, kC, 9);  // as when MySQL's client closes a statement
  Block(kMain, kB);
  Block(kMain, kC);
  Say();
  EXPECT_EQ(WitnessOf(kB), kReleased);
}

TEST_F(TurnTest, TheFirstOfTwoRepliesToTwoSendsIsMingled) {
  for (const int sends : {1, 2}) {
    BeginInLoop();
    for (int i = 0; i < sends; ++i) Send(kMain, kB);
    Await(kB);
    Await(kB);
    Say();
    const std::vector<TimedTrace> rows = linker_.Take(INT64_MAX);
    ASSERT_EQ(rows.size(), 2);
    EXPECT_EQ(rows[0].row.mingled, sends == 2);
    EXPECT_FALSE(rows[1].row.mingled);
  }
}

TEST_F(TurnTest, AReplyToEitherOfTwoCallsLinksOnlyWhatCausedBoth) {
  BeginInLoop();
  Send(kMain, kB);
  Send(kMain, kC);
  Await(kC);
  Send(kMain, kB);
  Await(kB);
  Say();
  EXPECT_EQ(WitnessOf(kC), kUnknown);
}

TEST_F(TurnTest, AReplyThatAnOpenRequestMayAwaitIsNotIgnored) {
  BeginInLoop();
  Send(kMain, kB);
  Await(kOtherClient);
  Send(kMain, kB);
  Send(kMain, kOtherClient);
  Await(kB);
  Await(kB);
  EXPECT_EQ(WitnessOf(kB), kUnknown);
}

TEST_F(TurnTest, ASleepBeforeTheAnswerIsNoUnbrokenWork) {
  BeginInPool();
  Block(kMain, kB);
  Sleep(kMain, kSleepsForTime, kDeep, 10);
  Pass(10);
  Wake(kMain);
  Say();
  EXPECT_FALSE(Rows().at(kB).worked_through);
}

TEST_F(LinkerTest, ACallAfterAHandshakeBelongsToWhatDialled) {
  BeginInLoop();
  Send(kMain, kB);
  Use(kMain, kSocketConnects, kC);
  Loop();
  Receive(kMain, kB);
  Send(kMain, kC);
  Loop();
  Receive(kMain, kC);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kUnknown);
  EXPECT_EQ(WitnessOf(kC), kReleased);
}

TEST_F(LinkerTest, OverlappingRequestsGetTheirOwnAnswers) {
  BeginInLoop();
  Send(kMain, kB);
  Loop();
  Receive(kMain, kClient);
  Send(kMain, kC);
  for (const uint64_t callee : {kC, kB}) {
    Loop();
    Receive(kMain, callee);
    Send(kMain, kClient);
  }
  EXPECT_EQ(WitnessOf(kB), kReleased);
  EXPECT_EQ(WitnessOf(kC), kReleased);
}

TEST_F(LinkerTest, OnlyAConnectionsSecondTurnMayBeginWithTickets) {
  BeginInLoop();
  Add(kMain, kSocketSends, {.object = kClient, .name = UINT32_MAX - 900, .how = kTcpServer});
  for (const uint64_t callee : {kB, kC}) {
    Receive(kMain, kClient);
    Send(kMain, kClient);
    Block(kMain, callee);
    Send(kMain, kClient);
  }
  EXPECT_EQ(WitnessOf(kB), kReleased);
  EXPECT_EQ(WitnessOf(kC), kUnknown);
}

TEST_F(LinkerTest, NoTicketsFollowAShortGreeting) {
  BeginInLoop();
  Send(kMain, kClient);
  Receive(kMain, kClient);
  Send(kMain, kClient);
  Block(kMain, kB);
  Send(kMain, kClient);
  EXPECT_EQ(WitnessOf(kB), kUnknown);
}

TEST_F(LinkerTest, PingsAreNoAnswers) {
  for (int request = 0; request < 4; ++request) {
    BeginInLoop();
    Send(kMain, kB);
    Use(kMain, kSocketSends, kClient, 30);
    Use(kMain, kSocketReads, kClient, 17);
    Loop();
    Receive(kMain, kB);
    Send(kMain, kClient);
  }
  EXPECT_EQ(WitnessOf(kB), kReleased);
}

TEST_F(LinkerTest, AGoroutineKeepsItsRequestOnAnyThread) {
  KeepBusy();
  goroutine_ = 0xc000;
  BeginInLoop();
  Send(kMain, kB);
  Use(kMain, kSocketIsEmpty, kB);
  Loop();
  Idle(kHelper);
  Pass(3);
  Wake(kHelper, 999);
  Read(kHelper, kB);
  Pass(10);
  Wake(kWorker, kHelper);
  Idle(kHelper);
  Pass(10);
  Send(kWorker, kClient);
  EXPECT_EQ(WitnessOf(kB), kReleased);
}

TEST_F(LinkerTest, BothEndsOfAUnixSocketUseOneName) {
  constexpr uint32_t kOwnEnd = 30;
  linker_.Begin(1, 8);
  BeginInLoop();
  Add(kMain, kSocketSends, {.object = kOwnEnd, .how = kUnixClient});
  Loop();
  place_ = 1;
  Add(kWorker, kSocketReads, {.object = 31, .client = kOwnEnd, .bytes = 9, .how = kUnixServer});
  Block(kWorker, kB);
  Add(kWorker, kSocketSends, {.object = 31, .client = kOwnEnd, .how = kUnixServer});
  place_ = 0;
  Wake(kMain);
  Add(kMain, kSocketReads, {.object = kOwnEnd, .bytes = 9, .how = kUnixClient});
  Send(kMain, kClient);
  EXPECT_EQ(Rows().at(kB).request, Carrier::kUnix);
  const CallTrace& call = Rows().at(Rows().at(kB).answer);
  EXPECT_EQ(call.call, Carrier::kUnix);
  EXPECT_EQ(call.unix_server, 8);
  EXPECT_EQ(call.witness, kReleased);
}

class ConsumerTest : public LinkerTest {
 protected:
  static constexpr uint64_t kQueue = 20;

  // Each message needs a call of 20 ms. Only the last one's rows are kept.
  void Consume(double idle_ms) {
    for (int message = 0; message < 6; ++message) {
      rows_.clear();
      linker_.Take(INT64_MAX);
      Send(kMain, kB);
      Sleep(kMain, kSleepsOnOneFile, kDeep);
      Pass(20);
      Receive(kMain, kB);
      Send(kMain, kQueue);
      Sleep(kMain, kSleepsOnOneFile, kPool);
      Pass(idle_ms);
      Receive(kMain, kQueue);
    }
  }
};

TEST_F(ConsumerTest, KnownIssueOneThatIsBehindTakesItsCalleeForItsQueue) {
  Consume(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(Rows().contains(kQueue)), "kQueue");
}

TEST_F(ConsumerTest, ALoopConsumesFromTheServerThatItWaitsForLonger) {
  Consume(50);
  ASSERT_EQ(Rows().size(), 1);
  EXPECT_EQ(Rows().at(kB).request, Carrier::kDelivery);
  EXPECT_EQ(Rows().at(kB).answer, kQueue);
  EXPECT_EQ(WitnessOf(kB), kReleased);
}

TEST_F(LinkerTest, ALoopThatATimerPacesIsNoConsumer) {
  for (int turn = 0; turn < 6; ++turn) {
    Block(kMain, kB);
    Block(kMain, kC);
    Sleep(kMain, kSleepsForTime, kPool, 100);
    Pass(100);
    Wake(kMain);
  }
  EXPECT_TRUE(Rows().empty());
}

TEST_F(LinkerTest, TooManyObjectsMakeAProcessStartAfresh) {
  for (uint32_t thread = 1; thread < 2 * Linker::kMostObjects; ++thread) Idle(thread);
  EXPECT_EQ(linker_.gaps(), 1);
}

// The sanitizers run this too.
TEST_F(LinkerTest, RowsAreInOrderWhateverTheEvents) {
  std::mt19937 random(1);
  const auto below = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
  for (int i = 0; i < 300'000; ++i) {
    Pass(below(8) == 0 ? below(9) : 0);
    gaps_ += below(2000) == 0 ? 1 : 0;
    const auto kind = static_cast<ThreadEventKind>(below(kOtherInput + 1));
    const uint32_t object = below(10);
    const bool of_socket = kind >= kSocketConnects && kind <= kSocketCloses;
    Add(1 + below(4), kind,
        {.instant = of_socket ? now_ - below(1'000'000) : now_ + below(20'000'000),
         .object = object,
         .stack = gaps_ % 2 == 0 && of_socket ? 0 : below(4) * kDeep,
         .name = below(5),
         .bytes = below(50),
         .how = static_cast<uint8_t>(of_socket ? object % (kUdpSocket + 1) : below(kSleepsOtherwise + 1))});
  }
  const std::vector<TimedTrace> traces = linker_.Take(INT64_MAX);
  EXPECT_GT(traces.size(), 100);
  for (const auto& [base, row] : traces) {
    ASSERT_LE(row.called, 0);
    ASSERT_GE(row.resumed, 0);
    ASSERT_TRUE(row.witness < kLinked ||
                (row.closed && row.answered >= 0 && row.answered != CallTrace::kNever));
  }
}

}  // namespace
}  // namespace ripplemap::threads
