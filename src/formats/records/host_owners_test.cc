// Which service an owner or an address is taken for.
#include <gtest/gtest-spi.h>

#include "formats/records/test_records.h"

namespace ripplemap::test_records {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Resolve, AWorkerIsKnownByItsProgram) {
  const OwnerRecord owner = {
      .unit = "mailer.service", .container = "0123456789abcdef", .command = "send-all-the-mail"};
  const auto services = [&](const std::string& program) {
    return OwnerOf(Resolve({WithOwners({owner}, {Call("10.0.0.2", 8002, 1)})}, program), 0).services;
  };
  EXPECT_THAT(services(R"(unit: "mailer")"), ElementsAre(kWorker));
  EXPECT_THAT(services(R"(container: "0123456789ab")"), ElementsAre(kWorker));
  EXPECT_THAT(services(R"(command: "/bin/send-all-the-mail")"), ElementsAre(kWorker));
  EXPECT_THAT(services(R"(unit: "mail")"), IsEmpty());
}

TEST(Resolve, AClientsUdpSocketOnAServicesPortDoesNotMakeItThatService) {
  const HostSpan span =
      Resolve({WithOwners({{.command = "dig\xff", .listeners = {{.port = 8000, .udp = true}}},
                           {.command = "app", .listeners = {{.port = 8000}}}},
                          {Call("10.0.0.2", 8002, 1)})});
  EXPECT_THAT(OwnerOf(span, 0).services, IsEmpty());
  EXPECT_EQ(OwnerOf(span, 0).name, "dig?");
}

TEST(Resolve, NorDoesAUdpServerThereOrItsRequests) {
  const ListenerRecord socket = {.port = 8000, .udp = true};
  ChannelRecord datagram = Request("10.0.0.1", 8000, 1);
  datagram.udp = true;
  for (const OwnerRecord& stats : {OwnerRecord{.command = "stats", .listeners = {socket}, .taken = {socket}},
                                   OwnerRecord{.unit = "stats", .listeners = {socket}}}) {
    const HostSpan span = Resolve({WithOwners({stats, {.command = "shop", .listeners = {{.port = 8000}}}},
                                              {datagram, Call("10.0.0.2", 8002, 1)})});
    ASSERT_EQ(span.channels.size(), 1U);
    EXPECT_THAT(OwnerOf(span, 0).services, IsEmpty());
    EXPECT_THAT(span.doubts, ElementsAre(IdentityDoubt{IdentityDoubt::Kind::kNeighbour, 0, "stats"}));
  }
}

TEST(Resolve, AJobIsUnknownWhileItCouldBeAServiceThatHasNoOwner) {
  const HostSpan span =
      Resolve({WithOwners({{.command = "job"}}, {Call("10.0.0.2", 8002, 1), Request("10.0.0.1", 8000, 0)})});
  EXPECT_EQ(span.channels.at(0).owner, kUnknownOwner);
}

TEST(Resolve, AnUnlistedAddressIsAServicesOnlyIfItsOwnSocketServesIt) {
  const OwnerRecord everywhere = {.command = "db", .listeners = {{.port = 8000}}};
  const OwnerRecord other = {.command = "blog", .listeners = {{.address = At("10.9.9.2"), .port = 8000}}};
  const HostSpan span = Resolve(
      {WithOwners({everywhere, other}, {Request("10.9.9.1", 8000, 1), Request("10.9.9.2", 8000, 2)})});
  ASSERT_EQ(span.channels.size(), 1);
  EXPECT_EQ(span.channels[0].requests.size(), 1);
  EXPECT_EQ(OwnerOf(span, 0).name, "db");
  EXPECT_EQ(span.other.at(0).service, kNoService);
  const UnlistedListener floating = {span.channels[0].service, {At("10.9.9.1"), 8000}};
  EXPECT_EQ(span.unlisted_listeners, std::set{floating});
}

TEST(Resolve, ACallFromAnUnlistedAddressNamesThatAddress) {
  ChannelRecord call = Call("10.0.0.2", 8000, 0);
  EXPECT_THAT(Resolve({WithOwners({}, {call})}).unlisted_sources, IsEmpty());
  call.client = At("10.9.9.1");
  const HostSpan span = Resolve({WithOwners({}, {call})});
  EXPECT_THAT(span.unlisted_sources, ElementsAre(std::pair(span.channels.at(0).service, call.client)));
}

