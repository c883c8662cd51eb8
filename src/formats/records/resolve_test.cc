// How each kind of record becomes channels and other traffic.
#include "formats/records/codec.h"
#include "formats/records/swap_name.h"
#include "formats/records/test_records.h"
#include "formats/records/unanswered.h"

namespace ripplemap::test_records {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Resolve, DatagramsThatTheAgentOnlyCountedHaveNoDirection) {
  ChannelRecord doubted = Call("10.0.0.1", 8001, 0);
  doubted.udp = true;
  doubted.requests.clear();
  doubted.recorded_until = 0;
  EXPECT_EQ(Resolve({WithOwners({}, {doubted})}).channels.at(0).uses.at(0).doubt, Doubt::kDirection);
  EXPECT_EQ(Resolve({{.channels = {doubted}}}).other.at(0).doubt, Doubt::kDirection)
      << "with only connections";
}

TEST(Resolve, AReplyThatItsCallerHeldLooksLikeOneThatItsServerHeld) {
  ChannelRecord call = Call("10.0.0.3", 8001, 0);
  call.replies = {{.at = 1000, .name = 1}, {.at = 1500, .name = 2}, {.at = 9000, .name = 3}};
  const Coin mark = {.odds = 100, .hold_us = 2000, .marked = true, .held_us = 2050};
  call.trials = {{.at = 1000, .name = 1, .coin = mark},
                 {.at = 9000, .name = 3, .coin = {.odds = 100, .hold_us = 2000}},
                 {.at = 9500, .name = 4, .coin = mark}};
  const HostSpan span = Resolve({WithOwners({}, {call})});
  const Channel& channel = span.channels.at(0);
  EXPECT_THAT(channel.trials, IsEmpty());
  EXPECT_THAT(channel.replies,
              ElementsAre(testing::Field(&Message::at, 1500), testing::Field(&Message::at, 3050),
                          testing::Field(&Message::at, 9000)));
  ASSERT_EQ(span.reply_trials.size(), 2) << "the last reply was not listed";
  EXPECT_EQ(span.reply_trials[0].name, channel.replies[1].name);
  EXPECT_EQ(span.reply_trials[0].coin.held_us, 2050);
  EXPECT_EQ(span.reply_trials[0].service, 1);
  EXPECT_EQ(span.reply_trials[0].server, 2);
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
  EXPECT_EQ(channel.requests.at(0).name, ConnectionName(0, 40000));
  EXPECT_THAT(channel.trials, IsEmpty());
  EXPECT_THAT(span.other, IsEmpty());
}

TEST(Resolve, AConnectionThatNoServerAnsweredIsInDoubt) {
  const FlowRecord flow = Inbound(kStart);
  const HostSpan span =
      Resolve({{.flows = {flow}, .census = {Unanswered::MarkOf(flow.ends, flow.direction)}}});
  EXPECT_THAT(span.channels, IsEmpty());
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].doubt, Doubt::kHandshake);
  EXPECT_EQ(span.other[0].count, 1);
}

