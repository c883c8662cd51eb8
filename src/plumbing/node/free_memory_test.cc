#include "plumbing/node/free_memory.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <latch>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace ripplemap {
namespace {

TEST(FreeMemory, ThreadsThatTakeTurnsAtAJobDoNotEachKeepItsRoom) {
  constexpr int kThreads = 12;
  constexpr size_t kJobBytes = 8 << 20;
  LimitFreeMemory();
  const size_t before = mallinfo2().arena;
  std::mutex turn;
  std::string room;
  std::latch all_done(kThreads);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      std::unique_lock lock(turn);
      room.resize(kJobBytes);
      std::string().swap(room);
      lock.unlock();
      all_done.arrive_and_wait();
    });
  }
  threads.clear();
  malloc_trim(0);
  EXPECT_LT(mallinfo2().arena, before + 2 * kJobBytes);
}

}  // namespace
}  // namespace ripplemap
