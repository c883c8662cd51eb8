#include "roles/collector/exports/saved_message.h"

#include <gtest/gtest.h>

#include <random>

#include "plumbing/base/file.h"
#include "proto/config.pb.h"

namespace ripplemap::netflow {
namespace {

TEST(SavedMessage, ReadsBareAndIntactMessagesButNoDamagedOne) {
  pb::FlowExports saved;
  saved.set_listen(std::string(100, 'a'));
  const std::string intact = Framed(saved.SerializeAsString());
  const TemporaryFolder folder;
  const auto read = [&](const std::string& file) {
    WriteFile(folder.path() / "saved", file);
    return RecallMessage<pb::FlowExports>(folder.path() / "saved").SerializeAsString();
  };
  for (const std::string& file : {intact, saved.SerializeAsString()})
    EXPECT_EQ(read(file), saved.SerializeAsString());
  std::mt19937 random(1);
  for (size_t at = 0; at < intact.size(); ++at) {
    std::string file = intact;
    for (size_t i = at; i < std::min(at + 8, file.size()); ++i) {
      file[i] = static_cast<char>(file[i] ^ (1 + random() % 127));
      EXPECT_EQ(read(file), "") << at;
    }
    EXPECT_EQ(read(intact.substr(0, at)), "") << at;
  }
}

TEST(SavedMessage, AFileThatCannotBeReadIsNotAbsent) {
  const TemporaryFolder folder;
  EXPECT_EQ(RecallMessage<pb::FlowExports>(folder.path() / "absent").ByteSizeLong(), 0);
  EXPECT_THROW(RecallMessage<pb::FlowExports>(folder.path()), Unreadable);
}

}  // namespace
}  // namespace ripplemap::netflow
