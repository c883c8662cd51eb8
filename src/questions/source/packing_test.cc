#include "questions/source/packing.h"

#include <gtest/gtest.h>

#include <climits>
#include <optional>
#include <random>
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

std::string Noise(size_t size) {
  std::mt19937 random(1);
  std::string noise(size, '\0');
  for (char& byte : noise) byte = static_cast<char>(random());
  return noise;
}

std::optional<std::string> TryUnpack(const std::string& packed) {
  try {
    return Unpack(packed);
  } catch (const Error&) {
    return std::nullopt;
  }
}

TEST(Packing, RoundTrips) {
  EXPECT_EQ(Unpack(Pack("")), "");
  EXPECT_EQ(Unpack(Pack(Noise(5000))), Noise(5000));
}

TEST(Packing, ASmallChangeToItsBaseIsSmall) {
  const std::string base = Noise(4'000'000);
  const std::string changed = "new" + base;
  const std::string packed = Pack(changed, base);
  EXPECT_LT(packed.size(), base.size() / 100);
  EXPECT_EQ(Unpack(packed, base), changed);
  EXPECT_THROW(Unpack(packed), Error);
}

TEST(Packing, NoDamageGivesOtherContent) {
  const std::string plain = Noise(100) + std::string(100, 'a');
  const std::string packed = Pack(plain);
  for (size_t i = 0; i < packed.size(); ++i) {
    for (int bit = 0; bit < CHAR_BIT; ++bit) {
      std::string damaged = packed;
      damaged[i] = static_cast<char>(damaged[i] ^ (1 << bit));
      EXPECT_EQ(TryUnpack(damaged).value_or(plain), plain) << i;
    }
    EXPECT_EQ(TryUnpack(packed.substr(0, i)), std::nullopt) << i;
  }
}

TEST(Packing, RefusesWhatCouldNotBeUnpacked) {
  constexpr size_t kSize = (size_t{1} << 30) + 1;
  const auto untouched = std::make_unique_for_overwrite<char[]>(kSize);
  EXPECT_THROW(Pack({untouched.get(), kSize}), Error);
}

TEST(Packing, TakesNoMemoryForASizeThatTheDataCannotHave) {
  const std::string_view claims_half_a_gibibyte("RMZ1\x28\xb5\x2f\xfd\xa0\0\0\0\x20\x09\0\0a", 17);
  EXPECT_THAT([&] { Unpack(claims_half_a_gibibyte); }, FailsWith("too short for its size"));
  const std::string zeros(size_t{8} << 20, '\0');
  EXPECT_TRUE(Unpack(Pack(zeros)) == zeros);
  EXPECT_TRUE(Unpack(Pack(zeros, zeros), zeros) == zeros);
}

}  // namespace
}  // namespace ripplemap
