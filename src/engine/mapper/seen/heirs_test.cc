// Clients stay listed for a day, whatever happens to the catalog.
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAre;

TEST_F(Clients, OfARenamedServiceHaveTheirWholeRateAtOnce) {
  flows_[kApp].push_back(RequestsTo(kFront));
  flows_[kData] = {RequestsTo(kStore)};
  Pass(kHour);
  const auto depot = static_cast<ServiceId>(edited_.services_size());
  edited_.mutable_services(kStore)->set_retired(true);
  AddService("depot", 8003);
  edited_.mutable_applied()->set_seconds(SpanStart(span_) / kSecond);
  flows_[kApp][0].set_service(depot);
  flows_[kData][0].set_service(depot);
  Apply();
  Restart();
  Prove(ClaimOf(kFront, ClaimKind::kCalls, depot));
  EXPECT_NEAR(map_.edges(0).calls_per_request(), 1, 0.1);
  EXPECT_NEAR(map_.requests_per_s().at("depot"), 10, 1);
}

TEST_F(Clients, OfARenamedServiceHaveTheirWholeRateThoughTheMapperRestartsFirst) {
  flows_[kApp].push_back(RequestsTo(kFront));
  flows_[kData] = {RequestsTo(kStore)};
  Pass(kHour);
  const auto depot = static_cast<ServiceId>(edited_.services_size());
  edited_.mutable_services(kStore)->set_retired(true);
  AddService("depot", 8003);
  edited_.mutable_applied()->set_seconds(SpanStart(span_) / kSecond);
  edited_.set_version(edited_.version() + 1);
  mapper_->SetCatalog(catalog_ = std::make_shared<const Catalog>(edited_));
  Restart();
  flows_[kApp][0].set_service(depot);
  flows_[kData][0].set_service(depot);
  Pass(kMinute);
  Prove(ClaimOf(kFront, ClaimKind::kCalls, depot));
  EXPECT_NEAR(map_.edges(0).calls_per_request(), 1, 0.1);
  EXPECT_NEAR(map_.requests_per_s().at("depot"), 10, 1);
}

TEST_F(Clients, FollowARenamedServiceForADay) {
  SeeOnce(VisitTo(kStore));
  flows_[kApp].clear();
  edited_.mutable_services(kStore)->set_retired(true);
  AddService("depot", 8003);
  AddService("other", 8005);
  Apply();
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > depot", "11.0.0.1 > depot"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), IsEmpty());
}

TEST_F(Clients, FollowARenamedHost) {
  Pass(kMinute);
  flows_.erase(kApp);
  (*edited_.add_hosts() = edited_.hosts(kApp)).set_name("web");
  edited_.mutable_hosts(kApp)->set_retired(true);
  for (const ServiceId id : {kFront, kSide})
    edited_.mutable_services(static_cast<int>(id))->set_hosts(0, "web");
  Apply();
  EXPECT_THAT(Seen(), ElementsAre("web > store"));
}

TEST_F(Clients, OnARetiredHostStayForADayByItsAddress) {
  Pass(kMinute);
  flows_.erase(kApp);
  edited_.mutable_hosts(kApp)->set_retired(true);
  for (const ServiceId id : {kFront, kSide})
    edited_.mutable_services(static_cast<int>(id))->set_retired(true);
  Apply();
  Restart();
  Pass(2 * kHour);
  EXPECT_THAT(Seen(), ElementsAre(edited_.hosts(kApp).addresses(0) + " > store"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), IsEmpty());
}

TEST_F(Clients, GetTheirHostsNameOnceTheCatalogHasIt) {
  SeeOnce(VisitTo(kStore));
  edited_.mutable_hosts(kEdge)->add_addresses("11.0.0.1");
  Apply();
  EXPECT_THAT(Seen(), Contains("edge > store"));
}

TEST_F(Clients, OfAnUnlistedSocketGoToTheServiceThatIsListedLater) {
  pb::HostSummary::Flow flow = VisitTo(kNoService);
  flow.set_address(BytesOf("10.0.0.2"));
  flow.set_port(6379);
  SeeOnce(flow);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > 10.0.0.2"));
  Restart();
  AddService("cache", 6379);
  Apply();
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > cache"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), Not(Contains("11.0.0.1 > cache")));
}

TEST_F(Clients, FollowAPortThatIsSplitOffAListedServiceForADay) {
  SeeOnce(VisitTo(kStore));
  edited_.mutable_services(kStore)->set_port(8009);
  Apply();
  SeeOnce(VisitTo(kStore, "11.0.0.2"));
  Restart();
  AddService("depot", 8003);
  Apply();
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > store", "11.0.0.1 > store", "11.0.0.2 > store",
                                           "app > depot", "11.0.0.1 > depot"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), ElementsAre("app > store"));
}

