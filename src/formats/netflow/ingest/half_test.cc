#include "formats/netflow/ingest/half.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "formats/netflow/ingest/parts.h"

namespace ripplemap::netflow {
namespace {

TEST(Half, AServersRecordWithoutFlagsAnswersAndStartsNothingUnlessItsCountsShowAConnection) {
  Flow flow = {.protocol = IPPROTO_TCP};
  const Half unknown = HalfOf(0, flow, /*from_client=*/false, 0);
  EXPECT_FALSE(unknown.senders.server);
  EXPECT_EQ(unknown.flags, TH_ACK);
  flow.counted = Counted::kConnection;
  EXPECT_TRUE(HalfOf(0, flow, /*from_client=*/false, 0).senders.server);
  EXPECT_FALSE(HalfOf(0, flow, /*from_client=*/true, 0).senders.server);
}

TEST(Half, PacketsOnTheWayBackAnswerADatagramButNotASyn) {
  Flow flow = {.protocol = IPPROTO_TCP, .two_way = true, .has_reverse = true};
  EXPECT_FALSE(HalfOf(0, flow, /*from_client=*/true, 0).senders.server);
  flow.protocol = IPPROTO_UDP;
  EXPECT_TRUE(HalfOf(0, flow, /*from_client=*/true, 0).senders.server);
}

TEST(Half, ASessionsLastEventIsNoRepeatOfItsFirst) {
  Flow flow = {.protocol = IPPROTO_TCP, .two_way = true, .start = kSecond};
  Parts parts;
  parts.Add(HalfOf(0, flow, /*from_client=*/true, kMinute), {}, kMinute);
  flow.end = 2 * kSecond;
  flow.reverse_counted = Counted::kConnection;
  EXPECT_EQ(parts.Add(HalfOf(0, flow, /*from_client=*/true, kMinute), {}, kMinute).kind, Parts::Kind::kFirst);
}

}  // namespace
}  // namespace ripplemap::netflow
