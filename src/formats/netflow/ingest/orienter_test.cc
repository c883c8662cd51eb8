#include "formats/netflow/ingest/orienter.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

namespace ripplemap::netflow {
namespace {

// What the orienter makes of the client's direction of one connection, whose stamps are whole milliseconds.
Initiator WithLead(Micros lead) {
  Orienter orienter;
  for (const bool forth : {true, false}) {
    orienter.Add({.flow = {.source = Address::FromV4(forth ? 1 : 2),
                           .real_destination = Address::FromV4(forth ? 2 : 1),
                           .source_port = static_cast<uint16_t>(forth ? 40000 : 443),
                           .real_destination_port = static_cast<uint16_t>(forth ? 443 : 40000),
                           .protocol = IPPROTO_TCP,
                           .tcp_flags = TH_SYN | TH_ACK,
                           .start = kHour + (forth ? 0 : lead),
                           .unit = kMillisecond}});
  }
  std::vector<Initiator> found;
  orienter.Decide(kHour, /*all=*/true, [&](const auto&, Initiator one) { found.push_back(one); });
  return found.at(0);
}

TEST(Orienter, BelievesNoLeadThatRoundingCouldGive) {
  EXPECT_EQ(WithLead(-300), Initiator::kUnknown);
  EXPECT_EQ(WithLead(kMillisecond), Initiator::kSource);
  EXPECT_EQ(WithLead(-2 * kMillisecond), Initiator::kDestination);
}

}  // namespace
}  // namespace ripplemap::netflow
