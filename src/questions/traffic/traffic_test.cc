#include <gmock/gmock.h>

#include <sstream>

#include "formats/catalog_file/catalog_file.h"
#include "formats/records/unanswered.h"
#include "plumbing/base/error.h"
#include "questions/query/saved_maps.h"
#include "questions/traffic/catalog_history.h"
#include "questions/traffic/discover.h"
#include "questions/traffic/sources.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap::traffic {
namespace {

using testing::ElementsAre;

Address At(const char* text) { return *Address::Parse(text); }

Traffic Read(const std::string& text, const pb::Catalog& catalog = {}) {
  std::istringstream lines(text);
  return ReadFlowLines(lines, "flows", Catalog(catalog));
}

pb::Catalog OneServer(const char* host) {
  return ParseCatalog(fmt::format("host,address,service,port\n{},10.0.0.2,back,50051\n", host),
                      CatalogFormat::kCsv);
}

// A connection in both directions, one in its reply's direction only, and a datagram.
constexpr char kFlows[] = R"(
{"src": "10.0.0.1", "dst": "10.0.0.2", "src_port": 40000, "dst_port": 50051, "protocol": 6}
{"src": "10.0.0.2", "dst": "10.0.0.1", "src_port": 50051, "dst_port": 40000, "protocol": 6}
{"src": "10.0.0.2", "dst": "10.0.0.1", "src_port": 50051, "dst_port": 40001, "protocol": 6}
{"src": "10.0.0.1", "dst": "10.0.0.3", "src_port": 40002, "dst_port": 53, "protocol": 17}
)";

TEST(FlowLines, AreOrientedAndCountedOnce) {
  const Channel channel = {*Address::Parse("10.0.0.1"), *Address::Parse("10.0.0.2"), 50051};
  EXPECT_THAT(Read(kFlows).connections, testing::ElementsAre(testing::Pair(channel, 2)));
}

TEST(FlowLines, OnlyTheCatalogOrTheHandshakeTellsALoneConnectionsServer) {
  const std::string reply =
      R"({"src": "10.0.0.2", "dst": "10.0.0.1", "src_port": 50051, "dst_port": 900, "protocol": 6,)"
      R"( "tcp_flags": 18, "start": "2027-01-01T00:00:00.002Z"})"
      "\n";
  const std::string request =
      R"({"src": "10.0.0.1", "dst": "10.0.0.2", "src_port": 900, "dst_port": 50051, "protocol": 6,)"
      R"( "tcp_flags": 18, "start": "2027-01-01T00:00:00.001Z"})";
  const auto oriented = ElementsAre(testing::Key(Channel{At("10.0.0.1"), At("10.0.0.2"), 50051}));
  EXPECT_THAT(Read(reply).connections, testing::IsEmpty());
  EXPECT_THAT(Read(reply).gaps, testing::SizeIs(1));
  EXPECT_THAT(Read(reply, OneServer("db")).connections, oriented);
  EXPECT_THAT(Read(reply + request).connections, oriented);
}

TEST(FlowLines, AnEstablishedConnectionIsNoRefusalWhateverItsFlags) {
  const Traffic traffic =
      Read(R"({"src": "10.0.0.9", "dst": "10.0.0.2", "src_port": 1, "dst_port": 50051, "protocol": 6,)"
           R"( "tcp_flags": 2, "established": true})",
           OneServer("db"));
  EXPECT_THAT(traffic.connections, testing::SizeIs(1));
}

TEST(FlowLines, FollowNatAndSkipRefusals) {
  const Traffic traffic = Read(R"(
{"src": "10.0.0.1", "dst": "192.0.2.1", "src_port": 1, "dst_port": 80, "protocol": 6, "post_nat_dst": "10.0.0.2", "post_nat_dst_port": 50051}
{"src": "10.0.0.9", "dst": "10.0.0.2", "src_port": 1, "dst_port": 50051, "protocol": 6, "tcp_flags": 2}
{"src": "10.0.0.2", "dst": "10.0.0.8", "src_port": 50051, "dst_port": 1, "protocol": 6, "tcp_flags": 20}
)",
                               OneServer("db"));
  EXPECT_THAT(traffic.connections, ElementsAre(testing::Key(Channel{At("10.0.0.1"), At("10.0.0.2"), 50051})));
}

