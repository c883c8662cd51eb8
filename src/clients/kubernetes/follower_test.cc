#include "clients/kubernetes/follower.h"

#include <deque>

#include "clients/kubernetes/testing/mock_api.h"
#include "clients/kubernetes/testing/samples.h"
#include "plumbing/base/testing.h"

namespace ripplemap::kubernetes {
namespace {
using testing::ElementsAre;

constexpr Micros kStart = 1000 * kSecond;

class FollowerTest : public testing::Test {
 protected:
  struct Answer {
    std::string asked;  // how the request must end
    std::string body;
    Micros takes = 0;
    int status = 200;
  };

  FollowerTest() { Step({{"pods?limit=500&labelSelector=", ListOf({Named("a"), Named("b")}, "10")}}); }

  // Makes one step, in which the server must be asked for exactly these.
  void Step(std::deque<Answer> answers) {
    Exchange(std::move(answers));
    follower_.Step();
    EXPECT_TRUE(Exchange({}).empty());
  }

  std::deque<Answer> Exchange(std::deque<Answer> answers) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(answers_, std::move(answers));
  }

  void Serve(const httplib::Request& request, httplib::Response& response) {
    const std::scoped_lock lock(mutex_);
    ASSERT_FALSE(answers_.empty()) << request.target;
    EXPECT_THAT(request.target, testing::EndsWith(answers_.front().asked));
    clock_.Advance(answers_.front().takes);
    response.status = answers_.front().status;
    response.body = answers_.front().body;
    answers_.pop_front();
  }

  static std::string WatchFrom(const std::string& version) {
    return "?watch=true&allowWatchBookmarks=true&timeoutSeconds=3&resourceVersion=" + version;
  }

  const Answer quorum_{"/api/v1/namespaces/kube-system", "{}"};
  std::mutex mutex_;
  std::deque<Answer> answers_;
  ManualClock clock_{kStart};
  MockApi server_{std::bind_front(&FollowerTest::Serve, this)};
  ApiClient api_{server_.access()};
  std::set<std::string> present_;
  Micros vouched_ = 0;
  int lists_ = 0;
  Follower follower_{
      api_,
      "/api/v1/pods",
      {.put = [this](const Json& object) { present_.insert(object["metadata"]["uid"].String()); },
       .remove = [this](const std::string& uid) { present_.erase(uid); },
       .vouch = [this](Micros time) { vouched_ = time; },
       .lose_track = [this] { ++lists_; }},
      clock_};
};

TEST_F(FollowerTest, APageThatIsTooLongIsAskedForInSmallerOnes) {
  const std::string too_long(17 * kMebibyte, ' ');
  Exchange({{"limit=500&labelSelector=", too_long + ListOf({Named("c")}, "11")},
            {"limit=62&labelSelector=", ListOf({Named("d")}, "11")}});
  std::vector<std::string> uids;
  const auto take = [&](const Json& object) { uids.push_back(object["metadata"]["uid"].String()); };
  ListAll(api_, "/api/v1/pods", take);
  EXPECT_THAT(uids, ElementsAre("d"));

  Exchange({{"", too_long}, {"", too_long}, {"", too_long}, {"limit=1&labelSelector=", too_long}});
  EXPECT_THAT([&] { ListAll(api_, "/api/v1/pods", take); }, FailsWith("too long"));
}

TEST_F(FollowerTest, AQuietWatchVouchesForItsTime) {
  EXPECT_EQ(vouched_, kStart);
  Step({{WatchFrom("10"), "", Follower::kRound}, quorum_});
  EXPECT_EQ(vouched_, kStart + 2800 * kMillisecond);
  EXPECT_THAT(present_, ElementsAre("a", "b"));
  EXPECT_EQ(lists_, 1);
}

TEST_F(FollowerTest, AWatchThatIsBusyToItsEndVouchesOnlyWithABookmark) {
  Step({{WatchFrom("10"), EventOf("ADDED", Named("c"), "11") + EventOf("DELETED", Named("a"), "12"),
         Follower::kRound}});
  EXPECT_THAT(present_, ElementsAre("b", "c"));
  EXPECT_EQ(vouched_, kStart);
  Step({{WatchFrom("12"), EventOf("BOOKMARK", {}, "20"), Follower::kRound}, quorum_});
  EXPECT_EQ(vouched_, kStart + Follower::kRound);
  Step({{WatchFrom("20"), ""}});
  EXPECT_THAT(present_, ElementsAre("b", "c"));
}

TEST_F(FollowerTest, AFrozenProcessVouchesOnlyForTheWatchsOwnTime) {
  Step({{WatchFrom("10"), "", kHour}, quorum_});
  EXPECT_LT(vouched_, kStart + Follower::kRound);
}

TEST_F(FollowerTest, AServerThatIsCutOffFromEtcdVouchesForNothing) {
  EXPECT_THROW(Step({{WatchFrom("10"), "", Follower::kRound}, {quorum_.asked, "", 0, 500}}), Refusal);
  EXPECT_EQ(vouched_, kStart);
}

TEST_F(FollowerTest, ListsAgainAfterGoneInEitherForm) {
  Step({{WatchFrom("10"), EventOf("ERROR", {{"code", 410}}, "")}});
  EXPECT_THAT(present_, ElementsAre("a", "b"));
  Step({{"labelSelector=", ListOf({Named("b")}, "30", "x/y=")},
        {"&continue=x%2Fy%3D", ListOf({Named("c")}, "30")}});
  EXPECT_THAT(present_, ElementsAre("b", "c"));
  Step({{WatchFrom("30"), "", 0, 410}});
  Step({{"labelSelector=", ListOf({}, "40")}});
  EXPECT_THAT(present_, ElementsAre());
}

TEST_F(FollowerTest, AListWhoseTokenExpiresRemovesNothingAndStartsOver) {
  Step({{WatchFrom("10"), "", kSecond, 410}});
  EXPECT_THROW(Step({{"labelSelector=", ListOf({Named("c")}, "30", "next")}, {"continue=next", "", 0, 410}}),
               Refusal);
  EXPECT_THAT(present_, ElementsAre("a", "b", "c"));
  EXPECT_EQ(vouched_, kStart);
  Step({{"labelSelector=", ListOf({Named("a")}, "40")}});
  EXPECT_THAT(present_, ElementsAre("a"));
}

TEST_F(FollowerTest, AnAnswerThatIsNoListEmptiesNothing) {
  Step({{WatchFrom("10"), "", 0, 410}});
  for (const char* body : {"{}", "<html>", "[]", ""}) EXPECT_THROW(Step({{"labelSelector=", body}}), Error);
  EXPECT_THAT(present_, ElementsAre("a", "b"));
}

TEST_F(FollowerTest, GoesOnFromTheLastWholeEventAfterAFailure) {
  EXPECT_THROW(Step({{WatchFrom("10"), EventOf("ADDED", Named("c"), "11") + R"({"type":"DEL)"}}), Error);
  Step({{"NotOlderThan&resourceVersion=11", ListOf({})}, {WatchFrom("11"), ""}});
  EXPECT_THAT(present_, ElementsAre("a", "b", "c"));
}

TEST_F(FollowerTest, ListsAgainIfTheServerHasGoneBackInTime) {
  EXPECT_THROW(Step({{WatchFrom("10"), "", 0, 503}}), Refusal);
  Step({{"NotOlderThan&resourceVersion=10", "", 0, 504}, {"labelSelector=", ListOf({Named("z")}, "5")}});
  EXPECT_THAT(present_, ElementsAre("z"));
}

}  // namespace
}  // namespace ripplemap::kubernetes
