#include <gtest/gtest.h>

#include "tests/agent/rig/network.h"

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  ripplemap::EnterTestSandbox();
  return RUN_ALL_TESTS();
}
