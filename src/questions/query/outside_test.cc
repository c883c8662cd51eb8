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

using Names = std::vector<std::optional<std::string>>;

Names InOneDomain(std::span<const Address> addresses) {
  Names names;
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
              ElementsAre("bank 25", "ldap 14", "2001:db8::1 3", "192.0.2.80 0.1", "db1:8125 0"));
  EXPECT_THAT(Groups(ListOutsideServers(ShopWithOutside(), InOneDomain)),
              ElementsAre("bank 25", "ldap 14", "*.cloud.example 3.1", "db1:8125 0"));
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
  EXPECT_THAT([&] { FindBlastRadius(graph, "198.51.100.9/24"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("ambiguous")));
}

TEST(Outside, IsAmongTheDependencies) {
  const pb::Dependencies answer = FindDependencies(ShopWithOutside(), "web");
  EXPECT_THAT(answer.summary(), testing::Contains("Outside servers: ldap, bank, 2001:db8::1."));
  EXPECT_THAT(answer.outside(0).path(), ElementsAre("web", "orders", "auth", "198.51.100.9 port 389"));
}

TEST(Outside, IncludesAListedHostsUnlistedPort) {
  pb::Map map = ShopMap();
  AddCallTo(map, "ledger", "10.0.0.3", 6379);
  const Graph graph = GraphOf(map);
  EXPECT_THAT(FindDependencies(graph, "ledger").summary(), testing::Contains("Outside servers: cron1:6379."));
  for (const char* name : {"cron1:6379", "10.0.0.3:6379"})
    EXPECT_EQ(FindBlastRadius(graph, name).possible_count(), 4) << name;
}

TEST(Outside, SaysWhenLookupsDidNotFinish) {
  const auto only_first = [](std::span<const Address> addresses) { return InOneDomain(addresses.first(1)); };
  const Graph graph = ShopWithOutside();
  const auto told = ElementsAre(testing::HasSubstr("reverse DNS lookups did not finish"));
  EXPECT_THAT(FindBlastRadius(graph, {.names = {"*.cloud.example"}}, only_first).unknowns().warnings(), told);
  EXPECT_THAT(ListOutsideServers(graph, only_first).unknowns().warnings(), told);
  EXPECT_THAT(FindDependencies(graph, "web", kNoLimit, only_first).unknowns().warnings(), told);
  EXPECT_THAT([&] { FindBlastRadius(graph, {.names = {"m9.cloud.example"}}, only_first); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("did not finish")));
  EXPECT_THAT(FindBlastRadius(graph, {.names = {"bank"}}, only_first).unknowns().warnings(), ElementsAre());
  EXPECT_THAT(FindBlastRadius(graph, {.names = {"*.cloud.example"}}, InOneDomain).unknowns().warnings(),
              ElementsAre());
}

TEST(Outside, APublicSuffixIsNoDomain) {
  const auto lookup = [](std::span<const Address>) -> Names {
    return {"bank.co.uk", "courier.co.uk", "a.shop.co.uk", "ec2-1.compute-1.amazonaws.com"};
  };
  pb::Map map;
  for (int i = 1; i <= 4; ++i) AddCallTo(map, "web", fmt::format("192.0.2.{}", i), 443);
  EXPECT_THAT(
      Groups(ListOutsideServers(GraphOf(map), lookup)),
      ElementsAre("bank.co.uk 0", "courier.co.uk 0", "*.shop.co.uk 0", "*.compute-1.amazonaws.com 0"));
}

TEST(Outside, IsFoundByASearchAndSoIsAHostsAddress) {
  EXPECT_EQ(Search(ShopWithOutside(), "198.51", 1).matches(0).type(), "outside");
  for (const char* text : {"fd00:0::1", "10.0.1."})
    EXPECT_EQ(Search(ShopWithOutside(), text, 1).matches(0).name(), "db1");
}

}  // namespace
}  // namespace ripplemap::query
