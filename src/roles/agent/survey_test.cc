#include "roles/agent/survey.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Address kOwn = Address::FromV4(0x0a000001);
const Address kSecondOwn = Address::FromV4(0x0a000005);
const Address kFar = Address::FromV4(0x0a000002);

OwnerRecord Server(const std::string& unit, const std::string& command, uint16_t port) {
  return {.unit = unit, .command = command, .listeners = {{.port = port}}};
}

class Surveying : public testing::Test {
 protected:
  // If they are busy, each server is called in each span, and each of the others calls.
  std::vector<std::string> Watch(Micros time, const std::vector<OwnerRecord>& owners, bool busy = true) {
    Batch batch;
    batch.header.piece.host = "h";
    batch.owners = owners;
    for (uint32_t i = 0; busy && i < owners.size(); ++i) {
      if (owners[i].listeners.empty())
        batch.channels.push_back({.client = kOwn, .server = kFar, .server_port = 1, .owner = i + 1});
      for (const ListenerRecord& listener : owners[i].listeners)
        batch.channels.push_back({.client = kFar,
                                  .server = listener.address == Address() ? kOwn : listener.address,
                                  .server_port = listener.port,
                                  .inbound = true});
    }
    for (const Micros end = now_ + time; now_ < end; now_ += kSpanLength)
      survey_.Add({&batch, 1}, {kOwn, kSecondOwn}, now_, traces_);
    std::vector<std::string> lines;
    for (const pb::Sighted& program : survey_.Programs()) {
      lines.push_back(program.name());
      for (const pb::WorkloadPort& port : program.ports())
        lines.back() +=
            " " + std::to_string(port.port()) + (port.address().empty() ? "" : "@" + port.address());
    }
    return lines;
  }

  Survey survey_{"h"};
  Micros now_ = 0;
  std::map<OwnerRecord, Traces> traces_;
};

TEST_F(Surveying, AProgramIsANewcomerFromItsFirstSpanUntilItIsReported) {
  const OwnerRecord server = Server("db.service", "postgres", 5432);
  EXPECT_TRUE(Watch(kSpanLength, {server}).empty());
  EXPECT_EQ(survey_.Newcomers(now_).at(0).own_ports(0), 5432U);
  EXPECT_EQ(Watch(Survey::kRipe, {server}).size(), 1U);
  EXPECT_TRUE(survey_.Newcomers(now_).empty());
}

TEST_F(Surveying, AServerStaysWhileItIsIdleAndGoesAfterItEnds) {
  const OwnerRecord web = Server("web.service", "nginx", 80);
  EXPECT_THAT(Watch(10 * kSecond, {web}), IsEmpty());
  EXPECT_THAT(Watch(5 * kSecond, {web}), ElementsAre("web 80"));
  EXPECT_THAT(Watch(kHour, {web}, /*busy=*/false), ElementsAre("web 80"));
  EXPECT_THAT(Watch(2 * kMinute, {}), IsEmpty());
}

