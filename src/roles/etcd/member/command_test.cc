#include "roles/etcd/member/command.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Not;

TEST(EtcdCommand, UsesTheNameOfAFlagThatTheInstalledEtcdKnows) {
  const std::string before = "--experimental-peer-skip-client-san-verification";
  const std::string after = "--peer-skip-client-san-verification";
  EXPECT_THAT(EtcdCommand({}, {}, "  " + before + " 'false'"), AllOf(Contains(before), Not(Contains(after))));
  EXPECT_THAT(EtcdCommand({}, {}, "  " + after + " 'false'"), AllOf(Contains(after), Not(Contains(before))));
}

}  // namespace
}  // namespace ripplemap
