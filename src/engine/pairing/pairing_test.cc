#include "engine/pairing/pairing.h"

#include <gtest/gtest.h>

#include <random>

namespace ripplemap {
namespace {

// A client and a server take turns on one connection.
class Talk : public testing::Test {
 protected:
  Micros Between(Micros least, Micros most) { return std::uniform_int_distribution(least, most)(random_); }

  Micros Client(Micros at) {
    Channel& channel = ChannelAt(at);
    channel.requests.push_back(MessageAt(at));
    if (std::exchange(opens_, false)) channel.requests.back().turn = TurnKind::kOpening;
    return at;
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
  double ShareShown() {
    Pairing pairing;
    double watched = 0;
    double shown = 0;
    for (auto& [span, channel] : spans_) {
      std::ranges::stable_sort(channel.requests, {}, &Message::at);
      std::ranges::stable_sort(channel.replies, {}, &Message::at);
      const std::vector<Paired> paired = pairing.Add(channel, span);
      for (size_t i = 0; i < paired.size(); ++i) {
        watched += channel.replies[i].name;
        shown += paired[i].answer ? channel.replies[i].name : 0;
      }
    }
    spans_.clear();
    return shown / watched;
  }

  uint16_t port_ = 1;
  bool opens_ = false;  // the client's next message is the first of a connection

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

TEST_F(Talk, ANewConnectionsAnswerIsShown) {
  Repeat([&](Micros now) {
    ++port_;
    opens_ = true;
    return Server(Client(now + 100) + Between(1000, 50'000));
  });
  EXPECT_GT(ShareShown(), 0.99);
}

TEST_F(Talk, APooledConnectionShowsTheAnswersAfterItsLongPauses) {
  const auto turn = [&](Micros now) {
    return Server(Client(now + Between(2000, 100'000)) + Between(1000, 20'000));
  };
  Repeat(turn);
  EXPECT_NEAR(ShareShown(), 0.4, 0.05) << "that many pauses outlast the cycle before them";
}

TEST_F(Talk, NothingShowsAClosedLoop) {
  Repeat([&](Micros now) { return Server(Client(now + 100) + Between(10'000, 12'000)); });
  EXPECT_EQ(ShareShown(), 0);
}

TEST_F(Talk, ANewConnectionOnTheSamePortStartsAfresh) {
  Micros now = 1;
  while (now < 10 * kSecond) now = Server(Client(now + Between(2000, 60'000)) + 300, false);
  opens_ = true;
  now = Server(Client(now + 2 * kSecond) + 300, false);
  now = Server(Client(now + 100) + 300, false);
  Server(Client(now + 50'000) + 300);
  EXPECT_EQ(ShareShown(), 0) << "one pause is too few";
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

// A mail client logs in, says QUIT and leaves, among many that log in and ask.
TEST_F(Talk, NothingShowsTheOnlyExchangeAfterAHandshake) {
  Repeat([&](Micros now) {
    ++port_;
    opens_ = true;
    const Micros greeted = Server(Client(now) + 200, false);
    Server(Client(greeted + 100) + Between(10'000, 11'000));
    return now + 2000;
  });
  EXPECT_EQ(ShareShown(), 0);
}

}  // namespace
}  // namespace ripplemap
