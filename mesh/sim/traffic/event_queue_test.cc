#include "mesh/sim/traffic/event_queue.h"

#include <gtest/gtest.h>

#include <memory>
#include <set>

#include "mesh/sim/traffic/task_pool.h"

namespace ripplemesh::sim {
namespace {

TEST(EventQueue, AgreesWithASortedSetAtEveryScaleOfDelay) {
  Random random(1);
  SpareTasks spares;
  TaskPool pool(spares);
  const auto queue = std::make_unique<EventQueue>();
  std::set<std::pair<Nanos, uint64_t>> expected;
  const auto push = [&](Nanos now) {
    const Nanos delay = random.Below(uint64_t{1} << random.Below(32));
    Task* task = pool.New(Task::Role::kTimer, random.Fork(), 0);
    task->time = now + delay;
    expected.emplace(task->time, task->random.state());
    queue->Push(task);
  };
  for (int i = 0; i < 300; ++i) push(0);
  for (Nanos limit = 0; limit < FromSeconds(30); limit += random.Below(5'000'000)) {
    while (Task* task = queue->PopBefore(limit, [](const auto&) {})) {
      ASSERT_EQ(std::pair(task->time, task->random.state()), expected.extract(expected.begin()).value());
      ASSERT_LT(task->time, limit);
      push(task->time);
      pool.Free(task);
    }
    ASSERT_GE(expected.begin()->first, limit);
  }
}

}  // namespace
}  // namespace ripplemesh::sim
