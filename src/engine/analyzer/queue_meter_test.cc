#include "engine/analyzer/queue_meter.h"

#include <gtest/gtest.h>

#include <vector>

namespace ripplemap {
namespace {

// A span in which a request comes and an answer leaves every 15 ms, and each request is open for `turns` of
// those.
std::optional<float> AddSpan(QueueMeter& meter, float turns) {
  constexpr float kApartUs = 15'000;
  std::vector<Exchange> requests;
  for (int i = 0; i < kWholeSpan / kApartUs; ++i) {
    const float start = static_cast<float>(i) * kApartUs;
    const float end = start + turns * kApartUs - 1;
    requests.push_back({.start = start, .end = end < kWholeSpan ? end : Exchange::kNever});
  }
  return meter.Add(requests, requests.size(), kWholeSpan);
}

TEST(QueueMeter, DoesNotJudgeALongQueueByWhatALightLoadShowed) {
  for (const float clients : {8, 64, 128}) {
    QueueMeter meter;
    for (int span = 0; span < 50; ++span) ASSERT_EQ(AddSpan(meter, 0.5), 1);
    for (int span = 0; span < 20; ++span) EXPECT_GE(AddSpan(meter, clients).value_or(clients), clients);
    EXPECT_EQ(AddSpan(meter, clients), clients);
  }
}

TEST(QueueMeter, KnowsNothingOfRequestsThatOutlastTheirSpans) {
  for (const float clients : {180, 330, 1000}) {
    QueueMeter meter;
    for (int span = 0; span < 100; ++span) ASSERT_EQ(AddSpan(meter, clients), std::nullopt);
    EXPECT_EQ(AddSpan(meter, 0.5), 1);
  }
}

TEST(QueueMeter, TakesNoStallForANewLoad) {
  QueueMeter meter;
  for (int span = 0; span < 50; ++span) AddSpan(meter, 0.5);
  std::vector<Exchange> requests;
  for (int ms = 0; ms < 5000; ms += 15) {
    requests.push_back({.start = static_cast<float>(ms * kMillisecond),
                        .end = static_cast<float>((ms > 1000 && ms < 3000 ? 3000 : ms + 7) * kMillisecond)});
  }
  EXPECT_EQ(meter.Add(requests, requests.size(), kWholeSpan), 1);
}

TEST(QueueMeter, TakesNeitherOneSlowRequestNorOneWayMessagesForAQueue) {
  const std::vector<Exchange> slow = {{.start = 4'000'000}};
  EXPECT_EQ(QueueMeter().Add(slow, 1, kWholeSpan), 1);
  EXPECT_EQ(QueueMeter().Add(std::vector<Exchange>(100), 0, kWholeSpan), 1);
}

}  // namespace
}  // namespace ripplemap
