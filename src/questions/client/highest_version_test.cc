#include "questions/client/highest_version.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

TEST(HighestVersion, CommandsThatEndTogetherLeaveTheHighest) {
  const TemporaryFolder folder;
  const std::filesystem::path file = folder.path() / "cluster.version";
  for (uint32_t highest = 4; highest <= 100; highest += 4) {
    std::vector<std::jthread> commands;
    for (uint32_t version = highest; version > highest - 4; --version)
      commands.emplace_back([&file, version] { HighestVersion(file).Raise(version); });
    commands.clear();
    ASSERT_EQ(HighestVersion(file).Get(), highest);
  }
}

}  // namespace
}  // namespace ripplemap
