#include "roles/agent/doubted_flows.h"

#include <gmock/gmock.h>

#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The kernel has taken port 5060 here for a client of port 5070 there.
DoubtedFlows::Span TakeTurns(Micros before_leaving, Micros before_arriving, Micros duration = 4 * kSecond) {
  DoubtedFlows flows;
  const auto add = [&](Micros time, EventKind kind) {
    flows.Add({.time_ns = static_cast<uint64_t>(time * kNanosPerMicro),
               .tuple = {.client_port = 5060, .server_port = 5070},
               .kind = static_cast<uint8_t>(kind),
               .side = kSideOutbound},
              0);
  };
  for (Micros time = 1; time < duration; time += before_leaving + before_arriving) {
    add(time, kEventRequest);
    add(time + before_arriving, kEventReply);
  }
  return flows.Take(0);
}

std::vector<uint16_t> ServersIn(const DoubtedFlows::Span& span) {
  std::vector<uint16_t> ports;
  for (const DoubtedFlows::Calls& calls : span.calls) {
    EXPECT_EQ(calls.inbound, calls.ends.server_port == 5060);
    ports.push_back(calls.ends.server_port);
  }
  return ports;
}

TEST(DoubtedFlows, EitherEndMayBeTheClientWhicheverPauses) {
  for (const auto& [here, there] : {std::pair(20000, 500), {100, 5000}, {10000, 15000}})
    EXPECT_THAT(ServersIn(TakeTurns(here, there)), ElementsAre(5070, 5060)) << here;
}

TEST(DoubtedFlows, OneThatBeganInDoubtIsListedHoweverShort) {
  DoubtedFlows flows;
  flows.Add({.tuple = {.client_port = 53, .server_port = 5070}, .kind = kEventRequest, .fresh_doubt = 1}, 0);
  const DoubtedFlows::Span span = flows.Take(0);
  EXPECT_THAT(ServersIn(span), ElementsAre(5070));
  EXPECT_EQ(span.left_out, 0);
}

TEST(DoubtedFlows, AShortFlowIsCountedAsLost) {
  const DoubtedFlows::Span span = TakeTurns(20000, 500, /*duration=*/2);
  EXPECT_THAT(span.calls, IsEmpty());
  EXPECT_EQ(span.left_out, 2);
}

TEST(DoubtedFlows, AFlowOutlastsSpansOfSilence) {
  DoubtedFlows flows;
  for (SpanId span = 0; span < 6; ++span) {
    if (span % 5 == 0) {
      flows.Add(
          {.time_ns = static_cast<uint64_t>((SpanStart(span) + 1) * kNanosPerMicro), .kind = kEventRequest},
          span);
    }
    EXPECT_EQ(flows.Take(span).calls.size(), span == 5 ? 1U : 0U);
  }
}

}  // namespace
}  // namespace ripplemap
