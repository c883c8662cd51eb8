#include "mesh/sim/traffic/backlog.h"

#include <gtest/gtest.h>

namespace ripplemesh::sim {
namespace {

// One that is used to about 10 calls a window, and has had `dialed` in this one.
Backlog After(int dialed, Nanos urgent_until) {
  Backlog backlog;
  for (int window = 0; window < 1000; ++window) {
    for (int call = 0; call < 10; ++call) backlog.CountDial();
    backlog.BeginWindow(urgent_until);
  }
  for (int call = 0; call < dialed; ++call) backlog.CountDial();
  return backlog;
}

TEST(Backlog, PutsOffOnlyCallsThatCanWaitInAFullWindow) {
  Task urgent{.time = 99};
  Task later{.time = 100};
  EXPECT_FALSE(After(5, 100).PutOff(&later));
  EXPECT_FALSE(After(11, 100).PutOff(&urgent));
  EXPECT_TRUE(After(11, 100).PutOff(&later));
}

TEST(Backlog, GivesCallsBackWhenTheyAreUrgentOrThereIsRoom) {
  Backlog backlog = After(11, 100);
  Task soon{.time = 150};
  Task late{.time = 900};
  ASSERT_TRUE(backlog.PutOff(&late) && backlog.PutOff(&soon));
  EXPECT_EQ(backlog.Next(), nullptr);

  backlog.BeginWindow(200);
  for (int call = 0; call < 11; ++call) backlog.CountDial();
  EXPECT_EQ(backlog.Next(), &soon);
  EXPECT_EQ(backlog.Next(), nullptr);

  backlog.BeginWindow(300);
  EXPECT_EQ(backlog.Next(), &late);
}

}  // namespace
}  // namespace ripplemesh::sim
