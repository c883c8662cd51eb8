#include "questions/monitor/cause.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <random>
#include <set>

#include "engine/health/exchanges.h"
#include "questions/query/saved_maps.h"
#include "questions/query/test_maps.h"

namespace ripplemap::monitor {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
constexpr auto kRefused = pb::Change::REFUSED;
constexpr auto kUnanswered = pb::Change::UNANSWERED;
constexpr auto kStopped = pb::Change::STOPPED;

// web calls api, which calls db and mail. A worker reads a queue and calls mail, and batch calls db.
pb::Map Estate() {
  pb::Map map;
  for (const char* name : {"web", "api", "db", "mail", "worker", "queue", "batch"}) {
    pb::Catalog::Service& service = *map.mutable_catalog()->add_services();
    service.set_name(name);
    service.set_port(map.catalog().services_size());
    service.add_hosts("host");
  }
  pb::Catalog::Host& host = *map.mutable_catalog()->add_hosts();
  host.set_name("host");
  host.set_site("main");
  host.add_addresses("192.0.2.1");
  query::AddWait(map, "web", "api", 1);
  query::AddWait(map, "api", "db", 1);
  query::AddWait(map, "batch", "db", 1);
  query::AddEdge(map, "api", "mail");
  query::AddEdge(map, "worker", "queue").set_lead(pb::SERVER_LEADS);
  pb::Trace& trace = *map.add_traces();
  trace.set_from("api");
  trace.set_to("mail");
  trace.set_ignored(true);
  return map;
}

class CauseTest : public testing::Test, query::SavedMaps {
 protected:
  CauseTest() : SavedMaps({Estate()}, {}) {}

  // It usually has ten calls a second, of a millisecond each.
  pb::Change& Edge(const std::string& from, const std::string& to, pb::Change::Kind kind = pb::Change::NONE) {
    pb::HealthCounts::Edge& edge = *counts_.add_edges();
    edge.set_caller(from.empty() ? kOutsideClients : graph_.Require(from));
    edge.set_callee(graph_.Require(to));
    pb::Change& change = *edge.mutable_change();
    change.mutable_usual()->set_requests(100);
    change.mutable_usual()->add_answered(100);
    change.mutable_usual()->set_waited_s(0.1);
    *change.mutable_now() = kind == kStopped ? pb::Exchanges() : change.usual();
    change.set_kind(kind);
    change.set_share(1);
    change.set_windows(2);
    return change;
  }
  pb::Change& Slow(const std::string& from, const std::string& to, float ms) {
    pb::Change& change = Edge(from, to, pb::Change::SLOW);
    change.mutable_now()->set_waited_s(ms / 10);
    return change;
  }

  void ForgetEdges() { counts_.Clear(); }

  pb::Causes Ask(const std::string& service = "") { return FindCauses(*this, graph_, service, 10); }
  std::vector<std::string> Named(const std::string& service = "") {
    const pb::Causes answer = Ask(service);
    std::vector<std::string> names;
    for (const pb::Causes::Cause& cause : answer.causes()) names.push_back(cause.service());
    return names;
  }

 private:
  pb::HealthCounts GetHealth(const pb::HealthRequest& request) override {
    pb::HealthCounts chosen;
    chosen.set_judged_edges(counts_.edges_size());
    chosen.set_unheard_edges(
        std::ranges::count_if(counts_.edges(), [](const auto& edge) { return !edge.change().has_now(); }));
    for (const pb::HealthCounts::Edge& edge : counts_.edges()) {
      const auto is_end = [&](ServiceId id) { return id == edge.caller() || id == edge.callee(); };
      if (request.changed() ? edge.change().kind() != pb::Change::NONE
                            : std::ranges::any_of(request.around(), is_end))
        *chosen.add_edges() = edge;
    }
    return chosen;
  }

