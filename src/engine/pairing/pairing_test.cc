#include "engine/pairing/pairing.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

namespace ripplemap {
namespace {

// A client and a server take turns on one connection.
class Talk : public testing::Test {
 protected:
  Micros Between(Micros least, Micros most) { return std::uniform_int_distribution(least, most)(random_); }

  // Returns when the server gets the message.
  Micros Client(Micros at) {
    Channel& channel = ChannelAt(at);
    channel.requests.push_back(MessageAt(at));
    if (std::exchange(opens_, false)) channel.requests.back().turn = TurnKind::kOpening;
    return holds_ && random_() % 50 == 0 ? Hold(at) : at;
  }
  Micros Hold(Micros at) {
    ChannelAt(at).trials.push_back({.at = MessageAt(at).at, .coin = {.marked = true, .held_us = 2500}});
    return at + 2500;
  }
  Micros Server(Micros at, bool watched = true) {
    ChannelAt(at).replies.push_back(MessageAt(at));
    ChannelAt(at).replies.back().name = watched ? 1 : 0;
    return at;
  }

  // `turn` is given the time at which the last one ended, and returns that of its own end.
  void Repeat(const auto& turn) {
    for (Micros now = 1; now < kMinute;) now = turn(now);
  }

  // Of the watched messages.
  double ShareShown(Standing least = Standing::kAnswer) {
    Pairing pairing;
    double watched = 0;
    double shown = 0;
    for (auto& [span, channel] : spans_) {
      std::ranges::stable_sort(channel.requests, {}, &Message::at);
      std::ranges::stable_sort(channel.replies, {}, &Message::at);
      const std::vector<Paired> paired = pairing.Add(channel, span);
      for (size_t i = 0; i < paired.size(); ++i) {
        watched += channel.replies[i].name;
        shown += paired[i].standing >= least ? channel.replies[i].name : 0;
      }
    }
    left_to_holds_ = pairing.left_to_holds();
    spans_.clear();
    return shown / watched;
  }

  bool holds_ = true;
  uint16_t port_ = 1;
  bool opens_ = false;  // the client's next message is the first of a connection
  uint32_t left_to_holds_ = 0;

 private:
  Channel& ChannelAt(Micros at) {
    return spans_.try_emplace(SpanOf(at), Channel{.peers = {{}}}).first->second;
  }
  Message MessageAt(Micros at) const {
    return {.at = static_cast<Offset>(at % kSpanLength), .connection = port_};
  }