TEST(Resolve, AListedSourceIsKeptIfItsHostCanLoseIt) {
  pb::Catalog data = SampleCatalog().data();
  data.mutable_hosts(0)->add_addresses("10.9.9.1");
  ChannelRecord call = Call("10.0.0.2", 8000, 0);
  call.client = At("10.9.9.1");
  const Batch batch = WithOwners({}, {call});
  const HostSpan span = ResolveHostSpan(Catalog(data), 0, kSpan, {&batch, 1});
  EXPECT_THAT(span.unlisted_sources, ElementsAre(std::pair(span.channels.at(0).service, call.client)));
}

TEST(Resolve, AContainerThatCallsItsOwnHostNamesItsAddress) {
  ChannelRecord call = Call("10.0.0.1", 8000, 0);
  call.client = At("172.17.0.2");
  const HostSpan span = Resolve({WithOwners({}, {call})});
  EXPECT_THAT(span.unlisted_sources, ElementsAre(std::pair(span.channels.at(0).service, call.client)));
}

TEST(Resolve, ATransparentProxysClientIsNotTakenForItsHost) {
  ChannelRecord request = Request("10.0.0.1", 8000, 0), onward = Call("10.0.0.2", 8003, 0);
  request.client = onward.client = At("192.0.2.7");
  const auto client = [&] {
    const HostSpan span = Resolve({WithOwners({}, {request, onward})});
    return std::ranges::find(span.channels, true, &Channel::inbound)->peers.at(0).host;
  };
  EXPECT_EQ(client(), kNoHost);
  (onward = request).inbound = false;
  EXPECT_EQ(client(), 0) << "this very call was made here";
}

TEST(Resolve, AContainerThatSendsNoMessageNamesItsAddress) {
  const Address box = At("172.17.0.2");
  Batch probe = WithOwners({}), pool = probe;
  probe.flows = {{Ends("172.17.0.2", "10.0.0.1", 8000), kStart, 5000, Direction::kOutbound}};
  pool.census = {{box, At("10.0.0.1"), 8000, Direction::kInbound, false, 1}};
  EXPECT_THAT(Resolve({pool}).unlisted_sources, IsEmpty());
  pool.owners = {{.container = "app", .listeners = {{box, 80}}}};
  for (const Batch& batch : {probe, pool})
    EXPECT_THAT(Resolve({batch}).unlisted_sources, ElementsAre(std::pair(ServiceId{0}, box)));
}

TEST(Resolve, AContainersPoolIsOpenThoughNoCensusHasIt) {
  Batch batch = WithOwners({}, {Call("10.0.0.2", 8003, 0)});
  std::vector<Message>& requests = batch.channels[0].requests;
  requests = {{.at = 0, .connection = 1}, {.at = 1, .connection = 2}, {.at = 2, .connection = 1}};
  const auto open = [&] {
    uint32_t count = 0;
    const HostSpan span = Resolve({batch});
    for (const OtherTraffic& other : span.other)
      count += other.kind == OtherTraffic::Kind::kOpen ? other.count : 0;
    return count;
  };
  EXPECT_EQ(open(), 0) << "they may be the end of short calls";
  requests.back().at = kSpanLength - 1;
  EXPECT_EQ(open(), 2);
  batch.census = {{At("10.0.0.1"), At("10.0.0.2"), 8003, Direction::kOutbound, false, 5}};
  EXPECT_EQ(open(), 5);
  batch.counted_flows = std::exchange(batch.census, {});
  EXPECT_EQ(open(), 0) << "they are new";
}

TEST(Resolve, AContainersAddressOrOneThatIsOnlyCalledLocallyIsNoUnlistedListener) {
  const OwnerRecord everywhere = {.command = "db", .listeners = {{.port = 8000}}};
  ChannelRecord call = Request("172.17.0.1", 8000, 0);
  call.inbound = false;
  EXPECT_TRUE(
      Resolve({WithOwners({everywhere}, {Request("172.17.0.1", 8000, 1), call})}).unlisted_listeners.empty());
  const OwnerRecord box = {.container = "db",
                           .listeners = {{At("10.0.0.1"), 8000}, {At("172.17.0.2"), 8000}}};
  const HostSpan span = Resolve({WithOwners({box}, {Request("172.17.0.2", 8000, 1)})});
  EXPECT_EQ(span.channels.size(), 1);
  EXPECT_TRUE(span.unlisted_listeners.empty());
}

