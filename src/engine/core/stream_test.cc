#include "engine/core/stream.h"

#include <gtest/gtest.h>

#include <latch>
#include <mutex>
#include <thread>

#include "plumbing/base/test_heap.h"

namespace ripplemap {
namespace {

// A detector's pool goes on starting threads, and each takes its turn at a span.
TEST(Streams, ThreadsThatHaveMadeOneKeepNoRoomForIt) {
  constexpr int kThreads = 32;
  HostSpan span;
  span.channels.push_back({.inbound = true, .requests = {{.at = 100}}, .replies = {{.at = 200}}});
  const StreamMaker maker(span, /*tick=*/1);
  const auto make = [&] { EXPECT_EQ(maker.Make(span.channels[0]).asked.size(), 1); };
  make();
  const size_t before = HeapInUse();
  std::mutex turn;
  std::latch made(kThreads);
  std::latch measured(1);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      std::unique_lock lock(turn);
      make();
      lock.unlock();
      made.count_down();
      measured.wait();
    });
  }
  made.wait();
  EXPECT_LT(HeapInUse(), before + (1 << 20));
  measured.count_down();
}

}  // namespace
}  // namespace ripplemap