TEST(CatalogHistory, GivesEachTimeItsOwnCatalogOrNone) {
  std::vector<pb::Map> maps;
  for (const auto& [version, host] :
       {std::pair(1, "first"), std::pair(2, "second"), std::pair(4, "fourth")}) {
    pb::Map& map = maps.emplace_back();
    map.set_version(version);
    map.mutable_published()->set_seconds(100 * version + 10);
    *map.mutable_catalog() = OneServer(host);
    map.mutable_catalog()->set_version(version);
    if (version > 1) map.mutable_catalog()->mutable_applied()->set_seconds(int64_t{100} * version);
  }
  query::SavedMaps control(maps, {});
  const CatalogHistory history(control, 0);
  EXPECT_EQ(history.At(199 * kSecond)->host(0).name(), "first");
  EXPECT_EQ(history.At(200 * kSecond)->host(0).name(), "second");
  EXPECT_EQ(history.At(399 * kSecond), nullptr);
  EXPECT_EQ(history.At(400 * kSecond)->host(0).name(), "fourth");

  // A restore has only renumbered the second.
  maps[2].mutable_catalog()->set_applied_as(2);
  *maps[2].mutable_catalog()->mutable_applied() = maps[1].catalog().applied();
  query::SavedMaps restored(maps, {});
  const CatalogHistory kept(restored, 0);
  ASSERT_NE(kept.At(199 * kSecond), nullptr);
  EXPECT_EQ(kept.At(199 * kSecond)->host(0).name(), "first");
}

TEST(FlowLines, ErrorsNameTheLineAndField) {
  EXPECT_THAT([] { Read("\n{\"src\": \"x\", \"protocol\": 6}"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("flows: line 2: src")));
}

using Collected = SiteFixture;

TEST_F(Collected, CallsToAServerThatSendsNoRecordsAreKept) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  ASSERT_TRUE(AllCaughtUp());
  const Traffic traffic = ReadCollectors({{"site", links_}}, SpanStart(span_), SpanStart(span_ + 1));
  const Batch& batch = agent_.sent().back();
  for (const FlowRecord& flow : batch.flows) {
    const Channel channel = {flow.ends.client, flow.ends.server, flow.ends.server_port};
    EXPECT_EQ(traffic.outbound.contains(channel), flow.direction == Direction::kOutbound);
  }
  const CensusRecord& pool = batch.census.at(0);
  EXPECT_EQ(traffic.outbound.at({pool.client, pool.server, pool.server_port, /*pooled=*/true}), pool.count);
}

TEST_F(Collected, SumsCountEachRecordOnceWhereverItsCopiesAre) {
  const auto expect_all_sent = [&] {
    Traffic sent;
    for (const Batch& batch : agent_.sent()) AddBatch("site", batch, sent);
    const Traffic summed = ReadCollectors({{"site", links_}}, SpanStart(span_ - 1000), SpanStart(span_ + 1));
    for (const auto counts : {&Traffic::connections, &Traffic::outbound}) {
      for (const auto& [channel, count] : sent.*counts) {
        EXPECT_TRUE(channel.pooled || (summed.*counts).at(channel) == count);
      }
    }
    EXPECT_EQ(summed.hosts.at("h0").owners, sent.hosts.at("h0").owners);
    EXPECT_EQ(summed.hosts.at("h0").served, sent.hosts.at("h0").served);
  };
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_ - 1000, span_ - 100, span_ - 99}));
  expect_all_sent();
  ASSERT_TRUE(Eventually([&] {
    return std::ranges::any_of(site_.disk(Choice(0)).List(), [](const Disk::Entry& file) {
      return file.name.find("+64-") != std::string::npos;
    });
  }));
  expect_all_sent();
  site_.Crash(Choice(1));
  agent_.SendSpan(span_ - 98);
  agent_.Send({.piece = {span_, "h0", 7}});
  ASSERT_TRUE(Acknowledged());
  expect_all_sent();
  site_.Start(Choice(1));
  ASSERT_TRUE(AllCaughtUp());
  expect_all_sent();
}

