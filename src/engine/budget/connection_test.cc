// Kinds of traffic that fool a count of messages, played to the whole decision and judged by their true
// requests.
#include "engine/budget/connection.h"

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <climits>
#include <functional>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "engine/budget/trial.h"

namespace {

constexpr uint64_t kMillisecond = 1000;
constexpr uint64_t kSecond = 1000000;
constexpr uint64_t kMinute = 60 * kSecond;
constexpr uint32_t kRoomUs = 4750;
constexpr int kHeartbeat = -1;

struct Message {
  uint64_t at;
  int connection;
  int request;  // that it belongs to
  uint32_t bytes = 100;
  int packed = 1;  // how many requests it carries
};

struct Findings {
  double share = 0;          // of all requests that were held
  double highest_share = 0;  // in a clock minute, at a hold
  uint32_t longest_us = 0;   // for which one request was held in all
};

// One instance, whose plan asks for all the holds that it can get.
class Instance {
 public:
  explicit Instance(uint32_t longest_request_us) : longest_request_us_(longest_request_us) {}

  Findings Play(std::vector<Message> messages) {
    std::ranges::stable_sort(messages, {}, &Message::at);
    Findings found;
    std::map<int, uint32_t> held_us;  // by request
    std::map<uint64_t, BudgetCounts> minutes;
    std::set<std::pair<uint64_t, int>> seen;  // by minute
    double requests = 0;
    for (const Message& message : messages) {
      const uint32_t hold_us = Receive(message);
      if (message.request == kHeartbeat) continue;
      BudgetCounts& minute = minutes[message.at / kMinute];
      const auto [entry, is_new] = held_us.try_emplace(message.request, 0);
      minute.seen += seen.emplace(message.at / kMinute, message.request).second ? message.packed : 0;
      requests += is_new ? message.packed : 0;
      if (hold_us == 0) continue;
      minute.held += entry->second == 0 ? message.packed : 0;
      found.share += entry->second == 0 ? message.packed : 0;
      found.longest_us = std::max(found.longest_us, entry->second += hold_us + kHoldLimitUs - kRoomUs);
      found.highest_share = std::max(found.highest_share, 1.0 * minute.held / minute.seen);
    }
    found.share /= requests;
    return found;
  }

 private:
  uint32_t Receive(const Message& message) {
    const BudgetTime now = {message.at, message.at};
    Connection& connection = connections_[message.connection];
    const uint64_t pause_us = message.at - std::exchange(last_heard_[message.connection], message.at);
    ConnectionHears(&connection, now.steady, pause_us, longest_request_us_);
    Load load = {ConnectionCounts(&connection, now.steady, longest_request_us_), 1, message.bytes,
                 SizeClassOf(message.bytes)};
    AccountAdvance(&account_, now, load.size_class);
    AccountEarn(&account_, &credit_, now, load);
    load.requests = 1;
    return Try(connection, now, load);
  }

  uint32_t Try(Connection& connection, BudgetTime now, Load cost) {
    if (!ConnectionIsRested(&connection, now.steady)) return 0;
    const TrialRule all = {kTrialChanceScale, kTrialMaxOdds, 0, kLongestHoldUs};
    const Moment moment = {kTrialOnRequest, RuleWithinLimits(all, kBudgetMaxPpm), cost, random_()};
    const TrialResult result = TrialRun(&injector_, &account_, &credit_, now, &moment);
    if (result.outcome != kTrialMarked) return 0;
    ConnectionNoteHold(&connection, now.steady, longest_request_us_);
    return result.hold_us;
  }

  const uint32_t longest_request_us_;
  Injector injector_{.lease_until = UINT64_MAX, .longest_hold_us = kLongestHoldUs, .room_us = kRoomUs};
  Account account_{};
  int32_t credit_ = 0;
  std::map<int, Connection> connections_;
  std::map<int, uint64_t> last_heard_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp): the test must repeat
};

// Each connection has one request after another, of so many messages.
std::vector<Message> Requests(int connections, int messages, uint64_t pause, int minutes = 10) {
  std::vector<Message> all;
  int request = 0;
  for (int connection = 0; connection < connections; ++connection) {
    for (uint64_t at = kMinute + connection * 7919ULL; at < (minutes + 1) * kMinute; ++request) {
      for (int i = 0; i < messages; ++i, at += pause) all.push_back({at, connection, request});
    }
  }
  return all;
}

std::vector<Message> WithHeartbeats(std::vector<Message> messages, uint32_t bytes) {
  const uint64_t end = messages.back().at;
  for (uint64_t at = kMinute, i = 0; at < end; at += 10007, ++i)
    messages.push_back({at, static_cast<int>(1000 + i % 900), kHeartbeat, bytes});
  return messages;
}