  std::mt19937 random_{1};
  std::map<SpanId, Channel> spans_;
};

TEST_F(Talk, ANewConnectionsAnswerNeedsNoHolds) {
  holds_ = false;
  Repeat([&](Micros now) {
    ++port_;
    opens_ = true;
    return Server(Client(now + 100) + Between(1000, 50'000));
  });
  EXPECT_GT(ShareShown(), 0.99);
}

TEST_F(Talk, APooledConnectionShowsTheAnswersAfterItsLongPauses) {
  holds_ = false;
  const auto turn = [&](Micros now) {
    return Server(Client(now + Between(2000, 100'000)) + Between(1000, 20'000));
  };
  Repeat(turn);
  EXPECT_NEAR(ShareShown(), 0.4, 0.05) << "that many pauses outlast the cycle before them";
  Repeat(turn);
  EXPECT_GT(ShareShown(Standing::kLikely), 0.95);
}

TEST_F(Talk, AClosedLoopIsShownOnlyByHolds) {
  for (const bool holds : {false, true}) {
    holds_ = holds;
    Repeat([&](Micros now) { return Server(Client(now + 100) + Between(10'000, 12'000)); });
    EXPECT_NEAR(ShareShown(), holds ? 1 : 0, 0.1);
    EXPECT_GT(left_to_holds_, 0) << "a proof needs more holds to last";
  }
}

// As when nginx closes a connection after 1,000 requests. The budget seldom allows two holds on one.
TEST_F(Talk, OneHoldShowsASteadyConnectionAndNoOther) {
  for (const bool watch_held : {false, true}) {
    int requests = 0;
    Repeat([&](Micros now) {
      const bool held = requests / 1000 % 2 == 0;
      port_ = 1 + requests / 1000;
      holds_ = false;
      const Micros asked = held && requests % 1000 == 400 ? Hold(Client(now + 3000)) : Client(now + 3000);
      ++requests;
      const Micros stall = Between(0, 24) == 0 ? Between(3500, 7000) : 0;  // as on a crowded core
      return Server(asked + Between(300, 500) + stall, held == watch_held);
    });
    EXPECT_NEAR(ShareShown(), watch_held ? 0.75 : 0, watch_held ? 0.25 : 0.002);
  }
}

// On crowded cores many latencies stall by about a hold's length, so one hold tells little.
TEST_F(Talk, KnownIssueASteadyClientThatIsCutOffShowsFewAnswersOnCrowdedCores) {
  holds_ = false;
  int requests = 0;
  Repeat([&](Micros now) {
    port_ = 1 + requests / 1000;
    const Micros asked = requests++ % 2000 == 400 ? Hold(Client(now + 3000)) : Client(now + 3000);
    return Server(asked + Between(300, 900) + (Between(0, 7) == 0 ? Between(0, 5000) : 0));
  });
  const double shown = ShareShown();
  ASSERT_GT(shown, 0.01);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(shown, 0.3), "shown");
}

TEST_F(Talk, ANewConnectionOnTheSamePortStartsAfresh) {
  Micros now = 1;
  while (now < 10 * kSecond) now = Server(Client(now + 100) + Between(10'000, 11'000), false);
  holds_ = false;
  opens_ = true;
  for (now = Server(Client(now + 100) + 10'000, false); now < 15 * kSecond;) {
    Client(now + 100);
    now = Server(now + Between(10'100, 11'100));
  }
  EXPECT_EQ(ShareShown(), 0);
}

TEST_F(Talk, APushIsNoAnswerToAnAcknowledgement) {
  for (const auto& [least, most] : {std::pair{100, 200}, {500, 9000}, {8000, 8500}}) {
    for (const Micros longest_period : {10'200, 200'000}) {
      Server(0);
      Repeat([&, from = least, to = most](Micros now) {
        Client(now + Between(from, to));
        return Server(now + Between(10'000, longest_period));
      });
      EXPECT_EQ(ShareShown(), 0) << least << " " << longest_period;
    }
  }
}

TEST_F(Talk, APushIsNoAnswerToAHeartbeat) {
  for (const Micros beat : {3000, 30'000, 300'000}) {
    Repeat([&](Micros now) { return Client(now + Between(1, 2 * beat)); });
    Repeat([&](Micros now) { return Server(now + Between(1, 60'000)); });
    EXPECT_LT(ShareShown(), 0.002) << beat;
  }
}

TEST_F(Talk, APushIsNoAnswerToAKeepAliveWithTheSamePeriod) {
  opens_ = true;
  Server(Client(1) + 200, false);
  Repeat([&](Micros now) {
    Client(now + 2 * kSecond + Between(0, 500));
    Server(now + 2 * kSecond + Between(80'000, 82'000));
    return now + 2 * kSecond;
  });
  EXPECT_EQ(ShareShown(), 0);
}

TEST_F(Talk, ARarelyUsedPoolIsShownByItsPauses) {
  opens_ = true;
  for (Micros now = 1; now < kHour;) now = Server(Client(now + Between(kSecond, 8 * kSecond)) + 2000);
  EXPECT_GT(ShareShown(), 0.35);
}

TEST_F(Talk, ANoticeAfterAnAcknowledgedAnswerIsNoAnswer) {
  Repeat([&](Micros now) {
    const Micros answered = Server(Client(now + Between(2000, 100'000)) + 500, false);
    Client(answered + 200);
    return Server(answered + Between(4000, 4500));
  });
  EXPECT_EQ(ShareShown(), 0);
}

// A client fetches pages, and then acknowledges updates.
class PagesThenUpdates : public Talk {
 protected:
  Micros Visit(Micros now, int updates) {
    for (int page = 0; page < 30; ++page) now = Server(Client(now + Between(2000, 60'000)) + 300, false);
    for (int update = 0; update < updates; ++update) {
      Client(now + 2000);
      now = Server(now + Between(8000, 40'000));
    }
    return now;
  }
};

TEST_F(PagesThenUpdates, ThePagesPausesShowNoUpdate) {
  for (const int updates : {1, 20, 300}) {
    Repeat([&](Micros now) {
      ++port_;
      return Visit(now, updates);
    });
    EXPECT_EQ(ShareShown(), 0) << updates;
  }
}

TEST_F(PagesThenUpdates, NorDoTheyIfTheClientGoesBackToItsPages) {
  for (const int updates : {1, 5, 20}) {
    Repeat([&](Micros now) { return Visit(now, updates); });
    EXPECT_EQ(ShareShown(), 0) << updates;
  }
}

TEST_F(Talk, ALoopsHoldsShowNoSlowerPushBetweenItsRequests) {
  Repeat([&](Micros now) {
    if (Between(0, 4) > 0) return Server(Client(now + 100) + Between(300, 400), false);
    Client(now + 100);
    return Server(now + Between(8000, 40'000));
  });
  EXPECT_EQ(ShareShown(), 0);
}

TEST_F(Talk, ALoopThatSubscribesAtItsOwnPaceSoonLosesItsProof) {
  for (const bool holds_go_on : {false, true}) {
    Repeat([&](Micros now) {
      holds_ = holds_go_on || now < 10 * kSecond;
      if (now < 10 * kSecond) return Server(Client(now + 100) + Between(10'000, 11'000), false);
      Client(now + 100);
      return Server(now + Between(10'100, 11'100), now > (holds_go_on ? 13 : 32) * kSecond);
    });
    EXPECT_EQ(ShareShown(), 0) << holds_go_on;
  }
}

TEST_F(Talk, ASubscriberDoesNotPassForALoopThatLooksLikeIt) {
  for (; port_ < 10; ++port_)
    Repeat([&](Micros now) { return Server(Client(now + 100) + Between(10'000, 11'000), false); });
  Repeat([&](Micros now) {
    Client(now + 100);
    return Server(now + Between(10'100, 11'100));
  });
  EXPECT_LT(ShareShown(), 0.02);
}

// Each of the subscriber's sessions is too short for a bet of its own.
class ShortSessions : public Talk {
 protected:
  double ShareShownBeside(int loops, Micros period) {
    for (int client = 0; client <= loops; ++client) {
      int turns = 0;
      Repeat([&](Micros now) {
        port_ = 1 + 500 * client + turns++ / 30;
        if (client > 0) return Server(Client(now + 100) + Between(10'000, 11'000), false);
        Client(now + 100);
        return Server(now + Between(period, period + 1000), turns % 30 != 1);
      });
    }
    return ShareShown();
  }
};

TEST_F(ShortSessions, BorrowNothingFromTheirLookalikes) {
  for (const int loops : {6, 100}) {
    for (const Micros period : {10'100, 15'000}) EXPECT_EQ(ShareShownBeside(loops, period), 0) << period;
  }
}

TEST_F(Talk, NoneOfManyNoisySubscribersPassesByChance) {
  for (port_ = 1; port_ < 1500; ++port_) {
    for (Micros now = Server(kMillisecond * port_ * 20, false), turns = 0; turns < 400; ++turns) {
      Client(now + 100);
      now = Server(now + Between(6000, 12'000));
    }
  }
  EXPECT_EQ(ShareShown(), 0);
}

TEST_F(Talk, ASubscriberWinsNothingByBeingSlowerThanALoop) {
  for (const bool watch_loop : {false, true}) {
    port_ = 1;
    Repeat([&](Micros now) { return Server(Client(now + 100) + Between(4000, 4400), watch_loop); });
    port_ = 2;
    Repeat([&](Micros now) {
      Client(now + 100);
      return Server(now + Between(13'000, 13'500), !watch_loop);
    });
    EXPECT_NEAR(ShareShown(), watch_loop ? 1 : 0, 0.03);
  }
}

// A mail client logs in, says QUIT and leaves, among many that log in and ask.
TEST_F(Talk, NothingShowsTheOnlyExchangeAfterAHandshake) {
  Repeat([&](Micros now) {
    ++port_;
    opens_ = true;
    const Micros greeted = Server(Client(now) + 200, false);
    Server(Client(greeted + 100) + Between(10'000, 11'000));
    return now + 2000;
  });
  EXPECT_EQ(ShareShown(Standing::kLikely), 0);
  EXPECT_EQ(left_to_holds_, 0) << "no hold could show it, so none is wanted";
}

}  // namespace
}  // namespace ripplemap