TEST(Resolve, ASocketBoundToEveryAddressTakesNothingThatGoesToAContainer) {
  Batch batch = WithOwners({{.command = "db", .listeners = {{.port = 8000}}}},
                           {Request("172.17.0.2", 8000, 0), Call("172.17.0.2", 8000, 0)});
  batch.flows = {{Ends("10.0.0.2", "172.17.0.2", 8000), kStart, 5000, Direction::kInbound}};
  const auto services = [&] {
    const HostSpan span = Resolve({batch});
    std::vector<ServiceId> named;
    for (const Channel& channel : span.channels) named.push_back(channel.service);
    for (const OtherTraffic& other : span.other) named.push_back(other.service);
    return named;
  };
  EXPECT_THAT(services(), ElementsAre(0, 0, 0)) << "the address is the host's";
  batch.owners.push_back({.listeners = {{.address = At("172.17.0.2")}}});
  EXPECT_THAT(services(), ElementsAre(kNoService, kNoService, kNoService));
}

TEST(Resolve, ADnsServerTakesTheStubResolversAddressOnlyIfItAnswersThere) {
  pb::Catalog data = SampleCatalog().data();
  data.mutable_services(0)->set_port(53);
  const OwnerRecord dns = {.command = "dns", .listeners = {{.port = 53}}};
  const OwnerRecord stub = {.command = "stub", .listeners = {{At("127.0.0.53"), 53}}};
  const auto channels = [&](const std::vector<OwnerRecord>& owners) {
    const Batch batch = WithOwners(owners, {Request("127.0.0.53", 53, 1), Call("127.0.0.53", 53, 0)});
    return ResolveHostSpan(Catalog(data), 0, kSpan, std::vector{batch}).channels.size();
  };
  EXPECT_EQ(channels({stub, dns}), 0);
  EXPECT_EQ(channels({dns}), 2);
}

TEST(Resolve, AContainerHereIsNotTheOneThatAnotherHostHasAtItsAddress) {
  const ChannelRecord call = Call("172.17.0.2", 6379, 0);
  EXPECT_EQ(ResolveBesideAContainer(WithOwners({}, {call})).channels.size(), 1)
      << "other hosts may have a route to it";
  ChannelRecord arrival = call;
  arrival.inbound = true;
  const HostSpan span = ResolveBesideAContainer(WithOwners({}, {call, arrival}));
  EXPECT_THAT(span.channels, IsEmpty());
  EXPECT_EQ(span.other.at(0).peer_address, Address());
  EXPECT_EQ(span.other.at(0).server_port, 6379);
}

TEST(Resolve, AContainerHasTheServiceOfTheProxyThatPublishesItsPort) {
  const auto services_behind = [](const std::string& proxy) {
    const HostSpan span = Resolve({WithOwners({{.command = proxy, .listeners = {{.port = 8001}}},
                                               {.container = "box", .listeners = {{At("172.17.0.2"), 80}}}},
                                              {Request("127.0.0.1", 8001, 1), Call("172.17.0.2", 80, 1),
                                               Request("172.17.0.2", 80, 2), Call("10.0.0.2", 8002, 2)})});
    return OwnerOf(span, 0).services;
  };
  EXPECT_THAT(services_behind("docker-proxy"), ElementsAre(1));
  EXPECT_THAT(services_behind("nginx"), IsEmpty());
}

TEST(Resolve, NorAreItsCallsThatHosts) {
  ChannelRecord call = Call("10.0.0.1", 8000, 0);
  call.client = At("172.17.0.2");
  ChannelRecord arrival = call;
  arrival.inbound = true;
  const HostSpan span = ResolveBesideAContainer(WithOwners({}, {call, arrival}));
  for (const Channel& channel : span.channels) EXPECT_EQ(channel.peers.at(0).host, 0);
  EXPECT_THAT(span.unlisted_sources, ElementsAre(std::pair(ServiceId{0}, call.client)));
}

// A container's port 80 is published as s1's. It is also called at its own port 81.
class SecondPort : public testing::TestWithParam<bool> {
 protected:
  SecondPort() {
    if (const bool proxied = GetParam(); proxied) {
      batch_.owners.push_back({.command = "docker-proxy", .listeners = {{.port = 8001}}});
      batch_.channels.insert(batch_.channels.end(), {Request("127.0.0.1", 8001, 3), Call("172.17.0.2", 80, 3),
                                                     Request("172.17.0.2", 80, 1)});
    } else {
      batch_.owners[0].listeners.push_back({At("10.0.0.1"), 8001});
      batch_.channels.push_back(Request("10.0.0.1", 8001, 1));
    }
  }
  std::vector<ServiceId> Callers() const { return OwnerOf(Resolve({batch_}), 0).services; }