TEST_F(Collected, ExportedRecordsThatSeveralPiecesHoldCountOnceAndAreSifted) {
  const Channel channel = {*Address::Parse("10.0.0.1"), *Address::Parse("10.0.0.2"), 80};
  const auto send = [&](SpanId span, uint64_t boot, std::optional<Seal> seal, uint16_t flows) {
    Batch batch = {.header = {.piece = {span, "h0", boot}, .source = Source::kExporter, .seal = seal}};
    for (uint16_t port = 1; port <= flows; ++port) {
      for (const uint16_t called : {80, 81})
        batch.flows.push_back({{channel.client, channel.server, port, called}, SpanStart(span)});
    }
    agent_.uplink().Send(EncodeBatch(batch));
    return Eventually([&] { return agent_.uplink().unacknowledged_bytes() == 0; });
  };
  ASSERT_TRUE(send(span_, 1, Seal(), 2) && send(span_, 2, Seal(), 2) && send(span_, 3, {}, 1) &&
              AllCaughtUp());
  const auto only_80 = [](const std::string&, const Destination& to, bool) { return to.port == 80; };
  const std::vector<Batch> sifted =
      Query({.from = SpanStart(span_), .until = SpanStart(span_ + 1), .sockets = only_80});
  ASSERT_EQ(sifted.size(), 1);
  EXPECT_EQ(sifted[0].flows.size(), 2);
  ASSERT_TRUE(send(span_ - 1, 1, Seal(), 2) && send(span_ - 1, 2, Seal{.gap = true}, 3));
  EXPECT_EQ(
      ReadCollectors({{"site", links_}}, SpanStart(span_ - 1), SpanStart(span_ + 1)).outbound.at(channel), 5);
}

TEST_F(Collected, SiftedFlowsKeepTheirDoubt) {
  const FlowRecord flow = {{At("10.0.0.1"), At("10.0.0.2"), 1, 80}, SpanStart(span_)};
  agent_.uplink().Send(
      EncodeBatch({.header = {.piece = {span_, "h0", 1}, .source = Source::kExporter, .seal = Seal()},
                   .flows = {flow},
                   .census = {Unanswered::MarkOf(flow.ends, flow.direction)}}));
  ASSERT_TRUE(Eventually([&] { return agent_.uplink().unacknowledged_bytes() == 0; }) && AllCaughtUp());
  const auto any = [](const std::string&, const Destination&, bool) { return true; };
  EXPECT_TRUE(
      Unanswered(Query({.from = SpanStart(span_), .until = SpanStart(span_ + 1), .sockets = any})).Has(flow));
}

TEST(AddBatch, APoolCountsIfNoExporterWouldHaveShownItsAnswer) {
  for (const bool may_be_answered : {false, true}) {
    CensusRecord pool =
        Unanswered::MarkOf({At("10.0.0.1"), At("10.0.0.2"), 0, 80}, Direction::kInbound, may_be_answered);
    pool.count = 3;
    Traffic traffic;
    AddBatch("site", {.header = {.source = Source::kExporter}, .census = {pool}}, traffic);
    EXPECT_EQ(traffic.connections.size(), may_be_answered ? 1 : 0);
  }
}

TEST(Discover, AddsOnlyWhatTheCatalogLacks) {
  const pb::Catalog draft = DiscoverCatalog(Read(kFlows), {});
  ASSERT_EQ(draft.services_size(), 1);
  EXPECT_EQ(draft.services(0).name(), "port-50051");
  EXPECT_THAT(draft.services(0).hosts(), ElementsAre("10.0.0.2"));
  EXPECT_EQ(DiscoverCatalog(Read(kFlows), draft).DebugString(), draft.DebugString());
}