TEST_F(Surveying, AServerThatNobodyCallsIsReportedWithItsProtocols) {
  const OwnerRecord dns = {.unit = "dns.service",
                           .listeners = {{.port = 53}, {.port = 53, .udp = true}, {.port = 40'000}}};
  EXPECT_THAT(Watch(2 * kMinute, {dns}, /*busy=*/false), ElementsAre("dns 53 53"));
}

TEST_F(Surveying, TwoUnitsOnOneSocketAreBothReported) {
  const OwnerRecord pay = Server("pay.service", "java", 80);
  for (const char* name : {"cart", "shop"}) {
    EXPECT_THAT(Watch(2 * kMinute, {Server(name + std::string(".service"), "java", 80), pay}),
                testing::UnorderedElementsAre(name + std::string(" 80@::"), "pay 80@::"));
  }
}

TEST_F(Surveying, AContainerWithAPublishedPortHasItsOwnAddressToo) {
  Watch(kMinute, {{.container = "cache", .listeners = {{kOwn, 81}, {*Address::Parse("172.17.0.2"), 80}}},
                  {.listeners = {{*Address::Parse("172.17.0.2"), 0}}},
                  Server("cache.service", "redis", 82)});
  const std::vector<pb::Sighted> programs = survey_.Programs();
  ASSERT_EQ(programs.size(), 2U) << "a unit and a container with one name stay apart";
  EXPECT_THAT(programs[1].addresses(), ElementsAre("172.17.0.2"));
  EXPECT_EQ(programs[1].ports().at(0).port(), 81U);
}

TEST_F(Surveying, SoHasOneOnAHighPortThatIsCalledOnlyWhereItIsPublished) {
  const Address inside = *Address::Parse("172.17.0.2");
  Batch batch;
  batch.owners = {{.container = "grpc", .listeners = {{kOwn, 50'051}, {inside, 50'051}}}};
  batch.channels = {{.client = kFar, .server = kOwn, .server_port = 50'051, .inbound = true}};
  batch.header.piece.host = "h";
  for (; now_ <= Survey::kRipe; now_ += kSpanLength) survey_.Add({&batch, 1}, {kOwn}, now_);
  EXPECT_THAT(survey_.Programs().at(0).addresses(), ElementsAre("172.17.0.2"));
}

TEST_F(Surveying, ASupervisorsServersStayApart) {
  EXPECT_THAT(Watch(kMinute, {Server("pm.service", "python3", 81),
                              Server("pm.service", "python3", 82),
                              Server("pm.service", "redis", 83),
                              {.unit = "pm.service", .command = "curl"}}),
              ElementsAre("curl", "h-81 81", "h-82 82", "redis-83 83"));
  for (const pb::Sighted& program : survey_.Programs()) EXPECT_FALSE(program.has_program());
}

TEST_F(Surveying, AUnitKeepsItsNameOnANewPortAndLosesAPortToAnother) {
  Watch(kMinute, {Server("shop.service", "java", 80)});
  EXPECT_THAT(Watch(15 * kSecond, {Server("shop.service", "node", 81), Server("new.service", "java", 80)}),
              ElementsAre("new 80", "shop 81"));
}

TEST_F(Surveying, OneOffJobsAndPortsOfSingleTransfersAreLeftOut) {
  OwnerRecord ftp = Server("ftp.service", "vsftpd", 21);
  ftp.listeners.emplace_back();
  for (uint16_t port = 40'000; port < 40'020; ++port) {
    ftp.listeners.back().port = port;
    Watch(10 * kSecond, {ftp, {.unit = "run-" + std::to_string(port) + ".service", .command = "curl"}});
  }
  EXPECT_THAT(Watch(30 * kSecond, {ftp, {.unit = "mailer.service", .command = "ruby"}}),
              ElementsAre("ftp 21", "mailer"));
}

TEST_F(Surveying, TwoProgramsOnOnePortEachGetTheirOwnAddress) {
  const OwnerRecord shop = {.command = "shop", .listeners = {{kOwn, 90}}};
  const OwnerRecord pay = {.command = "pay", .listeners = {{kSecondOwn, 90}}};
  EXPECT_THAT(Watch(kMinute, {shop}), ElementsAre("shop-90 90@10.0.0.1"));
  EXPECT_THAT(Watch(kMinute, {shop, pay}), ElementsAre("pay-90 90@10.0.0.5", "shop-90 90@10.0.0.1"));
  EXPECT_THAT(Watch(15 * kSecond, {Server("", "all", 90), pay}),
              ElementsAre("all-90 90@::", "pay-90 90@10.0.0.5"));
}

TEST_F(Surveying, ALowerPortDoesNotRenameAServer) {
  Watch(kMinute, {Server("", "ledger", 90)});
  EXPECT_THAT(Watch(kMinute, {{.command = "ledger", .listeners = {{.port = 81}, {.port = 90}}}}),
              ElementsAre("ledger-90 81 90"));
}

TEST_F(Surveying, AUnitHasTheTracesOfAllItsProcesses) {
  Watch(kMinute, {Server("a.service", "java", 80),
                  {.unit = "a.service", .command = "signer"},
                  Server("b.service", "node", 81)});
  EXPECT_THAT(survey_.Programs().at(0).traces().commands(), ElementsAre("java", "signer"));
}

TEST_F(Surveying, EachOfAnInterpretersServersHasItsOwnScript) {
  const std::vector servers = {Server("", "python3", 81), Server("", "python3", 82)};
  traces_ = {{servers[0], {.commands = {"python pay.py"}}}, {servers[1], {.commands = {"python shop.py"}}}};
  Watch(kMinute, servers);
  EXPECT_THAT(survey_.Programs().at(0).traces().commands(), ElementsAre("python pay.py", "python3"));
}

}  // namespace
}  // namespace ripplemap