  Batch batch_ =
      WithOwners({{.container = "box", .listeners = {{At("172.17.0.2"), 80}, {At("172.17.0.2"), 81}}},
                  {.listeners = {{.address = At("172.17.0.2")}}}},
                 {Request("172.17.0.2", 81, 1), Call("10.0.0.2", 8002, 1)});
};
INSTANTIATE_TEST_SUITE_P(ByNatOrProxy, SecondPort, testing::Bool());

TEST_P(SecondPort, MayBeAnotherServicesSoTheOwnerIsUnknown) {
  EXPECT_EQ(Resolve({batch_}).channels.at(0).owner, kUnknownOwner);
}

TEST_P(SecondPort, RaisesNoDoubtIfTheOtherServicesHaveOwners) {
  batch_.owners.push_back({.listeners = {{.port = 8000}, {.port = 8002}, {.port = 8003}}});
  EXPECT_THAT(Callers(), ElementsAre(1));
}

TEST_P(SecondPort, RaisesNoDoubtIfItIsPublishedUnderAnUnlistedName) {
  batch_.owners[0].listeners.push_back({At("10.0.0.1"), 9090});
  batch_.channels[0] = Request("10.0.0.1", 9090, 1);
  EXPECT_THAT(Callers(), ElementsAre(1));
}

TEST_P(SecondPort, RaisesNoDoubtWhileItIsIdle) {
  batch_.channels.erase(batch_.channels.begin());
  EXPECT_THAT(Callers(), ElementsAre(1));
}

TEST_P(SecondPort, KnownIssueAPortForMetricsCostsTheServiceTheSpansCalls) {
  batch_.owners[0].listeners[1].port = 9100;
  batch_.channels[0] = Request("172.17.0.2", 9100, 1);
  const uint32_t caller = Resolve({batch_}).channels.at(0).owner;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(caller, kUnknownOwner), "caller");
}

TEST(Resolve, ANamedContainerIsInDoubtWhileItMayServeAPublishedPortThatNobodyDials) {
  const Batch batch = WithOwners({{.container = "box", .listeners = {{At("172.17.0.2"), 81}}},
                                  {.listeners = {{.address = At("172.17.0.2")}}}},
                                 {Request("172.17.0.2", 81, 1), Call("10.0.0.2", 8002, 1)});
  const HostSpan span = Resolve({batch}, R"(container: "box")");
  EXPECT_EQ(span.channels.at(0).owner, kUnknownOwner);
}

TEST(Resolve, AWorkloadThatTookAServicesSocketIsShownAsItself) {
  const ListenerRecord socket = {At("10.0.0.1"), 8001};
  const Batch batch = WithOwners({{.container = "billing", .listeners = {socket}, .taken = {socket}}},
                                 {Request("10.0.0.1", 8001, 1), Call("10.0.0.2", 8002, 1)});
  const HostSpan span = Resolve({batch});
  EXPECT_THAT(OwnerOf(span, 0).services, IsEmpty());
  EXPECT_EQ(OwnerOf(span, 0).name, "billing");
  EXPECT_THAT(span.doubts, ElementsAre(IdentityDoubt{IdentityDoubt::Kind::kStranger, 1, "billing"}));
}

TEST(Resolve, RequestsGoToTheProcessThatIsTheirServiceAlone) {
  const HostSpan span =
      Resolve({WithOwners({{.listeners = {{.port = 8001}, {.port = 8002}}}, {.listeners = {{.port = 8001}}}},
                          {Request("10.0.0.1", 8001, 1)})});
  EXPECT_THAT(OwnerOf(span, 0).services, ElementsAre(1));
}

// Port 8001 is redirected to it.
Batch BehindARedirect() {
  const ListenerRecord name = {At("10.0.0.1"), 8001};
  return WithOwners({{.command = "page", .listeners = {{.port = 9000}, name}, .learned = {name}}},
                    {Request("10.0.0.1", 8001, 1), Call("10.0.0.2", 8002, 1)});
}

TEST(Resolve, ANameThatOnlyTrafficShowsMakesNoProcessAService) {
  const HostSpan span = Resolve({BehindARedirect()});
  EXPECT_EQ(span.channels.at(0).owner, kUnknownOwner);
  EXPECT_THAT(span.doubts, ElementsAre(IdentityDoubt{IdentityDoubt::Kind::kUnnamed, 1, "page"}));
}

TEST(Resolve, NorDoItsCallsGoToANeighbourWithItsCommand) {
  EXPECT_THAT(OwnerOf(Resolve({BehindARedirect()}, R"(command: "page")"), 0).services,
              ElementsAre(1, kWorker));
}