TEST(Resolve, AConnectionWhoseAnswerNoExporterWouldShowIsTestedButItsClientIsInDoubt) {
  const FlowRecord flow = Inbound(kStart);
  const HostSpan span =
      Resolve({{.flows = {flow}, .census = {Unanswered::MarkOf(flow.ends, flow.direction, true)}}});
  EXPECT_EQ(span.channels.at(0).requests.size(), 1);
  EXPECT_EQ(span.channels.at(0).uses.at(0).peer, kNoHost);
  EXPECT_EQ(span.other.at(0).count, 1);
  for (const OtherTraffic& other : span.other) EXPECT_EQ(other.doubt, Doubt::kHandshake);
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

TEST(Resolve, ALocalConnectionIsInTwoChannels) {
  const HostSpan span = ResolveFlows(
      {{Ends("127.0.0.1", "127.0.0.1", 8000), kStart, 70, Direction::kLocal, StartKind::kConnection, kMark}});
  ASSERT_EQ(span.channels.size(), 2);
  for (const Channel& channel : span.channels) {
    EXPECT_EQ(channel.peers.at(0).host, 0);
    EXPECT_EQ(channel.requests.size(), 1);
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

TEST(Resolve, AnOldInjectorsBatchAddsNothingToAnExportersFlows) {
  const HostSpan span = Resolve(
      {{.header = {.source = Source::kExporter}, .flows = {Inbound(kStart + 1750)}},
       {.header = {.source = Source::kInjector}, .flows = {Inbound(kStart, StartKind::kTrialOnly, kMark)}}});
  ASSERT_EQ(span.channels.at(0).requests.size(), 1);
  EXPECT_EQ(span.channels[0].requests[0].at, kSecond + 1750);
  EXPECT_THAT(span.channels[0].trials, IsEmpty());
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
  TrialsByHost trials;
  ResolveReplies(SampleCatalog(), 0, 0, Sensor::kOwners, replies, trials);
  ResolveReplies(SampleCatalog(), 0, 0, Sensor::kConnections, replies, trials);
  ASSERT_EQ(trials.size(), 1);
  ASSERT_EQ(trials[2].replies.size(), 2);
  EXPECT_EQ(trials[2].replies[0].service, 1);
  EXPECT_EQ(trials[2].replies[0].name, 77);
  EXPECT_EQ(trials[2].replies[1].name, ConnectionName(0, 40000));
}

TEST(Resolve, StoredSwapsGoToTheirServerWhicheverEndHeldThem) {
  const Batch batch = {.header = {.piece = {7, "h", 1}},
                       .replies = {{.ends = Ends("10.0.0.3", "10.0.0.1", 8001),
                                    .start = SpanStart(7) + 1000,
                                    .reply_after_us = 300,
                                    .coin = {.odds = kOddsOfSwap, .hold_us = 2500},
                                    .name = SwapName{2, 80, 500}.Pack(),
                                    .swap = true}}};
  const std::string bytes = EncodeBatch(batch);
  EXPECT_EQ(RepliesByClient(bytes).at(0).client, At("10.0.0.1"));
  for (const HostId holder : {0, 2}) {
    TrialsByHost trials;
    ResolveReplies(SampleCatalog(), holder, 7, Sensor::kOwners, DecodeBatch(bytes).replies, trials);
    ASSERT_EQ(trials.size(), 1);
    EXPECT_TRUE(trials[0].replies.empty());
    const Swap swap = trials[0].swaps.at(0);
    EXPECT_EQ(std::tuple(swap.service, swap.client, swap.holder), std::tuple(1, 2, holder));
    EXPECT_EQ(std::tuple(swap.at, swap.handshake_us, swap.unheld_after_us), std::tuple(1300, 300, 80));
    EXPECT_EQ(std::tuple(swap.turn, swap.coin.held_us), std::tuple(2, 2000));
  }
}

TEST(Resolve, AConnectionWithNoMessageIsAProbeAtItsClient) {
  Batch batch = WithOwners({});
  batch.flows = {{Ends("10.0.0.1", "10.0.0.2", 8001), kStart, 70, Direction::kOutbound}};
  const HostSpan span = Resolve({batch});
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].kind, OtherTraffic::Kind::kProbe);
  EXPECT_EQ(span.other[0].service, 1);
}

TEST(Resolve, OneToAnUnlistedPortIsCountedAsSilent) {
  Batch batch = WithOwners({});
  batch.flows = {{Ends("10.0.0.1", "10.0.0.2", 7777), kStart, 70, Direction::kOutbound}};
  const HostSpan span = Resolve({batch});
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].kind, OtherTraffic::Kind::kOutside);
  EXPECT_EQ(span.other[0].count, 1);
  EXPECT_EQ(span.other[0].silent, 1);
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

TEST(Resolve, ACallOverAUnixSocketIsListedIfAnUnlistedServerMayPassItOn) {
  const auto end = [](uint32_t socket, bool serves) {
    return UnixEnd{.socket = socket, .serves = serves, .messages = 5, .path = std::to_string(socket)};
  };
  const HostSpan span =
      Resolve({WithOwners({{.listeners = {{.port = 8001}}, .unix_ends = {end(1, false), end(4, false)}},
                           {.command = "pooler", .unix_ends = {end(1, true), end(2, false)}},
                           {.command = "tunnel", .unix_ends = {end(2, true), end(3, false)}},
                           {.unit = "mailer.service", .unix_ends = {end(3, true)}},
                           {.command = "logind", .unix_ends = {end(4, true), end(5, false)}},
                           {.command = "dbus-daemon", .unix_ends = {end(5, true)}}})});
  std::map<std::string, ServiceId> called;
  for (const OtherTraffic& call : span.other) called[call.path] = call.service;
  using testing::Pair;
  EXPECT_THAT(called, ElementsAre(Pair("1", kNoService), Pair("2", kNoService), Pair("3", kWorker)));
}

}  // namespace
}  // namespace ripplemap::test_records
