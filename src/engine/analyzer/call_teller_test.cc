#include "engine/analyzer/call_teller.h"

#include <gtest/gtest.h>

#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

TEST(CallTeller, AnUnlistedProgramMayPassOnCallsWhereUnixSocketsAreNotWatched) {
  const auto leaves_catalog = [](bool sees_unix) {
    const HostSpan span{
        .host = kApp,
        .span = kFirstSpan,
        .sensor = Sensor::kOwners,
        .owners = {{}, {.name = "pooler"}},
        .channels = {{.service = kStore, .owner = 1, .peers = {{.host = kData, .requests = 9}}}},
        .sees_unix = sees_unix};
    const pb::HostCalls all = CallTeller().Add(Catalog(TestCatalog()), span).value();
    return std::ranges::any_of(all.calls(), [](const pb::HostCalls::Calls& told) {
      return told.callers(0) != kNoService && told.callees(0) == kNoService && told.quiet_spans(0) == 0;
    });
  };
  EXPECT_TRUE(leaves_catalog(false));
  EXPECT_FALSE(leaves_catalog(true));
}

TEST(CallTeller, AConnectionThatCarriesNoMessageLeadsNowhere) {
  for (const uint32_t silent : {0, 1}) {
    const HostSpan span{.host = kApp,
                        .span = kFirstSpan,
                        .sensor = Sensor::kOwners,
                        .owners = {{}},
                        .other = {{.kind = OtherTraffic::Kind::kOutside, .count = 1, .silent = silent}}};
    const pb::HostCalls told = CallTeller().Add(Catalog(TestCatalog()), span).value();
    EXPECT_EQ(told.calls(0).quiet_spans(0) == 0, silent == 0);
  }
}

}  // namespace
}  // namespace ripplemap
