#include "engine/analyzer/own_calls.h"

#include <absl/strings/str_join.h>
#include <gtest/gtest-spi.h>

#include "engine/analyzer/host_analyzer.h"
#include "engine/span/test_catalog.h"
#include "plumbing/base/packed_addresses.h"

namespace ripplemap {
namespace {

constexpr uint32_t kFronts = 1;
constexpr uint32_t kSides = 2;
const Address kBalancer = Address::FromV4(0x0b000001);

// `front` runs on kApp and kEdge, and these are kApp's records.
class FindingOwnCalls : public testing::Test {
 protected:
  FindingOwnCalls() { data_.mutable_services(kFront)->add_hosts("edge"); }

  // Who may be passing front's calls back.
  std::string Next() {
    ++span_.span;
    own_calls_.Add(Catalog(data_), span_);
    return Name(Found());
  }
  std::string Unsure() { return Name(Found().unsure()); }
  pb::OwnClients Found() {
    pb::Wishes wishes;
    own_calls_.AddWishes(wishes);
    const auto wish = std::ranges::find(wishes.list(), kFront, &pb::Wish::service);
    return wish == wishes.list().end() ? pb::OwnClients() : wish->own_clients();
  }
  std::string Name(const pb::OwnClients& clients) {
    if (clients.all()) return "all";
    std::vector<std::string> names;
    for (const HostId host : clients.hosts()) names.push_back(data_.hosts(static_cast<int>(host)).name());
    for (const Address& address : UnpackAddresses(clients.addresses())) names.push_back(address.ToString());
    return absl::StrJoin(names, " ");
  }
  void Calls(uint32_t owner, ServiceId service, HostId server) {
    span_.channels.push_back(
        {.service = service, .owner = owner, .peers = {{.host = server, .requests = 1}}});
  }
  void CallsUnlisted(HostId host, const Address& address = {},
                     OtherTraffic::Kind kind = OtherTraffic::Kind::kOutside) {
    span_.other.push_back(
        {.kind = kind, .peer = host, .peer_address = address, .server_port = 443, .owner = kFronts});
  }
  void IsCalledFrom(const Address& address) {
    span_.other.push_back({.inbound = true, .service = kFront, .peer_address = address, .server_port = 8001});
  }

