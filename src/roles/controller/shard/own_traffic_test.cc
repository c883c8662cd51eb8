#include "roles/controller/shard/own_traffic.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace ripplemap::controller {
namespace {

using google::protobuf::TextFormat;

TEST(OwnTraffic, OnlyTcpToTheClustersOwnPortsIsLeftOut) {
  pb::Config config;
  ASSERT_TRUE(TextFormat::ParseFromString(R"(
      collectors { address: "10.0.0.9:7420" }
      controllers { address: "control.example:7440" })",
                                          &config));
  pb::Map map;
  ASSERT_TRUE(TextFormat::ParseFromString(R"(
      unexplained { host: "agent" server_address: "10.0.0.9" port: 7420 transport: "tcp" }
      unexplained { host: "by name" server_address: "10.0.0.8" port: 7440 transport: "pooled" }
      unexplained { client_address: "10.0.0.7" server_address: "10.0.0.1" port: 7400 transport: "tcp" }
      unexplained { host: "other address" server_address: "10.0.0.8" port: 7420 transport: "tcp" }
      unexplained { host: "other port" server_address: "10.0.0.9" port: 22 transport: "tcp" }
      unexplained { host: "udp" server_address: "10.0.0.9" port: 7420 transport: "udp" }
      unexplained { host: "service" to: "shop" port: 7440 transport: "tcp" })",
                                          &map));
  OwnTraffic(config).RemoveFrom(map);
  std::vector<std::string> kept;
  for (const pb::Unexplained& traffic : map.unexplained()) kept.push_back(traffic.host());
  EXPECT_THAT(kept, testing::ElementsAre("other address", "other port", "udp", "service"));
  EXPECT_THAT(OwnTraffic(config).Sockets(),
              testing::ElementsAre(Destination{Address::FromV4(0x0a000009), 7420}));
}

TEST(OwnTraffic, TheSocketsBehindEtcdsGatesAreLeftOut) {
  pb::Map map;
  ASSERT_TRUE(TextFormat::ParseFromString(R"(
      unexplained { host: "clients" server_address: "clients:0" transport: "unix" }
      unexplained { host: "members" server_address: "members:0" transport: "unix" }
      unexplained { host: "pooler" server_address: "/run/pooler" transport: "unix" }
      unlisted_servers { path: "clients:0" }
      unlisted_servers { path: "/run/pooler" })",
                                          &map));
  OwnTraffic().RemoveFrom(map);
  EXPECT_THAT(map.unexplained(), testing::ElementsAre(testing::Property(&pb::Unexplained::host, "pooler")));
  EXPECT_EQ(map.unlisted_servers_size(), 1);
}

}  // namespace
}  // namespace ripplemap::controller
