#include "questions/source/tidy_entries.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

void Add(pb::Map& map, const char* client, const char* transport, double rate) {
  pb::Unexplained& entry = *map.add_unexplained();
  entry.set_client_address(client);
  entry.set_to("pg");
  entry.set_transport(transport);
  entry.set_requests_per_s(rate);
}

TEST(TidyEntries, AnOutsideClientOfARenamedServiceHasOneEntryWithTodaysRate) {
  pb::Map map;
  Add(map, "11.0.0.1", "tcp", 0);
  Add(map, "11.0.0.2", "tcp", 1);
  Add(map, "11.0.0.1", "pooled", 5);
  Add(map, "11.0.0.1", "udp", 2);
  TidyEntries(map);
  std::vector<double> rates;
  for (const pb::Unexplained& entry : map.unexplained()) rates.push_back(entry.requests_per_s());
  EXPECT_EQ(rates, (std::vector<double>{5, 1, 2}));
}

TEST(TidyEntries, AnOldVersionsOneWaySenderIsInDoubt) {
  pb::Map map;
  Add(map, "11.0.0.1", "udp-one-way", 0);
  TidyEntries(map);
  EXPECT_EQ(map.unexplained(0).doubt(), pb::ONE_WAY);
}

}  // namespace
}  // namespace ripplemap
