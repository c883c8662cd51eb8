#include "formats/records/resolve.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "formats/records/merge_by_time.h"
#include "formats/records/testing/sample_catalog.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SpanId kSpan = 100;
constexpr Micros kStart = SpanStart(kSpan) + kSecond;
constexpr Coin kMark = {.odds = 2048, .hold_us = 1750, .marked = true};
constexpr ServiceId kWorker = 4;

Address At(const char* text) { return *Address::Parse(text); }

Endpoints Ends(const char* client, const char* server, uint16_t port) {
  return {At(client), At(server), 40000, port};
}

// The records are h0's, which also runs a worker.
HostSpan Resolve(const std::vector<Batch>& batches, const std::string& program = R"(unit: "mailer")") {
  pb::Catalog data = SampleCatalog().data();
  google::protobuf::TextFormat::MergeFromString(
      R"(services { name: "worker" hosts: "h0" program {)" + program + "}}", &data);
  return ResolveHostSpan(Catalog(data), 0, kSpan, batches);
}

HostSpan ResolveFlows(std::vector<FlowRecord> flows, std::vector<FlowRecord> lone_trials = {}) {
  return Resolve({{.flows = std::move(flows)},
                  {.header = {.source = Source::kInjector}, .flows = std::move(lone_trials)}});
}

Batch WithOwners(std::vector<OwnerRecord> owners, std::vector<ChannelRecord> channels = {}) {
  return {
      .header = {.sensor = Sensor::kOwners}, .owners = std::move(owners), .channels = std::move(channels)};
}

FlowRecord Inbound(Micros start, StartKind kind = StartKind::kConnection, Coin coin = {}) {
  return {Ends("10.0.0.3", "10.0.0.1", 8001), start, 5000, Direction::kInbound, kind, coin};
}

ChannelRecord Call(const char* server, uint16_t port, uint32_t owner, Offset at = 0) {
  return {.client = At("10.0.0.1"),
          .server = At(server),
          .server_port = port,
          .owner = owner,
          .request_count = 1,
          .requests = {{.at = at}}};
}

ChannelRecord Request(const char* server, uint16_t port, uint32_t owner) {
  ChannelRecord channel = Call(server, port, owner);
  channel.client = At("10.0.0.3");
  channel.inbound = true;
  return channel;
}

const Owner& OwnerOf(const HostSpan& span, size_t channel) {
  return span.owners.at(span.channels.at(channel).owner);
}

TEST(Resolve, DatagramsThatTheAgentOnlyCountedHaveNoDirection) {
  ChannelRecord doubted = Call("10.0.0.1", 8001, 0);
  doubted.udp = true;
  doubted.requests.clear();
  doubted.recorded_until = 0;
  EXPECT_EQ(Resolve({WithOwners({}, {doubted})}).channels.at(0).uses.at(0).doubt, Doubt::kDirection);
  EXPECT_EQ(Resolve({{.channels = {doubted}}}).other.at(0).doubt, Doubt::kDirection)
      << "with only connections";
}

TEST(Resolve, AConnectionIsARequestAndAReply) {
  const HostSpan span = ResolveFlows({Inbound(kStart, StartKind::kConnection, kMark)});
  ASSERT_EQ(span.channels.size(), 1);
  const Channel& channel = span.channels[0];
  EXPECT_EQ(span.sensor, Sensor::kConnections);
  EXPECT_EQ(channel.service, 1);
  EXPECT_EQ(channel.peers.at(0).host, 2);
  EXPECT_EQ(channel.requests.at(0).at, kSecond);
  EXPECT_EQ(channel.replies.at(0).at, kSecond + 5000);
  EXPECT_EQ(channel.trials.at(0).name, ConnectionName(0, 40000));
  EXPECT_THAT(span.other, IsEmpty());
}

TEST(Resolve, OffsetsAllowForTheRecordClocksError) {
  const HostSpan span = Resolve({{.header = {.clock_error = kHour}, .flows = {Inbound(kStart + kHour)}}});
  EXPECT_EQ(span.channels.at(0).requests.at(0).at, kSecond);
}

TEST(Resolve, TheFirstFormatsCoinsAreNotUsed) {
  const HostSpan span = Resolve({{.header = {.format = BatchFormat::kRmb1},
                                  .flows = {Inbound(kStart, StartKind::kConnection, kMark)}}});
  EXPECT_EQ(span.channels.at(0).requests.size(), 1);
  EXPECT_THAT(span.channels.at(0).trials, IsEmpty());
}

TEST(Resolve, ALocalConnectionIsInTwoChannelsWithItsCoinOnTheAcceptingEnd) {
  const HostSpan span = ResolveFlows(
      {{Ends("127.0.0.1", "127.0.0.1", 8000), kStart, 70, Direction::kLocal, StartKind::kConnection, kMark}});
  ASSERT_EQ(span.channels.size(), 2);
  for (const Channel& channel : span.channels) {
    EXPECT_EQ(channel.peers.at(0).host, 0);
    EXPECT_EQ(channel.trials.size(), channel.inbound ? 1 : 0);
  }
}

