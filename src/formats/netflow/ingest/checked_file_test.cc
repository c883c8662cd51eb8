#include "formats/netflow/ingest/checked_file.h"

#include <gtest/gtest.h>

#include <random>

#include "proto/config.pb.h"

namespace ripplemap::netflow {
namespace {

TEST(CheckedFile, ReadsBareAndIntactMessagesButNoDamagedOne) {
  pb::FlowExports saved;
  saved.set_listen(std::string(100, 'a'));
  const std::string intact = WithChecksum(saved.SerializeAsString());
  pb::FlowExports read;
  for (const std::string& file : {intact, saved.SerializeAsString()}) {
    ASSERT_TRUE(ParseChecked(file, read));
    EXPECT_EQ(read.listen(), saved.listen());
  }
  std::mt19937 random(1);
  for (size_t at = 0; at < intact.size(); ++at) {
    std::string file = intact;
    for (size_t i = at; i < std::min(at + 8, file.size()); ++i) {
      file[i] = static_cast<char>(file[i] ^ (1 + random() % 127));
      EXPECT_FALSE(ParseChecked(file, read)) << at;
    }
    EXPECT_TRUE(at == 0 || !ParseChecked(intact.substr(0, at), read)) << at;
  }
}

}  // namespace
}  // namespace ripplemap::netflow
