#include "plumbing/base/packed_addresses.h"

#include <gtest/gtest.h>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

TEST(PackedAddressesTest, JoinedListsComeBackWhole) {
  const Address v4 = Address::FromV4(0x0a000001);
  const Address v6 = Address::Parse("fd00::1").value();
  EXPECT_EQ(UnpackAddresses(PackAddresses({v4, v4, v6}) + PackAddresses({Address{}, v4})),
            (std::vector{v4, v4, v6, Address{}, v4}));
}

TEST(PackedAddressesTest, ADamagedListIsRefused) {
  EXPECT_THROW(UnpackAddresses("\2a"), Error);
  EXPECT_THROW(UnpackAddresses(std::string(40, '\21')), Error);
}

}  // namespace
}  // namespace ripplemap