TEST(Resolve, AnUnknownClientIsStillARequest) {
  const FlowRecord flow = {Ends("192.0.2.1", "10.0.0.1", 8000), kStart, 70, Direction::kInbound};
  const HostSpan span = ResolveFlows({flow, flow});
  EXPECT_EQ(span.channels.at(0).peers.at(0).host, kNoHost);
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].kind, OtherTraffic::Kind::kOutside);
  EXPECT_EQ(span.other[0].count, 2);
}

TEST(Resolve, ARefusedHandshakeCountsNowhere) {
  const FlowRecord flow = {
      .ends = Ends("192.0.2.1", "10.0.0.1", 8000), .direction = Direction::kInbound, .refused = true};
  for (const Sensor sensor : {Sensor::kConnections, Sensor::kOwners}) {
    const HostSpan span = Resolve({{.header = {.sensor = sensor}, .flows = {flow}}});
    EXPECT_THAT(span.channels, IsEmpty());
    EXPECT_THAT(span.other, IsEmpty());
  }
}

TEST(Resolve, ALoneTrialJoinsTheNearestUseOfItsPortWhichTakesTheStartBeforeTheHold) {
  const HostSpan span = ResolveFlows({Inbound(kStart - 300 * kMillisecond), Inbound(kStart + 1750)},
                                     {Inbound(kStart, StartKind::kTrialOnly, kMark)});
  const Channel& channel = span.channels.at(0);
  ASSERT_EQ(channel.trials.size(), 1);
  EXPECT_EQ(channel.trials[0].at, kSecond);
  EXPECT_EQ(channel.requests.at(1).at, kSecond);
  EXPECT_EQ(channel.replies.at(1).at, kSecond + 6750);
}

TEST(Resolve, ALoneTrialAtTheEdgeOfTheSpanIsNotUsedWhateverItsCoin) {
  const Micros late = SpanStart(kSpan + 1) - kMillisecond;
  const HostSpan span =
      ResolveFlows({Inbound(late)}, {Inbound(late, StartKind::kTrialOnly, {2048, 1750, false})});
  EXPECT_THAT(span.channels.at(0).trials, IsEmpty());
}

TEST(Resolve, MergesAnOwnersCallsToOneServiceAcrossBatches) {
  const OwnerRecord app = {.unit = "app.service", .listeners = {{.port = 8000}, {.port = 9999}}};
  ChannelRecord thinned = Call("10.0.0.3", 8002, 2, 5);
  thinned.recorded_until = 50;
  thinned.request_count = 9;
  const HostSpan span =
      Resolve({WithOwners({app}, {Call("10.0.0.2", 8002, 1, 7), Call("10.0.0.2", 8002, 1, 50)}),
               WithOwners({{.command = "sh"}, app}, {thinned})});
  ASSERT_EQ(span.channels.size(), 1);
  const Channel& channel = span.channels[0];
  EXPECT_THAT(OwnerOf(span, 0).services, ElementsAre(0));
  EXPECT_EQ(channel.recorded_until, 50);
  ASSERT_EQ(channel.requests.size(), 2);
  EXPECT_EQ(channel.peers.at(channel.requests[0].peer).host, 2);
  EXPECT_EQ(channel.peers.at(channel.requests[0].peer).requests, 9);
  EXPECT_EQ(channel.requests[1].at, 7);
}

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

TEST(Resolve, ListsUncataloguedServersAndIdlePoolsWithTheirOwner) {
  ChannelRecord lookup = Call("192.0.2.53", 53, 1);
  lookup.udp = true;
  Batch batch = WithOwners({{.command = "job"}}, {lookup});
  batch.census = {{At("10.0.0.1"), At("10.0.0.2"), 8003, Direction::kOutbound, false, 8, 1}};
  const HostSpan span = Resolve({batch});
  ASSERT_EQ(span.other.size(), 2);
  EXPECT_EQ(span.other[0].kind, OtherTraffic::Kind::kUdp);
  EXPECT_EQ(span.other[1].kind, OtherTraffic::Kind::kOpen);
  EXPECT_EQ(span.other[1].count, 8);
  for (const OtherTraffic& traffic : span.other) EXPECT_EQ(span.owners.at(traffic.owner).name, "job");
}

TEST(Resolve, ListsAClientThatConnectsAndSendsNothing) {
  Batch batch = WithOwners({}, {Request("10.0.0.1", 8001, 0)});
  batch.counted_flows = {{At("10.0.0.3"), At("10.0.0.1"), 8001, Direction::kInbound, false, 1},
                         {At("192.0.2.1"), At("10.0.0.1"), 8001, Direction::kInbound, false, 3}};
  const HostSpan span = Resolve({batch});
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].count, 3);
}