void ExpectKept(const Findings& found) {
  EXPECT_GT(found.share, 0);
  EXPECT_LE(found.highest_share, 0.02);
  EXPECT_LE(found.longest_us, uint32_t{kHoldLimitUs});
}

TEST(Connection, CountsAMessageOnlyOnceTheLongestRequestHasPassed) {
  Connection connection{};
  EXPECT_TRUE(ConnectionCounts(&connection, kMinute, kSecond));
  EXPECT_FALSE(ConnectionCounts(&connection, kMinute + kSecond, kSecond));
  EXPECT_TRUE(ConnectionCounts(&connection, kMinute + kSecond + 1, kSecond));
}

TEST(Connection, AHandshakeGetsLongerAndAnOlderConnectionMayBeInAHeldRequest) {
  Connection opened{};
  ConnectionOpens(&opened, kMinute, kMillisecond);
  EXPECT_TRUE(ConnectionIsRested(&opened, kMinute));
  EXPECT_FALSE(ConnectionCounts(&opened, kMinute + kOpeningUs + kMillisecond, kMillisecond));
  Connection found{};
  ConnectionIsFound(&found, kMinute, kSecond);
  EXPECT_FALSE(ConnectionIsRested(&found, kMinute + kSecond));
  EXPECT_FALSE(ConnectionCounts(&found, kMinute + kSecond, kSecond));
}

TEST(Connection, RequestsOfAnyShapeKeepBothLimitsIfNoneIsLongerThanTheSetting) {
  for (const auto& [messages, pause] : {std::pair(2, 70), {30, 1}, {30, 50}, {200, 25}, {12, 900}}) {
    SCOPED_TRACE(testing::Message() << messages << " messages, " << pause << " ms apart");
    const std::vector<Message> all = Requests(messages * pause / 20 + 1, messages, pause * kMillisecond, 3);
    ExpectKept(Instance((messages - 1) * pause * kMillisecond).Play(all));
  }
}

TEST(Connection, LongerOnesCountAsSeveralButAreHeldOnceUpToTenTimesTheSetting) {
  const Findings found = Instance(100 * kMillisecond).Play(Requests(10, 40, 25 * kMillisecond));
  EXPECT_GT(found.highest_share, 0.02);
  EXPECT_LE(found.longest_us, uint32_t{kLongestHoldUs} + (kHoldLimitUs - kRoomUs));
}

// As Requests(), but a connection idles after each, and the pauses within one vary by half.
std::vector<Message> Conversations(int connections, int messages, uint64_t pause, uint64_t idle) {
  std::mt19937_64 random(2);  // NOLINT(cert-msc51-cpp): the test must repeat
  std::vector<Message> all;
  int request = 0;
  for (int connection = 0; connection < connections; ++connection) {
    for (uint64_t at = kMinute + connection * 79193ULL; at < 4 * kMinute; ++request, at += idle) {
      for (int i = 0; i < messages; ++i, at += pause + random() % (pause / 2))
        all.push_back({at, connection, request});
    }
  }
  return all;
}

TEST(Connection, AConversationOfSecondsKeepsBothLimitsWithNoSetting) {
  for (const auto& [messages, pause] : {std::pair(5, 60), {40, 25}, {200, 25}, {300, 1}}) {
    SCOPED_TRACE(testing::Message() << messages << " messages, " << pause << " ms apart");
    const std::vector<Message> all = Conversations(25, messages, pause * kMillisecond, 300 * kMillisecond);
    ExpectKept(Instance(LongestRequestUs(0)).Play(all));
  }
}

TEST(Connection, SoDoConversationsThatOnlyAShortBreakParts) {
  ExpectKept(Instance(LongestRequestUs(0)).Play(Conversations(25, 200, 8 * kMillisecond, 70 * kMillisecond)));
}

// Ten clients keep an even pace, and each makes a new connection after every hundred messages.
std::vector<Message> OnShortConnections(bool as_conversations) {
  std::vector<Message> all = Requests(10, 100, 25 * kMillisecond, 3);
  for (int i = 0; i < std::ssize(all); ++i) {
    all[i].connection = all[i].request;
    if (!as_conversations) all[i].request = i;
  }
  return all;
}

TEST(Connection, ShortConnectionsAreConversationsUnlessTheSettingSaysOtherwise) {
  ExpectKept(Instance(LongestRequestUs(0)).Play(OnShortConnections(true)));
  EXPECT_GT(Instance(20 * kMillisecond).Play(OnShortConnections(false)).share, 0.01);
}

// The test above has the very same packets, and must not hold them so often.
TEST(KnownIssue, ASteadyClientsShortConnectionsEarnFewHolds) {
  const Findings found = Instance(LongestRequestUs(0)).Play(OnShortConnections(false));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(found.share, 0.002), "share");
}