TEST(Resolve, ItIsTheServiceOnceTheCatalogNamesIt) {
  pb::Catalog data = SampleCatalog().data();
  data.mutable_services(1)->mutable_program()->set_command("page");
  const HostSpan span = ResolveHostSpan(Catalog(data), 0, kSpan, std::vector{BehindARedirect()});
  EXPECT_THAT(OwnerOf(span, 0).services, ElementsAre(1));
  EXPECT_THAT(span.doubts, IsEmpty());
}

TEST(Resolve, AServiceWithNoProcessMayBeInAnUnwatchedGuest) {
  const auto doubted = testing::Contains(IdentityDoubt{IdentityDoubt::Kind::kUnfound, kWorker});
  EXPECT_THAT(Resolve({WithOwners({{.has_unwatched_guests = true}})}).doubts, doubted);
  EXPECT_THAT(Resolve({WithOwners({{.unit = "mailer.service"}, {.has_unwatched_guests = true}})}).doubts,
              testing::Not(doubted));
  EXPECT_THAT(Resolve({WithOwners({{}})}).doubts, IsEmpty());
}

TEST(Resolve, ATransparentProxysClientStaysAnotherHostsContainer) {
  ChannelRecord request = Request("10.0.0.1", 8000, 0), onward = Call("10.0.0.3", 8003, 0);
  request.client = onward.client = At("172.17.0.2");
  Batch batch = WithOwners({}, {request, onward, Call("172.17.0.2", 6379, 0)});
  batch.census = {{request.client, request.server, 8000, Direction::kInbound, false, 1}};
  const HostSpan span = ResolveBesideAContainer(batch);
  std::vector<std::pair<ServiceId, HostId>> peers;
  for (const Channel& channel : span.channels) peers.emplace_back(channel.service, channel.peers.at(0).host);
  EXPECT_THAT(peers, ElementsAre(std::pair(3, 2), std::pair(4, 1), std::pair(0, 1)));
  EXPECT_EQ(span.other.at(0).peer, 1);
}

TEST(Resolve, TheIdlePoolOfAContainerThatMakesCallsHereIsNotAnotherHosts) {
  ChannelRecord call = Call("10.0.0.3", 8003, 0);
  call.client = At("172.17.0.2");
  Batch batch = WithOwners({}, {call});
  batch.census = {{call.client, At("10.0.0.1"), 8000, Direction::kInbound, false, 1}};
  EXPECT_EQ(ResolveBesideAContainer(batch).other.at(0).peer, 0);
}

TEST(Resolve, ACallToATransparentProxysClientIsNotOneToTheSamePortHere) {
  ChannelRecord onward = Call("10.0.0.3", 8003, 0);
  onward.client = At("192.0.2.7");
  const HostSpan span = Resolve(
      {WithOwners({{.command = "db", .listeners = {{.port = 8000}}}}, {onward, Call("192.0.2.7", 8000, 0)})});
  ASSERT_EQ(span.channels.size(), 1);
  EXPECT_EQ(span.other.at(0).peer_address, onward.client);
}

TEST(Resolve, AnAddressThatHasFloatedFromAnotherInstanceStillLeadsToTheService) {
  const HostSpan span = Resolve({WithOwners({}, {Request("10.0.0.2", 8001, 0)})});
  EXPECT_EQ(span.channels.at(0).service, 1);
}

TEST(Resolve, AContainersAddressThatTwoServicesHadInOneSpanNamesNeither) {
  const ListenerRecord inside = {At("172.17.0.2"), 80};
  const auto published = [&](const char* name, uint16_t port) {
    return OwnerRecord{.container = name, .listeners = {{At("10.0.0.1"), port}, inside}};
  };
  pb::Catalog data = SampleCatalog().data();
  for (const int id : {0, 1}) {
    pb::Catalog::Listener& listener = *data.mutable_services(id)->add_listeners();
    listener.set_address(id == 0 ? "10.0.0.1" : "127.0.0.1");
    listener.set_port(80);
  }
  OwnerRecord first = published("a", 80);
  OwnerRecord second = published("b", 80);
  second.listeners[0].address = At("127.0.0.1");
  const std::vector batches = {WithOwners({first, second}, {Request("172.17.0.2", 80, 0)})};
  EXPECT_THAT(ResolveHostSpan(Catalog(data), 0, kSpan, batches).channels, IsEmpty());
}

}  // namespace
}  // namespace ripplemap::test_records