// Every owner takes a request on each of its listeners, or else makes a call.
Batch BatchOf(const std::string& host, const Address& own, const std::vector<OwnerRecord>& owners) {
  Batch batch = {.header = {.piece = {.host = host}}, .owners = owners};
  for (uint32_t i = 0; i < owners.size(); ++i) {
    if (owners[i].listeners.empty())
      batch.channels.push_back(
          {.client = own, .server = At("192.0.2.1"), .server_port = 443, .owner = i + 1});
    for (const ListenerRecord& listener : owners[i].listeners) {
      batch.channels.push_back({.client = At("10.9.9.9"),
                                .server = listener.address == Address() ? own : listener.address,
                                .server_port = listener.port,
                                .inbound = true,
                                .udp = listener.udp,
                                .owner = i + 1});
    }
  }
  return batch;
}

TEST(Discover, AContainerThatIsListedByItsPublishedPortIsNotDraftedAgain) {
  const OwnerRecord box = {.container = "box",
                           .listeners = {{At("172.17.0.2"), 80}, {At("10.0.0.2"), 50051}}};
  Traffic traffic;
  AddBatch("east", BatchOf("db", At("10.0.0.2"), {box}), traffic);
  EXPECT_EQ(DiscoverCatalog(traffic, OneServer("db")).services_size(), 1);
}

TEST(Discover, AnAddressThatAnExportersHostMayOnlyForwardToIsNotDrafted) {
  Traffic traffic;
  AddBatch(
      "main",
      {.header = {.piece = {.host = "db"}, .source = Source::kExporter},
       .flows = {{.ends = {At("11.0.0.1"), At("11.0.0.2"), 40000, 50051}, .direction = Direction::kInbound}}},
      traffic);
  EXPECT_EQ(DiscoverCatalog(traffic, OneServer("db")).hosts(0).addresses_size(), 1);
}

TEST(Discover, NamesTheProgramBehindARedirectButNoStranger) {
  const ListenerRecord listed = {At("10.0.0.2"), 50051};
  OwnerRecord owner = {.container = "back-7d9f8c6b5d-x2k4z", .listeners = {listed}, .learned = {listed}};
  const auto drafted = [&] {
    Traffic traffic;
    AddBatch("east", BatchOf("db", At("10.0.0.2"), {owner}), traffic);
    return DiscoverCatalog(traffic, OneServer("db")).services(0).program().container();
  };
  EXPECT_EQ(drafted(), "back");
  owner.taken = {listed};
  EXPECT_EQ(drafted(), "");
}

TEST(Discover, AnAddressThatIsUsedOnlyWithinItsHostIsNotDrafted) {
  Batch batch = BatchOf("db", At("10.0.0.2"), {{.command = "postgres", .listeners = {{.port = 5432}}}});
  for (const bool inbound : {false, true}) {
    batch.channels.push_back(
        {.client = At("172.17.0.2"), .server = At("172.17.0.1"), .server_port = 5432, .inbound = inbound});
  }
  Traffic traffic;
  AddBatch("east", batch, traffic);
  EXPECT_THAT(DiscoverCatalog(traffic, {}).hosts(0).addresses(), ElementsAre("10.0.0.2"));
}

ChannelRecord RequestAt(uint16_t port, bool udp = false) {
  return {.client = At("10.0.0.9"),
          .server = At("10.0.0.2"),
          .server_port = port,
          .inbound = true,
          .udp = udp,
          .request_count = 1};
}

std::vector<std::string> DraftedServices(const Traffic& traffic) {
  const Catalog draft(DiscoverCatalog(traffic, OneServer("db")));
  std::vector<std::string> services;
  for (const ServiceId id : draft.ServicesOn(0).subspan(1))
    services.push_back(fmt::format("{} {}", draft.service(id).name(), fmt::join(draft.PortsOf(id), ",")));
  return services;
}

