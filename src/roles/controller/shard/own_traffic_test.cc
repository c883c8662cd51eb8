#include "roles/controller/shard/own_traffic.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest-spi.h>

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
}

// The config doesn't say where a collector was before it moved.
TEST(KnownIssue, CallsToACollectorsFormerAddressAreUnexplained) {
  pb::Config config;
  config.add_collectors()->set_address("10.0.0.9:7420");
  pb::Map remembered;
  ASSERT_TRUE(TextFormat::ParseFromString(
      R"(unexplained { host: "agent" server_address: "10.0.0.9" port: 7420 transport: "tcp" })",
      &remembered));
  pb::Map before = remembered;
  OwnTraffic(config).RemoveFrom(before);
  ASSERT_EQ(before.unexplained_size(), 0);
  config.mutable_collectors(0)->set_address("10.0.0.10:7420");
  OwnTraffic(config).RemoveFrom(remembered);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(remembered.unexplained_size(), 0), "unexplained_size");
}

}  // namespace
}  // namespace ripplemap::controller