// The requests that an hour of one client's traffic earns, where each answer takes 2 ms.
double Earned(int messages_on_each, const std::function<uint32_t()>& pause_us, uint32_t longest_us) {
  Connection connection{};
  double earned = 0;
  uint64_t now = kMinute;
  for (int i = 0; now < 61 * kMinute; ++i) {
    const uint32_t pause = pause_us();
    now += 2 * kMillisecond + pause;
    if (i % messages_on_each == 0) {
      ConnectionOpens(&(connection = {}), now, longest_us);
      ++earned;
    } else {
      ConnectionHears(&connection, now, pause, longest_us);
      earned += ConnectionCounts(&connection, now, longest_us) ? 1 : 0;
    }
  }
  return earned;
}

// What is left of that once some of its requests pass for conversations.
double ShareKept(int messages_on_each, const std::function<uint32_t()>& pause_us) {
  return Earned(messages_on_each, pause_us, LongestRequestUs(0)) /
         Earned(messages_on_each, pause_us, LongestRequestUs(0) - 1);
}

TEST(Connection, RandomClientsPollersAndRecycledPoolsKeepMostOfTheirEarnings) {
  constexpr int kLasting = INT_MAX;
  std::mt19937_64 random(4);  // NOLINT(cert-msc51-cpp): the test must repeat
  for (const int mean_ms : {1, 2, 5, 20, 40, 100, 300}) {
    std::exponential_distribution<double> pauses(1.0 / static_cast<double>(mean_ms * kMillisecond));
    const auto at_random = [&] { return static_cast<uint32_t>(pauses(random)); };
    const auto evenly = [&] { return mean_ms * kMillisecond; };
    SCOPED_TRACE(testing::Message() << "pauses of " << mean_ms << " ms");
    EXPECT_GT(ShareKept(20, at_random), 0.75);
    EXPECT_GT(ShareKept(100, at_random), 0.75);
    EXPECT_GT(ShareKept(kLasting, at_random), 0.5);
    EXPECT_GT(ShareKept(1000, evenly), 0.7);
    EXPECT_GT(ShareKept(kLasting, evenly), 0.95);
  }
}

TEST(Connection, AThousandQuickRequestsInARowAreNoConversation) {
  const uint32_t longest = LongestRequestUs(0);
  Connection connection{};
  ConnectionOpens(&connection, kMinute, longest);
  int counted = 0;
  for (uint64_t i = 1; i < 1000; ++i) {
    ConnectionHears(&connection, kMinute + i * 3300, 3000, longest);
    counted += ConnectionCounts(&connection, kMinute + i * 3300, longest) ? 1 : 0;
  }
  EXPECT_GT(counted, 20);
}

TEST(Connection, APoolIsStillHeldWhetherItsPaceIsEvenOrRandom) {
  EXPECT_GT(Instance(LongestRequestUs(0)).Play(Requests(10, 1, 60 * kMillisecond)).share, 0.008);
  std::mt19937_64 random(3);  // NOLINT(cert-msc51-cpp): the test must repeat
  std::vector<Message> all(60000);
  for (int i = 0; i < std::ssize(all); ++i) all[i] = {kMinute + random() % (10 * kMinute), i % 10, i};
  EXPECT_GT(Instance(LongestRequestUs(0)).Play(all).share, 0.007);
}

TEST(Connection, ShortHeartbeatsPayForNoHoldOnARequest) {
  ExpectKept(Instance(100 * kMillisecond).Play(WithHeartbeats(Requests(2, 1, 500 * kMillisecond, 30), 6)));
}

// They are the same packets as requests, so no count can leave them out.
TEST(Connection, BesideHeartbeatsOfItsOwnSizeARequestIsHeldNoMoreOftenThanThey) {
  const Findings found =
      Instance(100 * kMillisecond).Play(WithHeartbeats(Requests(10, 1, 500 * kMillisecond, 60), 100));
  EXPECT_GT(found.share, 0.01);
  EXPECT_LE(found.share, 0.02);
}

TEST(Connection, NorAreRequestsThatArePackedIntoAMessageOfTheUsualLength) {
  std::vector<Message> all = Requests(20, 1, 200 * kMillisecond, 60);
  for (Message& message : all) message.packed = message.request % 100 == 0 ? 5 : 1;
  const Findings found = Instance(100 * kMillisecond).Play(all);
  EXPECT_GT(found.share, 0.01);
  EXPECT_LE(found.share, 0.02);
}

TEST(Connection, ABurstThatBringsFarMoreThanWasSavedForIsHeldOnlyInPart) {
  std::vector<Message> all = Requests(1, 1, 200 * kMillisecond);
  for (uint64_t at = kMinute; at < 10 * kMinute; at += 1700 * kMillisecond) {
    for (int i = 0; i < 40; ++i) all.push_back({at + i, 1 + i, static_cast<int>(all.size())});
  }
  ExpectKept(Instance(100 * kMillisecond).Play(all));
}