  query::Graph graph_ = query::GraphOf(Estate());
  pb::HealthCounts counts_;
};

TEST_F(CauseTest, WithNoPastItDoesNotSayThatAllIsWell) {
  EXPECT_THAT(Ask().summary(), ElementsAre(HasSubstr("No cause can be named")));
  Edge("web", "api");
  EXPECT_THAT(Ask().summary(), ElementsAre(HasSubstr("No call is failing")));
}

TEST_F(CauseTest, NamesTheBottomOfAHangWithItsEvidence) {
  Edge("", "web", kUnanswered);
  Edge("web", "api", kUnanswered);
  pb::Exchanges& now = *Edge("api", "db", kUnanswered).mutable_now();
  now.add_waiting(8);
  now.set_oldest_s(25);
  Edge("api", "mail", kStopped);
  Edge("batch", "db");
  const pb::Causes answer = Ask();
  ASSERT_THAT(Named(), ElementsAre("db"));
  EXPECT_THAT(answer.causes(0).path(), ElementsAre("web", "api", "db"));
  EXPECT_EQ(answer.causes(0).evidence(0).text(), "8 waiting, for up to 25 s");
  EXPECT_EQ(answer.causes(0).evidence(0).basis(), "proved");
  EXPECT_THAT(answer.summary(), testing::Contains(HasSubstr("It answers batch as usual")));
}

TEST_F(CauseTest, ACalleeThatIsALittleSlowerDoesNotAccountForALongDelay) {
  Slow("web", "api", 100);
  pb::Change& below = Slow("api", "db", 8);
  below.set_slight(true);
  below.set_windows(0);
  EXPECT_THAT(Named(), ElementsAre("api"));
  below.mutable_now()->set_waited_s(8);
  EXPECT_THAT(Named(), ElementsAre("db"));
}

TEST_F(CauseTest, ACalleeThatTiesUpWorkersAccountsForAQueue) {
  Slow("web", "api", 5000);
  Slow("api", "db", 100);
  EXPECT_THAT(Named(), ElementsAre("db"));
}

TEST_F(CauseTest, RequestsThatShareAConnectionAllWait) {
  Slow("web", "api", 100);
  pb::Exchanges& now = *Slow("api", "db", 40).mutable_now();
  now.set_answered(0, 50);
  now.set_waited_s(2);
  EXPECT_THAT(Named(), ElementsAre("db"));
}

TEST_F(CauseTest, ACallThatNoAnswerWaitsForAccountsOnlyByTheWorkersThatItHolds) {
  Slow("web", "api", 100);
  pb::Change& below = Edge("api", "mail", kRefused);
  EXPECT_THAT(Named(), ElementsAre("mail", "api"));
  EXPECT_THAT(Named("web"), testing::Contains("api"));
  below.set_overdue(3);
  EXPECT_THAT(Named(), ElementsAre("mail"));
}

TEST_F(CauseTest, AFailureWithNoCallSinceCountsUntilTheServerAnswersAnother) {
  Edge("api", "db", kRefused).mutable_now()->Clear();
  EXPECT_THAT(Named(), ElementsAre("db"));
  Edge("batch", "db").mutable_now()->set_replies(100);
  EXPECT_THAT(Named(), IsEmpty());
}

TEST_F(CauseTest, OneWindowNamesNobody) {
  Edge("api", "db", kRefused).set_windows(1);
  EXPECT_THAT(Named(), IsEmpty());
}

TEST_F(CauseTest, FollowsTheMapsWaitsThroughCallsThatShowNoChange) {
  Edge("", "web", kUnanswered).set_since_us(kHour);
  pb::Change& below = Edge("api", "db", kUnanswered);
  EXPECT_THAT(Named(), testing::Contains("web")) << "that fault is an hour older";
  below.set_since_us(kHour);
  EXPECT_THAT(Named(), ElementsAre("db"));
}

TEST_F(CauseTest, AServiceHearsOnlyOfWhatItMayWaitFor) {
  Edge("api", "db", kRefused);
  Edge("worker", "queue", kRefused);
  EXPECT_THAT(Named("web"), ElementsAre("db"));
  EXPECT_THAT(Ask("web").causes(0).path(), ElementsAre("web", "api", "db"));
  EXPECT_THAT(Named("batch"), IsEmpty());
  EXPECT_THROW(Ask("nothing"), Error);
}

TEST_F(CauseTest, ARingHasOneCause) {
  Edge("web", "api", kUnanswered);
  Edge("api", "db", kUnanswered);
  Edge("db", "api", kUnanswered);
  EXPECT_THAT(Named(), ElementsAre(testing::AnyOf("api", "db")));
}

TEST_F(CauseTest, AWorkerThatStopsIsNamedUnlessItsQueueHasRunDry) {
  Edge("worker", "queue", kUnanswered);
  Edge("worker", "mail", kStopped);
  pb::Change& sent = Edge("api", "queue");
  Edge("web", "api");
  Edge("api", "db");
  EXPECT_THAT(Named(), IsEmpty()) << "it still writes to the queue";
  Edge("batch", "db", kStopped);
  EXPECT_THAT(Named(), ElementsAre("batch"));
  sent.set_kind(kStopped);
  Edge("batch", "queue", kStopped);
  EXPECT_THAT(Named(), IsEmpty());
}

TEST_F(CauseTest, AStoppedWorkerAndItsSilentQueueAreBothNamed) {
  pb::Change& fetched = Edge("worker", "queue", kStopped);
  fetched.mutable_usual()->set_replies(100);
  Edge("api", "queue");
  EXPECT_THAT(Named(), ElementsAre("worker", "queue"));
  EXPECT_THAT(Ask().summary(), ElementsAre(HasSubstr("can't tell whether the cause is worker or queue"),
                                           HasSubstr("no work from queue")));
  EXPECT_THAT(Ask("queue").summary(0), HasSubstr("worker"));
  fetched.mutable_now()->add_waiting(1);
  EXPECT_THAT(Named(), ElementsAre("queue", "worker")) << "the worker had the last word";
}

TEST_F(CauseTest, AQueueThatShowsLifeIsNotNamedWithItsStoppedWorker) {
  pb::Change& fetched = Edge("worker", "queue", kStopped);
  fetched.mutable_usual()->set_replies(100);
  pb::Change& sent = Edge("api", "queue");
  sent.mutable_now()->set_replies(100);
  EXPECT_THAT(Named(), ElementsAre("worker"));
  sent.mutable_now()->set_replies(0);
  fetched.mutable_now()->set_replies(100);
  EXPECT_THAT(Named(), ElementsAre("worker"));
}

TEST_F(CauseTest, AQueueComesFirstIfSeveralOfItsWorkersStop) {
  Edge("worker", "queue", kStopped).mutable_usual()->set_replies(100);
  Edge("batch", "queue", kStopped).mutable_usual()->set_replies(1000);
  EXPECT_THAT(Named(), ElementsAre("queue", "worker", "batch"));
}

TEST_F(CauseTest, APublisherThatMissesAPingIsNoStoppedWorker) {
  Edge("batch", "queue", kStopped).mutable_usual()->set_replies(1000);
  Edge("worker", "queue").mutable_usual()->set_replies(0.1);
  EXPECT_THAT(Named(), ElementsAre("batch", "queue"));
}

TEST_F(CauseTest, ACallThatLooksLikeAConsumersCountsIfItsRequestsPileUp) {
  pb::Exchanges& now = *Edge("worker", "queue", kUnanswered).mutable_now();
  now.add_waiting(8);
  EXPECT_THAT(Named(), IsEmpty()) << "its eight threads may have run out of work";
  now.set_waiting(0, 500);
  EXPECT_THAT(Named(), ElementsAre("queue"));
}

TEST_F(CauseTest, ATroubledServiceIsNamedWithTheServerThatItMayOnlyAwaitWorkFrom) {
  Slow("", "worker", 100);
  Slow("worker", "queue", 100);
  EXPECT_THAT(Named(), ElementsAre("worker", "queue"));
  EXPECT_THAT(Ask().summary(0), HasSubstr("can't tell"));
}

// A full pool sends nothing, so a shard that starts during a hang never hears of its edge.
TEST_F(CauseTest, ABusyEdgeThatHasGoneUnheardMayBeStuck) {
  pb::Change& users = Edge("web", "api");
  Edge("api", "db").clear_now();
  EXPECT_THAT(Ask().summary(), ElementsAre(HasSubstr("may be stuck")));
  users.set_kind(kUnanswered);
  EXPECT_THAT(Named(), ElementsAre("api", "db"));
  Edge("batch", "db").mutable_now()->set_replies(100);
  EXPECT_THAT(Named(), ElementsAre("api"));
}

TEST_F(CauseTest, ASlowFrontIsNamedWithAllThatItCallsOverUnixSockets) {
  Slow("", "web", 100);
  Edge("web", "api").set_unix_socket(true);
  pb::Change& deepest = Edge("api", "db");
  Edge("api", "mail").set_unix_socket(true);
  EXPECT_THAT(Named(), ElementsAre("web", "api"));
  EXPECT_THAT(Named("api"), testing::Contains("api"));
  EXPECT_THAT(Ask().summary(0), HasSubstr("can't tell whether the cause is web or api"));
  deepest.set_unix_socket(true);
  EXPECT_THAT(Named(), ElementsAre("web", "api", "db"));
  EXPECT_THAT(Ask().causes(2).path(), ElementsAre("web", "api", "db"));
}

TEST_F(CauseTest, ARivalInARingIsNotAmongItsOwnAffected) {
  Slow("", "web", 600);
  Edge("web", "api").set_unix_socket(true);
  Slow("api", "web", 600);
  const pb::Causes answer = Ask();
  ASSERT_THAT(Named(), ElementsAre("web", "api"));
  EXPECT_THAT(answer.causes(1).affected(), ElementsAre("web"));
  EXPECT_THAT(answer.causes(1).path(), ElementsAre("web", "api"));
}

TEST_F(CauseTest, OnAnyGraphEachPathEndsAtItsCauseAndPassesNoServiceTwice) {
  const std::array names = {"web", "api", "db", "mail", "worker", "queue", "batch"};
  const std::array kinds = {pb::Change::NONE, pb::Change::SLOW, kRefused, kUnanswered, kStopped};
  std::mt19937 random(1);
  int paths = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    ForgetEdges();
    const uint32_t sparseness = 2 + random() % 6;
    for (const char* from : names) {
      for (const char* to : names) {
        if (random() % sparseness != 0) continue;
        const pb::Change::Kind kind = kinds[random() % kinds.size()];
        pb::Change& change = kind == pb::Change::SLOW ? Slow(from, to, static_cast<float>(random() % 900))
                                                      : Edge(from, to, kind);
        change.set_unix_socket(random() % 3 == 0);
        if (kind == pb::Change::NONE && random() % 3 == 0) change.clear_now();
      }
    }
    const pb::Causes answer = Ask(trial % 2 == 0 ? "" : names[random() % names.size()]);
    for (const pb::Causes::Cause& cause : answer.causes()) {
      ASSERT_THAT(cause.affected(), testing::Not(testing::Contains(cause.service())));
      if (cause.path().empty()) continue;
      ++paths;
      ASSERT_EQ(*cause.path().rbegin(), cause.service());
      ASSERT_EQ(std::set(cause.path().begin(), cause.path().end()).size(), cause.path_size());
    }
  }
  EXPECT_GT(paths, 1000);
}