TEST(Discover, AListedProcessKeepsItsOtherPorts) {
  Batch batch =
      BatchOf("db", At("10.0.0.2"), {{.command = "back", .listeners = {{.port = 50051}, {.port = 443}}}});
  batch.owners[0].listeners.push_back({.port = 9100});
  batch.channels.push_back(
      {.client = At("10.0.0.2"), .server = At("192.0.2.1"), .server_port = 1, .owner = 1});
  Traffic traffic;
  AddBatch("east", batch, traffic);
  const Catalog draft(DiscoverCatalog(traffic, OneServer("db")));
  EXPECT_EQ(draft.service_count(), 1);
  EXPECT_THAT(draft.PortsOf(0), ElementsAre(50051, 443));
  EXPECT_EQ(DiscoverCatalog(traffic, draft.data()).DebugString(), draft.data().DebugString());
}

TEST(Discover, NoWorkerIsDraftedByACommandThatFitsOthers) {
  Traffic traffic;
  AddBatch("east",
           BatchOf("db", At("10.0.0.2"),
                   {{.unit = "back.service", .command = "beam", .listeners = {{.port = 50051}}},
                    {.command = "beam"},
                    {.command = "python3"},
                    {.command = "report"}}),
           traffic);
  EXPECT_THAT(DraftedServices(traffic), ElementsAre("report "));
}

TEST(Discover, AUdpServiceThatNeverRepliesIsDraftedUnlessItsDirectionIsInDoubt) {
  Batch batch = {.header = {.piece = {.host = "db"}},
                 .channels = {RequestAt(8125, true), RequestAt(5060, true)}};
  batch.channels[1].recorded_until = 0;
  Traffic traffic;
  AddBatch("east", batch, traffic);
  EXPECT_THAT(DraftedServices(traffic), ElementsAre("port-8125 8125"));
}

TEST(Discover, NeitherATunnelsPortNorALinkLocalAddressIsDrafted) {
  Batch batch = {
      .header = {.piece = {.host = "db"}},
      .channels = {RequestAt(8125, true), RequestAt(4789, true), RequestAt(50051), RequestAt(50051)}};
  batch.channels[2].client = At("fe80::9");
  batch.channels[2].server = At("fe80::2");
  batch.channels[3].client = At("fd00::9");
  batch.channels[3].server = At("fd00::2");
  Traffic traffic;
  AddBatch("east", batch, traffic);
  EXPECT_THAT(DraftedServices(traffic), ElementsAre("port-8125 8125"));
  EXPECT_THAT(DiscoverCatalog(traffic, OneServer("db")).hosts(0).addresses(),
              ElementsAre("10.0.0.2", "fd00::2"));
}

TEST(Discover, AServerThatOpensAPortForEachTransferIsOneService) {
  for (const int owners : {0, 1, 2}) {
    Traffic traffic;
    for (uint16_t transfer = 0; transfer < 300; ++transfer) {
      const auto port = static_cast<uint16_t>(21000 + transfer);
      Batch batch = {.header = {.piece = {.span = transfer / 10, .host = "db"}},
                     .channels = {RequestAt(21), RequestAt(port)}};
      batch.owners = {{.command = "ftpd", .listeners = {{.port = 21}}}};
      if (owners == 1) batch.owners[0].listeners.push_back({.port = port});
      if (owners == 2) batch.owners.push_back({.command = "ftpd", .listeners = {{.port = port}}});
      AddBatch("east", batch, traffic);
    }
    EXPECT_THAT(DraftedServices(traffic), ElementsAre("ftpd 21")) << owners;
  }
}

TEST(Discover, ManyBusyServersOfOneInterpreterAreAllDrafted) {
  Traffic traffic;
  for (SpanId span = 0; span < 12; ++span) {
    Batch batch = {.header = {.piece = {.span = span, .host = "db"}}};
    for (uint16_t port = 8000; port < 8030; ++port) {
      batch.channels.push_back(RequestAt(port));
      batch.owners.push_back({.command = "python3", .listeners = {{.port = port}}});
    }
    AddBatch("east", batch, traffic);
  }
  EXPECT_THAT(DraftedServices(traffic), testing::SizeIs(30));
}

