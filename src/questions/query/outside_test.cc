#include "questions/query/outside.h"

#include <gmock/gmock.h>

#include "questions/query/blast_radius.h"
#include "questions/query/dependencies.h"
#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

using testing::ElementsAre;

Graph ShopWithOutside() {
  pb::Map map = ShopMap();
  const auto call = [&](const char* from, const char* address, int port, double rate) {
    pb::Unexplained& traffic = AddSeen(map, from, "");
    traffic.set_server_address(address);
    traffic.set_port(port);
    traffic.set_requests_per_s(rate);
  };
  call("orders", "198.51.100.1", 443, 20);
  call("orders", "198.51.100.2", 443, 5);
  call("auth", "198.51.100.9", 389, 14);
  call("web", "2001:db8::1", 443, 3);
  const auto name = [&](const char* text, const char* prefix) -> pb::Catalog::Outside& {
    pb::Catalog::Outside& outside = *map.mutable_catalog()->add_outside();
    outside.set_name(text);
    outside.add_addresses(prefix);
    return outside;
  };
  name("bank", "198.51.100.0/24");
  name("ldap", "198.51.100.8/30").add_ports(389);
  name("unused", "::/8");
  return GraphOf(map);
}

std::vector<std::string> InOneDomain(std::span<const Address> addresses) {
  std::vector<std::string> names;
  for (const Address& address : addresses)
    names.push_back(fmt::format("m{}.cloud.example", address.bytes.back()));
  return names;
}

std::vector<std::string> Groups(const pb::OutsideServers& answer) {
  std::vector<std::string> lines;
  for (const auto& group : answer.groups())
    lines.push_back(fmt::format("{} {}", group.name(), group.calls_per_s()));
  return lines;
}

TEST(Outside, TheNarrowestNameOfTheOperatorComesBeforeTheDns) {
  EXPECT_THAT(Groups(ListOutsideServers(ShopWithOutside())),
              ElementsAre("bank 25", "ldap 14", "2001:db8::1 3", "192.0.2.80 0.1"));
  EXPECT_THAT(Groups(ListOutsideServers(ShopWithOutside(), InOneDomain)),
              ElementsAre("bank 25", "ldap 14", "*.cloud.example 3.1"));
}

TEST(Outside, HasABlastRadiusByEachOfItsNames) {
  const Graph graph = ShopWithOutside();
  for (const char* name :
       {"ldap", "198.51.100.9", "198.51.100.9:389", "198.51.100.8/29", "m9.cloud.example"}) {
    const pb::BlastRadius answer = FindBlastRadius(graph, {.names = {name}}, InOneDomain);
    EXPECT_EQ(answer.scope(), "outside");
    EXPECT_EQ(answer.possible_count(), 5) << name;
  }
  EXPECT_EQ(FindBlastRadius(graph, "bank").affected(0).estimated_share(), 0.5);
  EXPECT_EQ(FindBlastRadius(graph, "unused").affected_size(), 0);
  EXPECT_THROW(FindBlastRadius(graph, "198.51.100.9:636"), UnknownName);
}

TEST(Outside, IsAmongTheDependencies) {
  const pb::Dependencies answer = FindDependencies(ShopWithOutside(), "web");
  EXPECT_THAT(answer.summary(), testing::Contains("Outside servers: ldap, bank, 2001:db8::1."));
  EXPECT_THAT(answer.outside(0).path(), ElementsAre("web", "orders", "auth", "198.51.100.9 port 389"));
}

TEST(Outside, IsFoundByASearchAndSoIsAHostsAddress) {
  EXPECT_EQ(Search(ShopWithOutside(), "198.51", 1).matches(0).type(), "outside");
  for (const char* text : {"fd00:0::1", "10.0.1."})
    EXPECT_EQ(Search(ShopWithOutside(), text, 1).matches(0).name(), "db1");
}

}  // namespace
}  // namespace ripplemap::query
