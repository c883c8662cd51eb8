#include "plumbing/base/log.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

TEST(Log, AValueCannotAddAFieldOrALine) {
  EXPECT_EQ(FormatLogFields("span lost", {{"span", 7}, {"host", "a\nlevel=\"x\""}, {"cause", ""}}),
            R"(msg="span lost" span=7 host="a\nlevel=\"x\"" cause="")");
}

}  // namespace
}  // namespace ripplemap