// Host db's records, beside those of a host whose bridge has the same addresses.
class DockerHosts : public testing::Test {
 protected:
  static constexpr uint32_t kProxy = 1;
  static constexpr uint32_t kBox = 2;
  static constexpr uint32_t kJob = 3;

  void Call(const char* client, const char* server, uint16_t port, uint32_t owner) {
    batch_.channels.push_back(
        {.client = At(client), .server = At(server), .server_port = port, .owner = owner});
  }
  void Request(const char* client, const char* server, uint16_t port) {
    Call(client, server, port, 0);
    batch_.channels.back().inbound = true;
    if (At(server) == At("172.17.0.2")) batch_.owners.push_back({.listeners = {{.address = At(server)}}});
  }
  void CallWithin(const char* client, const char* server, uint16_t port, uint32_t owner) {
    Call(client, server, port, owner);
    Request(client, server, port);
  }
  void CallThroughProxy() {
    CallWithin("127.0.0.1", "127.0.0.1", 8080, 0);
    CallWithin("172.17.0.1", "172.17.0.2", 80, kProxy);
  }
  void CallThroughNat() {
    batch_.owners[kBox - 1].listeners.push_back({At("10.0.0.2"), 8080});
    Request("10.9.9.9", "10.0.0.2", 8080);
    Call("10.0.0.2", "192.0.2.1", 443, kBox);
  }

  pb::Catalog Draft(const pb::Catalog& known = OneServer("db")) const {
    Traffic traffic;
    AddBatch("east", batch_, traffic);
    AddBatch("east", other_, traffic);
    pb::Catalog draft = DiscoverCatalog(traffic, known);
    EXPECT_EQ(DiscoverCatalog(traffic, draft).DebugString(), draft.DebugString());
    return draft;
  }
  // Of db's new services.
  std::vector<std::string> Sockets() const {
    const Catalog draft(Draft());
    std::vector<std::string> sockets;
    for (const ServiceId id : draft.ServicesOn(0).subspan(1)) {
      const auto& service = draft.service(id);
      if (service.port() != 0) sockets.push_back(fmt::format("{} {}", service.name(), service.port()));
      for (const auto& listener : service.listeners())
        sockets.push_back(fmt::format("{} {}:{}", service.name(), listener.address(), listener.port()));
    }
    return sockets;
  }

  Batch batch_ = {
      .header = {.piece = {.host = "db"}},
      .owners = {{.unit = "docker.service", .command = "docker-proxy", .listeners = {{.port = 8080}}},
                 {.container = "box", .listeners = {{At("172.17.0.2"), 80}}},
                 {.container = "job"}}};
  Batch other_ = {
      .header = {.piece = {.host = "other"}},
      .flows = {{.ends = {At("172.17.0.9"), At("172.17.0.2"), 40000, 80}, .direction = Direction::kLocal}}};
};

TEST_F(DockerHosts, ABridgeIsNoHostsThoughAnotherHostHasItsContainersAddress) {
  CallThroughProxy();
  EXPECT_THAT(Draft().hosts(0).addresses(), ElementsAre("10.0.0.2"));
}

TEST_F(DockerHosts, NorIsItIfAContainersConnectionToItIsIdle) {
  batch_.census = {{At("172.17.0.3"), At("172.17.0.1"), 50051, Direction::kInbound, false, 1}};
  EXPECT_THAT(Draft().hosts(0).addresses(), ElementsAre("10.0.0.2"));
}

TEST_F(DockerHosts, AContainersAddressIsNotItsHosts) {
  other_.flows.clear();
  Request("10.9.9.9", "172.17.0.2", 80);
  Call("172.17.0.3", "192.0.2.1", 443, kJob);
  Request("10.9.9.9", "10.0.1.2", 50051);
  EXPECT_THAT(Draft().hosts(0).addresses(), ElementsAre("10.0.0.2", "10.0.1.2"));
}

