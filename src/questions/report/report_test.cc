#include "questions/report/report.h"

#include <gtest/gtest.h>

namespace ripplemap::report {
namespace {

const Report kReport = {{"Two tables."},
                        {{"One", {"name", "share"}, {{"=1+1", Percent(0.12345)}, {"a,\x1b", Percent({})}}},
                         {"Two", {"rate", "name"}, {{Number(-1234.5), "b"}}}},
                        {"A gap."}};

TEST(Report, TextIsAlignedAndInert) {
  EXPECT_EQ(ToText(kReport), R"(Two tables.

One
  NAME    SHARE
  =1+1    12.3%
  a,\x1b  ?

Two
  RATE   NAME
  -1234  b

What the map doesn't know
  A gap.
)");
}

TEST(Report, CsvIsOneExactTableWithoutFormulas) {
  EXPECT_EQ(ToCsv(kReport),
            "section,name,share,rate\nOne,'=1+1,0.12345,\nOne,\"a,\x1b\",,\nTwo,b,,-1234.5\n");
}

}  // namespace
}  // namespace ripplemap::report
