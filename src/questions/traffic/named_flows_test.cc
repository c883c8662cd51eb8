#include "questions/traffic/named_flows.h"

#include <gmock/gmock.h>

#include "formats/records/testing/sample_catalog.h"
#include "questions/query/saved_maps.h"

namespace ripplemap::traffic {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FlowsOfAService : public testing::Test {
 protected:
  FlowsOfAService() { Apply(); }

  void Apply() {
    pb::Map& map = maps_.emplace_back();
    catalog_.set_version(maps_.size());
    catalog_.mutable_applied()->set_seconds(100 * (std::ssize(maps_) - 1));
    map.set_version(maps_.size());
    map.mutable_published()->set_seconds(catalog_.applied().seconds() + 1);
    *map.mutable_catalog() = catalog_;
  }

  void Add(const std::string& name, uint32_t port, const std::string& host = "h0") {
    pb::Catalog::Service& service = *catalog_.add_services();
    service.set_name(name);
    service.set_port(port);
    service.add_hosts(host);
    Apply();
  }

  // The line for a call that h0 took under the first catalog, if it is the service's.
  std::string Query(const std::string& service, uint16_t port, const char* server = "10.0.0.1") {
    query::SavedMaps control(maps_, {});
    const CatalogHistory history(control, 0);
    NamedFlows flows(history, {.service = history.newest().FindService(service)});
    const Endpoints ends = {*Address::Parse("10.0.0.3"), *Address::Parse(server), 40000, port};
    std::string lines =
        flows.Lines({.header = {.piece = {.span = 1, .host = "h0"}},
                     .flows = {{.ends = ends, .start = 5 * kSecond, .direction = Direction::kInbound}}},
                    /*complete=*/true);
    notes_ = flows.Notes();
    return lines;
  }

  pb::Catalog catalog_ = SampleCatalog().data();
  std::vector<pb::Map> maps_;
  std::vector<std::string> notes_;
};

TEST_F(FlowsOfAService, IncludeThoseFromBeforeARenameThoughThePortThenChanges) {
  catalog_.mutable_services(1)->set_retired(true);
  Add("ledger", 8001);
  EXPECT_THAT(Query("ledger", 8001), HasSubstr(R"("service":"s1")"));
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("1 of the records")));
  catalog_.mutable_services(4)->set_port(9000);
  Apply();
  EXPECT_NE(Query("ledger", 8001), "");
  EXPECT_EQ(Query("ledger", 8002), "");
  EXPECT_THAT(notes_, IsEmpty());
}

TEST_F(FlowsOfAService, FollowItsRenamedHost) {
  for (pb::Catalog::Service& service : *catalog_.mutable_services()) service.set_retired(true);
  (*catalog_.add_hosts() = catalog_.hosts(0)).set_name("web");
  catalog_.mutable_hosts(0)->set_retired(true);
  Add("ledger", 8001, "web");
  EXPECT_NE(Query("ledger", 8001), "");
}

TEST_F(FlowsOfAService, IncludeThoseFromBeforeItWasListed) {
  Add("cache", 6379);
  EXPECT_NE(Query("cache", 6379), "");
}

TEST_F(FlowsOfAService, StayWithItIfItOnlyGivesUpThePort) {
  catalog_.mutable_services(1)->set_port(9000);
  Add("ledger", 8001);
  EXPECT_NE(Query("s1", 8001), "");
  EXPECT_EQ(Query("ledger", 8001), "");
  EXPECT_THAT(notes_, ElementsAre(HasSubstr("see --service s1")));
}

TEST_F(FlowsOfAService, FollowASharedAddressToAnotherHostButNotAContainers) {
  pb::Catalog::Service& service = *catalog_.add_services();
  service.set_name("ledger");
  service.add_hosts("h1");
  for (const bool shared : {false, true}) {
    pb::Catalog::Listener& listener = *service.add_listeners();
    listener.set_address(shared ? "10.96.0.1" : "172.17.0.2");
    listener.set_port(7001);
    listener.set_shared(shared);
  }
  Apply();
  EXPECT_NE(Query("ledger", 7001, "10.96.0.1"), "");
  EXPECT_EQ(Query("ledger", 7001, "172.17.0.2"), "");
}

}  // namespace
}  // namespace ripplemap::traffic