TEST_F(DockerHosts, ANewHostMayBeKnownOnlyFromMasqueradedCalls) {
  Call("10.0.0.2", "192.0.2.1", 443, kJob);
  CallWithin("172.17.0.3", "172.17.0.2", 80, kJob);
  EXPECT_THAT(Draft({}).hosts(0).addresses(), ElementsAre("10.0.0.2"));
}

TEST_F(DockerHosts, APublishedContainerKeepsItsOwnAddressOnlyIfAnotherHostCallsIt) {
  CallThroughNat();
  EXPECT_THAT(Sockets(), ElementsAre("box 8080"));
  other_.flows = {{.ends = {At("10.0.0.3"), At("172.17.0.2"), 40000, 80}}};
  EXPECT_THAT(Sockets(), ElementsAre("box :8080", "box 172.17.0.2:80"));
}

TEST_F(DockerHosts, AProxysPortIsItsContainers) {
  CallThroughProxy();
  EXPECT_THAT(Sockets(), ElementsAre("box 8080"));
  CallThroughNat();
  EXPECT_THAT(Sockets(), ElementsAre("box 8080"));
}

TEST_F(DockerHosts, AListedContainersPortIsNotTheHosts) {
  CallThroughNat();
  const char* known = "host,address,service,port\ndb,10.0.0.2,back,172.17.0.7:8080\n";
  EXPECT_EQ(Catalog(Draft(ParseCatalog(known, CatalogFormat::kCsv))).FindService("box"), 1U);
}

TEST(Discover, NamesServicesByContainerUnitOrCommand) {
  const OwnerRecord dns = {.command = "dnsmasq", .listeners = {{.port = 53, .udp = true}}};
  const OwnerRecord cart = {.container = "cart", .command = "node", .listeners = {{At("172.17.0.2"), 80}}};
  Batch first = BatchOf("a", At("10.0.0.1"),
                        {dns,
                         cart,
                         {.unit = "postgresql.service", .command = "postgres", .listeners = {{.port = 5432}}},
                         {.unit = "postgresql.service", .command = "postgres"},
                         {.unit = "mailer.service", .command = "python3"},
                         {.command = "python3", .listeners = {{.port = 8000}}},
                         {.command = "nginx", .listeners = {{.port = 80}, {.port = 443}}}});
  first.owners.push_back({.command = "sshd", .listeners = {{.port = 22}}});
  first.flows.push_back({.ends = {At("10.9.9.9"), At("10.0.0.1"), 40000, 2181},
                         .direction = Direction::kInbound,
                         .refused = true});
  Traffic traffic;
  AddBatch("east", first, traffic);
  Batch second = BatchOf("b", At("10.0.0.2"), {dns, cart});
  second.owners.push_back(first.owners[2]);  // an idle standby
  AddBatch("west", second, traffic);

  const Catalog draft(DiscoverCatalog(traffic, {}));
  std::vector<std::string> services;
  for (ServiceId id = 0; id < draft.service_count(); ++id) {
    const auto& service = draft.service(id);
    services.push_back(fmt::format("{} {} {}{}", service.name(), fmt::join(service.hosts(), "+"),
                                   fmt::join(draft.PortsOf(id), "+"), service.program().unit()));
  }
  EXPECT_THAT(services, ElementsAre("cart a+b 80", "dnsmasq a+b 53", "mailer a mailer.service",
                                    "nginx a 80+443", "port-8000 a 8000", "postgresql a+b 5432"));
  EXPECT_EQ(draft.host(1).site(), "west");
  EXPECT_THAT(draft.host(1).addresses(), ElementsAre("10.0.0.2"));
  EXPECT_EQ(DiscoverCatalog(traffic, draft.data()).DebugString(), draft.data().DebugString());
}

}  // namespace
}  // namespace ripplemap::traffic
