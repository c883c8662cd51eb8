// For tests that send real traffic through the kernel half of an agent.
#pragma once

#include <gtest/gtest.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {

using ripplemesh::VisitNode;

inline constexpr const char* kClient = TestNetwork::kClient;
inline constexpr const char* kServer = TestNetwork::kServer;

inline void AwaitCount(const std::function<uint64_t()>& count, uint64_t enough) {
  const Micros deadline = SystemClock().Steady() + 30 * kSecond;
  while (count() < enough && SystemClock().Steady() < deadline) SleepFor(10 * kMillisecond);
  EXPECT_GE(count(), enough);
}

}  // namespace ripplemap
