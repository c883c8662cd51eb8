#include "engine/catalog/timeline.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace ripplemap {
namespace {

constexpr SpanId kChange = 1000;
constexpr Micros kLater = SpanStart(2 * kChange);
constexpr const char* kApp = R"(hosts { name: "app" addresses: "10.0.0.1" })";

pb::Catalog Parse(const std::string& text, SpanId applied = 0) {
  pb::Catalog data;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(kApp + text, &data));
  data.mutable_applied()->set_seconds(SpanStart(applied) / kSecond + 1);
  return data;
}

std::vector<pb::Catalog> PortGivenAway(SpanId applied) {
  const std::string db = R"(services { name: "db" port: 5432 hosts: "app" })";
  return {
      Parse(db + R"(services { name: "pay" port: 8001 hosts: "app" })"),
      Parse(
          db + R"(services { name: "pay" retired: true } services { name: "wiki" port: 8001 hosts: "app" })",
          applied)};
}

ServiceId ServiceAt(const CatalogTimeline& timeline, SpanId span, uint16_t port,
                    const char* address = "10.0.0.1") {
  return timeline.At(span)->FindServer(kNoHost, {*Address::Parse(address), port}).service;
}

TEST(CatalogTimeline, APortBelongsToTheServiceOfItsTime) {
  const CatalogTimeline timeline(PortGivenAway(kChange), kLater);
  EXPECT_EQ(ServiceAt(timeline, kChange - 1, 8001), 1);
  EXPECT_EQ(ServiceAt(timeline, kChange, 8001), kNoService);
  EXPECT_EQ(ServiceAt(timeline, kChange, 5432), 0);
  EXPECT_EQ(ServiceAt(timeline, kChange + 1, 8001), 2);
  EXPECT_EQ(timeline.At(kChange - 1)->service_count(), 3);
}

TEST(CatalogTimeline, AControllerWhoseClockIsAheadDoesNotPutOffItsCatalog) {
  const CatalogTimeline timeline(PortGivenAway(5 * kChange), SpanStart(kChange));
  EXPECT_EQ(ServiceAt(timeline, kChange + 1, 8001), 2);
}

TEST(CatalogTimeline, AddressesAndProgramsThatChangeHandsAreNobodysInThatSpan) {
  const auto version = [](const char* first, const char* second, int port, SpanId applied) {
    return Parse(fmt::format(R"(
      hosts {{ name: "a" addresses: "10.0.0.{0}" }} hosts {{ name: "b" addresses: "10.0.0.{1}" }}
      services {{ name: "x" hosts: "app" program {{ unit: "u{0}" }}
                  listeners {{ address: "10.96.0.{0}" port: {2} shared: true }} }}
      services {{ name: "y" hosts: "app" program {{ unit: "u{1}" }}
                  listeners {{ address: "10.96.0.{1}" port: {2} shared: true }} }})",
                             first, second, port),
                 applied);
  };
  const CatalogTimeline timeline({version("2", "3", 80, 0), version("3", "2", 80, kChange)}, kLater);
  EXPECT_EQ(timeline.At(kChange)->FindHost(*Address::Parse("10.0.0.2")), kNoHost);
  EXPECT_EQ(ServiceAt(timeline, kChange, 80, "10.96.0.2"), kNoService);
  EXPECT_FALSE(timeline.At(kChange)->service(0).has_program());
}

TEST(CatalogTimeline, BeforeTheOldestCatalogARetiredHostStillHasItsAddress) {
  const CatalogTimeline timeline(
      {Parse(R"(hosts { name: "gone" addresses: ["10.0.0.1", "10.0.0.2"] retired: true })", kChange)},
      kLater);
  EXPECT_EQ(timeline.At(kChange - 1)->FindHost(*Address::Parse("10.0.0.2")), 1);
  EXPECT_EQ(timeline.At(kChange - 1)->FindHost(*Address::Parse("10.0.0.1")), 0);
  EXPECT_EQ(timeline.At(kChange)->FindHost(*Address::Parse("10.0.0.2")), kNoHost);
}

TEST(CatalogTimeline, ANewHostsBacklogGetsTheFirstCatalogThatHasIt) {
  const CatalogTimeline timeline({Parse(""), Parse(R"(hosts { name: "new" })", kChange)}, kLater);
  EXPECT_EQ(timeline.At(kChange - 1, 1), timeline.newest());
  EXPECT_NE(timeline.At(kChange - 1, 0), timeline.newest());
}

}  // namespace
}  // namespace ripplemap