  pb::Catalog data_ = TestCatalog();
  OwnCalls own_calls_;
  HostSpan span_ = {.host = kApp,
                    .span = kFirstSpan,
                    .sensor = Sensor::kOwners,
                    .owners = {{}, {.services = {kFront}}, {.services = {kSide}}}};
};

TEST_F(FindingOwnCalls, TheReplyToACallThatIsOlderThanTheAgentIsNone) {
  span_.channels.push_back({.service = kFront, .peers = {{.host = kApp}}});
  EXPECT_EQ(Next(), "");
  span_.channels[0].peers[0].requests = 1;
  EXPECT_EQ(Next(), "app edge");
}

TEST_F(FindingOwnCalls, NorIsAnOldConnectionToAnUnlistedServerUntilItSends) {
  span_.other = {{.kind = OtherTraffic::Kind::kOutside, .peer = kApp}, {.peer = kApp, .count = 1}};
  EXPECT_EQ(Next(), "");
  span_.other[0].count = 1;
  EXPECT_EQ(Next(), "app edge");
}

TEST_F(FindingOwnCalls, NorIsANamelessCallToAKnownProgramThatPassesNothingBack) {
  constexpr uint32_t kTunnel = 3;
  constexpr uint32_t kCron = 4;
  span_.owners.insert(span_.owners.end(), {{.name = "tunnel"}, {.name = "cron"}});
  span_.other = {{.kind = OtherTraffic::Kind::kOutside, .peer = kApp, .server_port = 443, .count = 900}};
  span_.unlisted_servers = {{.owner = kTunnel, .port = 443}};
  Calls(kSides, kFront, kApp);
  EXPECT_EQ(Next(), "");
  EXPECT_EQ(Unsure(), "app edge");
  Calls(kCron, kFront, kApp);
  EXPECT_EQ(Next(), "");
  Calls(kTunnel, kFront, kEdge);
  EXPECT_EQ(Next(), "app edge");
}

TEST_F(FindingOwnCalls, NorIsANewOne) {
  span_.other = {{.kind = OtherTraffic::Kind::kOutside, .peer = kApp, .count = 1, .silent = 1}};
  EXPECT_EQ(Next(), "");
  ++span_.other[0].count;
  EXPECT_EQ(Next(), "app edge");
}

TEST_F(FindingOwnCalls, ARequestThatIsKnownOnlyByTheNodesAddressMayBeOne) {
  span_.owners.push_back({.name = "the node"});
  span_.other = {{.kind = OtherTraffic::Kind::kOutside, .peer_address = kBalancer, .owner = 3}};
  IsCalledFrom(kBalancer);
  EXPECT_EQ(Next(), "");
  span_.other[0].count = 1;
  EXPECT_EQ(Next(), "11.0.0.1");
}

TEST_F(FindingOwnCalls, ANeighboursCallsAndCallsToOthersAreNone) {
  Calls(kSides, kFront, kApp);
  Calls(kSides, kFront, kEdge);
  Calls(kFronts, kStore, kData);
  CallsUnlisted(kNoHost, kBalancer);
  CallsUnlisted(kApp, {}, OtherTraffic::Kind::kUdp);  // its resolver
  EXPECT_EQ(Next(), "");
}

// `front` calls `store`, and the store's host calls `front`, in every span.
class CallingEachOther : public FindingOwnCalls {
 protected:
  std::string WithRequestsAfter(Offset lag, bool for_user = true, HostId client = kData) {
    Channel calls{.service = kStore, .owner = kFronts, .peers = {{.host = kData}}};
    Channel requests{.inbound = true, .service = kFront, .owner = kFronts, .peers = {{.host = client}}};
    requests.peers.push_back({.host = kEdge});
    for (Offset at = 100'000; at < 4'900'000; at += 300'000) {
      calls.requests.push_back({.at = at});
      calls.replies.push_back({.at = at + 2000});
      if (for_user) requests.requests.push_back({.at = at - 1000, .connection = 1, .peer = 1});
      requests.requests.push_back({.at = at + lag});
      requests.replies.push_back({.at = at + lag + 100});
      if (for_user) requests.replies.push_back({.at = at + 3000, .connection = 1, .peer = 1});
    }
    span_.channels = {calls, requests};
    return Next();
  }
};

TEST_F(CallingEachOther, AListedServiceThatCallsBackBeforeItAnswersPassesOwnCalls) {
  EXPECT_EQ(WithRequestsAfter(700), "data");
}

TEST_F(CallingEachOther, AnyOtherHostThatCallsDuringEachCallIsUnsure) {
  for (int span = 0; span < 50; ++span) WithRequestsAfter(2500, true, kApp);
  EXPECT_EQ(Unsure(), "");
  EXPECT_EQ(WithRequestsAfter(700, true, kApp), "");
  EXPECT_EQ(Unsure(), "app");
}

using KnownIssueOfOwnCalls = CallingEachOther;

TEST_F(KnownIssueOfOwnCalls, ALastHopThatPassesBackOnlySomeCallsIsNotFound) {
  WithRequestsAfter(700, true, kApp);
  own_calls_ = {};
  std::erase_if(span_.channels[1].requests,
                [](const Message& request) { return request.peer == 0 && request.at / 300'000 % 2 == 0; });
  for (int span = 0; span < 20; ++span) Next();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Unsure(), "app"), "Unsure");
}

TEST_F(CallingEachOther, AJobsCallsThatComeBackAreOrdinaryRequests) {
  EXPECT_EQ(WithRequestsAfter(700, false), "");
}

TEST_F(CallingEachOther, OneThatCallsBeforeOrAfterDoesNot) {
  for (int span = 0; span < 100; ++span) ASSERT_EQ(WithRequestsAfter(span < 50 ? -500 : 2500), "");
}

TEST_F(FindingOwnCalls, ACallToItselfMayComeBackOnAnyOfItsHostsAndIsRememberedForAWhile) {
  Calls(kFronts, kFront, kEdge);
  EXPECT_EQ(Next(), "app edge");
  span_.channels.clear();
  span_.span += OwnCalls::kMemory / kSpanLength - 1;
  EXPECT_EQ(Next(), "app edge");
  EXPECT_EQ(Next(), "");
}

TEST_F(FindingOwnCalls, SoMayAnUnknownProgramsCall) {
  Calls(kUnknownOwner, kFront, kApp);
  EXPECT_EQ(Next(), "app edge");
}

TEST_F(FindingOwnCalls, SoMayOneToASidecarHereOrBesideASibling) {
  for (const HostId host : {kApp, kEdge}) {
    own_calls_ = {};
    span_.other.clear();
    CallsUnlisted(host);
    EXPECT_EQ(Next(), "app edge");
  }
}

TEST_F(FindingOwnCalls, AnUnlistedServerThatIsAlsoItsClientMayBeABalancer) {
  CallsUnlisted(kNoHost, kBalancer);
  IsCalledFrom(kBalancer);
  IsCalledFrom(Address::FromV4(0x0b000002));
  CallsUnlisted(kData);
  span_.channels.push_back({.inbound = true, .service = kFront, .peers = {{.host = kData, .requests = 1}}});
  EXPECT_EQ(Next(), "data 11.0.0.1");
}

TEST_F(FindingOwnCalls, UnlistedClientsAreUnsureOnceItCallsAnUnlistedServer) {
  IsCalledFrom(Address::FromV4(0x0b000002));
  span_.channels.push_back({.inbound = true, .service = kFront, .peers = {{.host = kData}, {.host = kApp}}});
  CallsUnlisted(kNoHost, kBalancer, OtherTraffic::Kind::kUdp);  // its resolver
  Next();
  EXPECT_EQ(Unsure(), "");
  CallsUnlisted(kNoHost, kBalancer);
  EXPECT_EQ(Next(), "");
  EXPECT_EQ(Unsure(), "11.0.0.2");
}

TEST_F(FindingOwnCalls, ClientsOnItsHostsAreUnsureOnceItCallsAUnixSocket) {
  span_.channels.push_back({.inbound = true, .service = kFront, .peers = {{.host = kData}, {.host = kEdge}}});
  CallsUnlisted(kApp, {}, OtherTraffic::Kind::kUnix);
  EXPECT_EQ(Next(), "");
  EXPECT_EQ(Unsure(), "edge");
}

TEST_F(FindingOwnCalls, ACallToItsSharedAddressMayComeBackFromAnywhere) {
  pb::Catalog::Listener& shared = *data_.mutable_services(kFront)->add_listeners();
  shared.set_address(kBalancer.ToString());
  shared.set_port(443);
  shared.set_shared(true);
  Calls(kFronts, kFront, kEdge);
  EXPECT_EQ(Next(), "app edge");
  Calls(kFronts, kFront, kNoHost);
  EXPECT_EQ(Next(), "all");
}

TEST_F(FindingOwnCalls, TooManyAddressesStandForAll) {
  for (uint32_t i = 0; i <= OwnCalls::kMostAddresses; ++i) {
    CallsUnlisted(kNoHost, Address::FromV4(0x0b000000 + i));
    IsCalledFrom(Address::FromV4(0x0b000000 + i));
  }
  EXPECT_EQ(Next(), "all");
}

TEST_F(FindingOwnCalls, TheAnalyzerTellsOfItWithItsFirstSpan) {
  const Catalog catalog(data_);
  HostAnalyzer analyzer;
  for (int i = 0; i < 30; ++i, ++span_.span) analyzer.Analyze(catalog, {}, span_);
  CallsUnlisted(kApp);
  const pb::HostReport report = analyzer.Analyze(catalog, {}, span_);
  EXPECT_EQ(std::ranges::count(report.wishes().list(), pb::Wish::OWN_CALLS, &pb::Wish::kind), 1);
}

}  // namespace
}  // namespace ripplemap
