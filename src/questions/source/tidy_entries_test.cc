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

TEST(Strays, GoOnceTheirCallIsListedOrProvedUnderTheNewName) {
  const auto add = [](pb::Map& map, const char* from, const char* to) {
    pb::Unexplained& entry = *map.add_unexplained();
    entry.set_host("app");
    entry.set_from(from);
    entry.set_to(to);
  };
  pb::Map map;
  (*map.mutable_requests_per_s())["web"] = 0;
  for (const char* to : {"seen", "proved", "nightly"}) add(map, "shop", to);
  add(map, "", "shop");
  absl::flat_hash_set<const pb::Unexplained*> strays;
  for (const pb::Unexplained& entry : map.unexplained()) {
    if (IsStray(entry, map)) strays.insert(&entry);
  }
  (*map.mutable_requests_per_s())["shop"] = 1;
  add(map, "shop", "seen");
  add(map, "", "shop");
  pb::Edge& edge = *map.add_edges();
  edge.set_from("shop");
  edge.set_to("proved");
  edge.set_kind("calls");
  DropRepeatedStrays(strays, map);
  std::vector<std::string> servers;
  for (const pb::Unexplained& entry : map.unexplained()) servers.push_back(entry.to());
  EXPECT_EQ(servers, (std::vector<std::string>{"nightly", "seen", "shop"}));
}

TEST(TidyEntries, AnOldVersionsOneWaySenderIsInDoubt) {
  pb::Map map;
  Add(map, "11.0.0.1", "udp-one-way", 0);
  TidyEntries(map);
  EXPECT_EQ(map.unexplained(0).doubt(), pb::ONE_WAY);
}

}  // namespace
}  // namespace ripplemap