TEST_F(CauseTest, OfServicesThatStopOnlyTheTopIsNamed) {
  Edge("", "web", kStopped);
  Edge("web", "api", kStopped);
  Edge("api", "db", kStopped);
  EXPECT_THAT(Named(), ElementsAre("web"));
}

TEST_F(CauseTest, ASilentServiceIsNamedIfWhatItCallsHasFallenIdle) {
  Edge("web", "api").clear_now();
  Edge("api", "db", kStopped);
  EXPECT_THAT(Named(), ElementsAre("web"));
  EXPECT_THAT(Ask().summary(0), HasSubstr("its host has been silent"));
}

TEST_F(CauseTest, ACrashLoopDoesNotBlameTheCalleeWhoseAnswersItMissed) {
  Edge("web", "api", kRefused);
  pb::Exchanges& now = *Edge("api", "db", kUnanswered).mutable_now();
  now.set_unanswered(20);
  now.set_replies(80);
  EXPECT_THAT(Named(), ElementsAre("api"));
  now.set_replies(0);
  EXPECT_THAT(Named(), ElementsAre("db"));
}

TEST_F(CauseTest, AUnixServerIsNamedIfItsBusyCallerGetsNothingThrough) {
  Edge("", "web");
  Edge("web", "api", kStopped).set_unix_socket(true);
  Edge("api", "db", kStopped);
  EXPECT_THAT(Named(), ElementsAre("api"));
}

}  // namespace
}  // namespace ripplemap::monitor
