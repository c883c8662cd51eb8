#include <gmock/gmock.h>

#include "engine/catalog/test_leases.h"
#include "questions/query/saved_maps.h"
#include "questions/traffic/named_flows.h"

namespace ripplemap::traffic {
namespace {

using testing::HasSubstr;

TEST(LeaseHistory, AFlowIsNamedByALeaseThatOnlyAnEarlierMapHas) {
  std::vector<pb::Map> maps(2);
  for (int i = 0; i < 2; ++i) {
    maps[i].set_version(i + 1);
    maps[i].mutable_published()->set_seconds(2000 + i * 4000);
    *maps[i].mutable_catalog() = PodCatalog();
  }
  pb::Leases& newest = *maps[1].mutable_catalog()->mutable_leases();
  newest.set_kept_from_us(2400 * kSecond);
  newest.mutable_instances()->DeleteSubrange(2, 2);
  query::SavedMaps control(maps, {});
  const CatalogHistory history(control, 0);
  const auto line_at = [&](Micros time) {
    const FlowRecord flow{.ends = {.server = Address::Parse("10.244.2.5").value(), .server_port = 80},
                          .start = time};
    return NamedFlows(history, {}).Lines({.header = {.piece = {SpanOf(time), "n1"}}, .flows = {flow}}, true);
  };
  EXPECT_THAT(line_at(900 * kSecond), HasSubstr(R"("service":"orders")"));
  EXPECT_THAT(line_at(1001 * kSecond), testing::Not(HasSubstr("service")));
  EXPECT_THAT(line_at(1100 * kSecond), HasSubstr(R"("service":"billing","source")"));
  EXPECT_THAT(line_at(2100 * kSecond), HasSubstr(R"("service":"billing","unvouched":true)"));
}

}  // namespace
}  // namespace ripplemap::traffic
