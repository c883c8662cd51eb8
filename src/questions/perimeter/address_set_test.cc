#include "questions/perimeter/address_set.h"

#include <gmock/gmock.h>

namespace ripplemap::perimeter {
namespace {

TEST(AddressSet, CoversRangesThatSpanSeveralOfItsOwn) {
  AddressSet set;
  for (const char* text : {"10.0.0.5", "10.0.0.0/25", "10.0.0.128-10.0.0.255", "::/0"})
    set.Add(*AddressRange::Parse(text));
  EXPECT_EQ(set.Ranges().size(), 3u);
  EXPECT_EQ(set.Ranges()[1].ToString(), "10.0.0.128/25");
  EXPECT_TRUE(set.Covers(*AddressRange::Parse("10.0.0.0/24")));
  EXPECT_EQ(set.Missing(*AddressRange::Parse("10.0.0.0/23")).at(0).ToString(), "10.0.1.0/24");
  EXPECT_FALSE(AddressRange::Parse("10.0.0.0/33"));
}

}  // namespace
}  // namespace ripplemap::perimeter
