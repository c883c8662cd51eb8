#include "plumbing/base/endpoint.h"

#include <gtest/gtest.h>

#include <set>

namespace ripplemap {
namespace {

TEST(Endpoint, ReadsWhatItWrites) {
  for (const char* text : {"10.0.0.1:7400", "[fd00::1]:0", "db-1.example:65535"}) {
    EXPECT_EQ(Endpoint::Parse(text).value_or(Endpoint()).ToString(), text);
  }
}

TEST(Endpoint, RefusesTheRest) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "fd00::1:80", "[host]:80", "a,b:80"}) {
    EXPECT_FALSE(Endpoint::Parse(text)) << text;
  }
}

TEST(FreePorts, GivesNoPortTwiceThoughNothingListens) {
  constexpr size_t kCalls = 600;  // by chance alone, about 8 would repeat
  std::set<uint16_t> ports;
  for (size_t i = 0; i < kCalls; ++i) ports.insert(FreePorts(1).front());
  EXPECT_EQ(ports.size(), kCalls);
}

}  // namespace
}  // namespace ripplemap