TEST(Resolve, ReplyTrialsGoToTheirClientHostUnderTheNameThatItKnows) {
  const ReplyRecord replies[] = {{.ends = Ends("10.0.0.3", "10.0.0.1", 8001), .coin = kMark, .name = 77},
                                 {.ends = Ends("192.0.2.1", "10.0.0.1", 8001), .coin = kMark}};
  ReplyTrialsByClient trials;
  ResolveReplies(SampleCatalog(), 0, Sensor::kOwners, replies, trials);
  ResolveReplies(SampleCatalog(), 0, Sensor::kConnections, replies, trials);
  ASSERT_EQ(trials.size(), 1);
  ASSERT_EQ(trials[2].size(), 2);
  EXPECT_EQ(trials[2][0].service, 1);
  EXPECT_EQ(trials[2][0].name, 77);
  EXPECT_EQ(trials[2][1].name, ConnectionName(0, 40000));
}

TEST(MergeByTime, AgreesWithAStableSortOnBurstsAndOnTimesOutsideTheSpan) {
  std::mt19937 random(1);
  for (const uint32_t range : {1, 100, 5'000'000, 20'000'000}) {
    std::vector<Message> all(1000);
    for (uint32_t i = 0; i < all.size(); ++i)
      all[i] = {.at = static_cast<Offset>(random() % range) - 50, .name = i};
    const PeerRun<Message> runs[] = {{std::span(all).first(300)}, {std::span(all).subspan(300)}};
    const std::vector<Message> merged = MergeByTime<Message>(runs);
    std::ranges::stable_sort(all, {}, &Message::at);
    EXPECT_TRUE(std::ranges::equal(all, merged, {}, &Message::name, &Message::name)) << range;
  }
}

// `cache` is in a container on h1.
HostSpan ResolveBesideAContainer(const Batch& batch) {
  pb::Catalog data = SampleCatalog().data();
  google::protobuf::TextFormat::MergeFromString(
      R"(services { name: "cache" hosts: "h1" listeners { address: "172.17.0.2" port: 6379 } })", &data);
  return ResolveHostSpan(Catalog(data), 0, kSpan, std::vector{batch});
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

TEST(Resolve, AConnectionWithNoMessageIsAProbeAtItsClient) {
  Batch batch = WithOwners({});
  batch.flows = {{Ends("10.0.0.1", "10.0.0.2", 8001), kStart, 70, Direction::kOutbound}};
  const HostSpan span = Resolve({batch});
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].kind, OtherTraffic::Kind::kProbe);
  EXPECT_EQ(span.other[0].service, 1);
}

TEST(Resolve, AnExportersDatagramsSayWhetherAnyWasAnswered) {
  const CensusRecord sent = {At("10.0.0.1"), At("10.0.0.2"), 8001, Direction::kOutbound, true, 1};
  Batch batch = {.header = {.source = Source::kExporter}, .census = {sent, sent}};
  EXPECT_EQ(Resolve({batch}).other.at(0).doubt, Doubt::kOneWay);
  batch.census[0].answered = true;
  EXPECT_EQ(Resolve({batch}).other.at(0).doubt, Doubt::kConfirmed);
}

TEST(Resolve, AnExportersDoubtIsKept) {
  for (const Doubt doubt : {Doubt::kDirection, Doubt::kHandshake}) {
    CensusRecord open = {At("10.0.0.3"), At("10.0.0.1"), 8001, Direction::kInbound, false, 1};
    open.doubt = doubt;
    EXPECT_EQ(Resolve({{.census = {open}}}).other.at(0).doubt, doubt);
  }
}

TEST(Resolve, AnExportersDatagramsAtAHighPortHaveADirectionOnlyIfItIsListedForUdpAlone) {
  const CensusRecord asked = {At("10.0.0.3"), At("10.0.0.1"), 50051, Direction::kInbound, true, 1, 0, true};
  for (const auto protocol : {pb::Catalog::Listener::BOTH, pb::Catalog::Listener::UDP}) {
    pb::Catalog data = SampleCatalog().data();
    pb::Catalog::Listener& listener = *data.mutable_services(1)->add_listeners();
    listener.set_port(50051);
    listener.set_protocol(protocol);
    const std::vector<Batch> batches = {{.header = {.source = Source::kExporter}, .census = {asked}}};
    EXPECT_EQ(ResolveHostSpan(Catalog(data), 0, kSpan, batches).other.at(0).doubt,
              protocol == pb::Catalog::Listener::UDP ? Doubt::kConfirmed : Doubt::kDirection);
  }
}

