#include "engine/core/questions.h"

#include <gtest/gtest.h>

#include <random>

namespace ripplemap {
namespace {

// Service 0 has 100 unproved callees, which it calls at random. Only its calls to one follow another's
// replies.
TEST(Questions, APairAmongManyCalleesIsFoundWhenItsTurnComesAndThenKept) {
  constexpr ServiceId kFirst = 5;
  constexpr ServiceId kSecond = 55;
  const Questions::Pair pair(KeyOf(kFirst, false), KeyOf(kSecond, false));
  std::mt19937 random(1);
  std::vector<Channel> channels;
  for (ServiceId callee = 1; callee <= 100; ++callee)
    channels.push_back({.service = callee, .replies = std::vector<Message>(8)});
  std::vector<const Channel*> all;
  for (const Channel& channel : channels) all.push_back(&channel);

  ChannelHistory history;
  Questions questions(0);
  std::vector<bool> promising;  // at the end of each minute
  for (SpanId span = 1; span <= 30 * kMinute / kSpanLength; ++span) {
    Questions::Streams streams;
    for (const Channel& channel : channels) {
      const ChannelKey key = KeyOf(channel.service, false);
      Stream& stream = streams[key] = {.channel = &channel, .key = key, .until = kWholeSpan};
      for (Offset at = 0; at < 8 * kWholeSpan / 10; at += kWholeSpan / 10) {
        const auto drawn = static_cast<Offset>(at + random() % (kWholeSpan / 10));
        stream.outputs.push_back(
            key == pair.second ? streams.at(pair.first).inputs[stream.inputs.size()] + 300 : drawn);
        stream.inputs.push_back(stream.outputs.back() + kMillisecond);
      }
    }
    history.Add(span, all);
    questions.Update(history, [](ServiceId, Ask ask) { return ask == Ask::kCalls; });
    questions.Learn(streams, 1600, history);
    if (span % (kMinute / kSpanLength) == 0) promising.push_back(questions.Promising(pair) != nullptr);
  }
  EXPECT_FALSE(promising[5]);
  EXPECT_EQ(std::count(promising.begin() + 10, promising.end(), false), 0);
}

}  // namespace
}  // namespace ripplemap