TEST_F(Clients, FollowAPortThatWasSplitOffBeforeTheirCallsWereRead) {
  flows_ = {{kEdge, {}}};
  Pass(kMinute);
  const SpanId split = span_;
  edited_.mutable_services(kStore)->set_port(8009);
  AddService("depot", 8003);
  edited_.mutable_applied()->set_seconds(SpanStart(split) / kSecond);
  Apply();
  Pass(10 * kMinute);
  Restart();
  const auto tell = [&](HostId host, SpanId span, const pb::HostSummary::Flow& flow) {
    pb::HostReport report;
    report.set_host(host);
    report.set_span(span);
    *report.mutable_sightings()->add_flows() = flow;
    mapper_->Absorb(report);
  };
  tell(kData, split - 2, At("", 8003, VisitTo(kStore)));
  tell(kData, split + 1, At("", 8009, VisitTo(kStore, "11.0.0.2")));
  pb::HostSummary::Flow requests = At("", 8003, RequestsTo(kStore));
  requests.add_clients(kEdge);
  tell(kData, split - 1, requests);  // out of turn
  tell(kApp, split - 1, At("", 8003, CallsBy({kFront}, kStore)));
  Pass(kMinute);
  EXPECT_THAT(Seen(), testing::IsSupersetOf({"11.0.0.1 > depot", "edge > depot", "app > depot"}));
  EXPECT_THAT(Seen(), Not(Contains("11.0.0.2 > depot")));
}

TEST_F(Clients, StayWithAPortThatIsSplitOffThoughItsServiceThenRetires) {
  SeeOnce(VisitTo(kStore));
  edited_.mutable_services(kStore)->set_port(8009);
  AddService("depot", 8003);
  Apply();
  edited_.mutable_services(kStore)->set_retired(true);
  Apply();
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > depot"));
}

TEST_F(Clients, OfAnotherPortDontFollowOneThatIsSplitOff) {
  edited_.mutable_services(kStore)->add_listeners()->set_port(9100);
  Apply();
  SeeOnce(At("", 9100, VisitTo(kStore)));
  edited_.mutable_services(kStore)->clear_listeners();
  AddService("metrics", 9100);
  Apply();
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > store", "11.0.0.1 > store", "11.0.0.1 > metrics"));
}

TEST_F(Clients, DontPassToAServiceThatTakesThePlaceOfOneThatHasMoved) {
  Pass(kMinute);
  edited_.mutable_services(kStore)->set_hosts(0, "edge");
  AddService("depot", 8003);
  Apply();
  EXPECT_THAT(Seen(), ElementsAre("app > store"));
}

TEST_F(Clients, OfAServerThatIsListedLaterAreListedOnceUnderItsName) {
  flows_[kApp] = {At("10.0.0.2", 6379, CallsBy({kFront}, kNoService))};
  Pass(kMinute);
  const auto cache = static_cast<ServiceId>(edited_.services_size());
  AddService("cache", 6379);
  flows_[kApp] = {CallsBy({kFront}, cache)};
  Apply();
  EXPECT_THAT(Seen(), ElementsAre("app > cache"));
  Prove(ClaimOf(kFront, ClaimKind::kCalls, cache));
  EXPECT_THAT(Seen(), IsEmpty());
}

class ClientsOfASharedAddress : public Clients {
 protected:
  void MoveItToAnotherHostsEntry() {
    pb::Catalog::Listener shared;
    shared.set_address("10.96.0.1");
    shared.set_port(7001);
    shared.set_shared(true);
    *edited_.mutable_services(kStore)->add_listeners() = shared;
    Apply();
    SeeOnce(At("10.96.0.1", 7001, VisitTo(kStore)));
    edited_.mutable_services(kStore)->clear_listeners();
    AddService("depot", 8009);
    edited_.mutable_services()->rbegin()->set_hosts(0, "app");
    *edited_.mutable_services()->rbegin()->add_listeners() = shared;
  }
};

TEST_F(ClientsOfASharedAddress, FollowItToAnotherHost) {
  MoveItToAnotherHostsEntry();
  Apply();
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > depot"));
}

TEST_F(ClientsOfASharedAddress, FollowItThoughItsFormerServiceMovesToo) {
  MoveItToAnotherHostsEntry();
  edited_.mutable_services(kStore)->set_hosts(0, "app");
  Apply();
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > depot"));
}

}  // namespace
}  // namespace ripplemap