TEST(Resolve, ARequestToAGroupGoesToThePortsServiceApartFromItsSendersOthers) {
  const auto to = [](const char* server, uint16_t port) {
    return CensusRecord{At("11.0.0.1"), At(server), port, Direction::kInbound, true, 1};
  };
  const HostSpan span = Resolve({{.census = {to("10.0.0.1", 8001), to("239.1.1.1", 8001),
                                             to("255.255.255.255", 8002), to("ff02::fb", 5353)}}});
  std::vector<std::pair<ServiceId, bool>> seen;
  for (const OtherTraffic& other : span.other)
    seen.emplace_back(other.service, other.doubt == Doubt::kToGroup);
  EXPECT_THAT(seen, ElementsAre(std::pair(1, false), std::pair(1, true), std::pair(2, true)));
}

TEST(Resolve, AnAnswerDoesNotMakeAGroupsSenderAClientOfTheHost) {
  Batch batch = {.header = {.sensor = Sensor::kOwners}};
  batch.census.push_back({At("11.0.0.1"), At("239.1.1.1"), 8001, Direction::kInbound, true, 1});
  batch.channels = {{.client = At("11.0.0.1"),
                     .server = At("10.0.0.1"),
                     .server_port = 8001,
                     .inbound = true,
                     .udp = true,
                     .replies = {{.at = 1}}}};
  const HostSpan span = Resolve({batch});
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].doubt, Doubt::kToGroup);
  EXPECT_EQ(span.channels.at(0).uses.at(0).doubt, Doubt::kToGroup);
}

TEST(Resolve, CallsToAServicesUsualPortLoseTheirServersAddress) {
  const HostSpan span = Resolve({WithOwners({}, {Call("10.0.0.2", 8001, 0), Call("127.0.0.1", 8001, 0)})});
  std::vector<Destination> sockets;
  for (const Channel::Use& use : span.channels.at(0).uses) sockets.push_back(use.socket);
  EXPECT_THAT(sockets, ElementsAre(Destination{.port = 8001}, Destination{At("127.0.0.1"), 8001}));
}

TEST(Resolve, ABroadcastGoesToAServiceThatListsOnlyItsSubnetsAddress) {
  pb::Catalog data;
  google::protobuf::TextFormat::ParseFromString(
      R"(hosts { name: "a" addresses: "10.0.0.1" }
         services { name: "feed" hosts: "a" listeners { address: "10.0.0.255" port: 5001 shared: true } })",
      &data);
  const Catalog catalog(data);
  const std::vector<Batch> batches = {
      {.census = {{At("10.0.0.9"), At("255.255.255.255"), 5001, Direction::kInbound, true, 1}}}};
  EXPECT_EQ(ResolveHostSpan(catalog, 0, 0, batches).other.size(), 1);
}

HostSpan ExportedCallToAContainer(const char* client) {
  const FlowRecord call = {Ends(client, "172.17.0.2", 6379), kStart, 70, Direction::kOutbound};
  return ResolveBesideAContainer({.header = {.source = Source::kExporter}, .flows = {call}});
}

TEST(Resolve, AnExportedCallThatMayHaveStayedOnItsBridgeIsListedButNotTested) {
  EXPECT_EQ(ExportedCallToAContainer("10.0.0.1").channels.size(), 1);
  const HostSpan span = ExportedCallToAContainer("172.17.0.1");
  EXPECT_THAT(span.channels, IsEmpty());
  EXPECT_EQ(span.other.at(0).kind, OtherTraffic::Kind::kProbe);
}

// A call that was routed to the other host has the very same record.
TEST(Resolve, ItsServiceIsInDoubt) {
  EXPECT_EQ(ExportedCallToAContainer("172.17.0.1").other.at(0).doubt, Doubt::kName);
}

TEST(Resolve, ACallOverAUnixSocketIsListedIfAnotherOwnersServiceTakesIt) {
  const auto end = [](uint32_t socket, bool serves, uint32_t messages) {
    return UnixEnd{.socket = socket, .serves = serves, .messages = messages, .path = "/run/mail"};
  };
  const HostSpan span =
      Resolve({WithOwners({{.listeners = {{.port = 8001}}, .unix_ends = {end(1, false, 9), end(2, false, 1)}},
                           {.unit = "mailer.service", .unix_ends = {end(1, true, 4), end(1, false, 1)}},
                           {.command = "dbus-daemon", .unix_ends = {end(2, true, 1)}},
                           {.sees_unix = true}})});
  EXPECT_TRUE(span.sees_unix);
  ASSERT_EQ(span.other.size(), 1);
  const OtherTraffic& call = span.other[0];
  EXPECT_THAT(span.owners[call.owner].services, ElementsAre(1));
  EXPECT_EQ(call.service, kWorker);
  EXPECT_EQ(call.path, "/run/mail");
  EXPECT_EQ(call.count, 4);
}

}  // namespace
}  // namespace ripplemap