// The highest share held in any 60 s. There are 30 requests a second until holds resume, late in a clock
// minute, and `later_rate` from then on.
double HighestShareAfterAPause(uint32_t later_rate) {
  constexpr int kPauseSeconds = 109;
  Account account{};
  std::vector<double> seen;
  std::vector<double> held;
  for (int second = 0; second < 600; ++second) {
    const uint64_t at = 1000 * kMinute + (second + 1) * kSecond + kSecond / 2;
    const uint32_t rate = second < kPauseSeconds ? 30 : later_rate;
    int32_t credit = 0;
    AccountAdvance(&account, {at, at}, 0);
    AccountEarn(&account, &credit, {at, at}, {.requests = rate});
    seen.push_back(rate);
    held.push_back(0);
    while (second >= kPauseSeconds &&
           AccountPays(&account, &(credit = 0), {at, at}, kBudgetMaxPpm, {.requests = 1}))
      ++held.back();
  }
  double highest = 0;
  for (int start = 0; start + 60 <= std::ssize(seen); ++start) {
    const auto sum = [&](const auto& all) {
      return std::reduce(all.begin() + start, all.begin() + start + 60);
    };
    highest = std::max(highest, sum(held) / sum(seen));
  }
  return highest;
}

// The promise is for windows that end at a hold, since nothing can foresee how far traffic will fall after
// one.
TEST(Account, EveryWindowKeepsTheBudgetUnlessTrafficFallsByMoreThanIsLeftUnspent) {
  for (const uint32_t later_rate : {29, 30, 300}) {
    EXPECT_LE(HighestShareAfterAPause(later_rate), 0.02);
    EXPECT_GT(HighestShareAfterAPause(later_rate), 0.018);
  }
  EXPECT_GT(HighestShareAfterAPause(20), 0.02);
}

// Nothing parts these requests, so they are the same packets as a pool's. So are those of the next test.
TEST(KnownIssue, RequestsLongerThanTheSettingAreHeldTooOften) {
  const Findings found = Instance(LongestRequestUs(0)).Play(Requests(10, 40, 25 * kMillisecond));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(found.highest_share, 0.02), "highest_share");
}

TEST(KnownIssue, ARequestOfManySecondsIsHeldAgainAndAgain) {
  const Findings found = Instance(LongestRequestUs(0)).Play(Requests(10, 100, 200 * kMillisecond));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(found.longest_us, uint32_t{kHoldLimitUs}), "longest_us");
}

TEST(KnownIssue, HeartbeatsAsLongAsRequestsLetAMinutePassTheBudget) {
  const std::vector<Message> requests = Requests(10, 1, 500 * kMillisecond);
  ExpectKept(Instance(100 * kMillisecond).Play(requests));
  const Findings found = Instance(100 * kMillisecond).Play(WithHeartbeats(requests, 100));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(found.highest_share, 0.02), "highest_share");
}

TEST(KnownIssue, PackedRequestsLetAMinutePassTheBudget) {
  std::vector<Message> all = Requests(20, 1, 200 * kMillisecond);
  ExpectKept(Instance(100 * kMillisecond).Play(all));
  for (Message& message : all) message.packed = message.request % 20 == 0 ? 5 : 1;
  const Findings found = Instance(100 * kMillisecond).Play(all);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(found.highest_share, 0.02), "highest_share");
}

TEST(KnownIssue, AWindowPassesTheBudgetWhenTrafficFalls) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(HighestShareAfterAPause(20), 0.02), "HighestShareAfterAPause");
}

// Other clients have earned the instance's budget, and each coin of this one marks.
TEST(Account, HoldsRunAtMostFourAheadOfAClientsShare) {
  Injector injector{.lease_until = UINT64_MAX, .longest_hold_us = kLongestHoldUs, .room_us = kRoomUs};
  Account account{};
  BudgetTime now = {kMinute + kSecond, kMinute + kSecond};
  int32_t others_credit = 0;
  AccountAdvance(&account, now, 0);
  AccountEarn(&account, &others_credit, now, {.requests = 5000});
  int32_t credit = kMaxCredit;
  int holds_in_a_row = 0;
  for (int request = 0; request < 10; ++request) {
    now = {now.steady + 2 * kSecond, now.wall + 2 * kSecond};
    const Moment moment = {kTrialOnRequest,
                           {kTrialChanceScale, kTrialMaxOdds, kBudgetMaxPpm, kLongestHoldUs},
                           {.requests = 1},
                           0};
    AccountAdvance(&account, now, 0);
    AccountEarn(&account, &credit, now, moment.cost);
    if (TrialRun(&injector, &account, &credit, now, &moment).outcome != kTrialMarked) break;
    ++holds_in_a_row;
  }
  EXPECT_EQ(holds_in_a_row, 4);
}

}  // namespace
