#include "engine/catalog/catalog.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "engine/catalog/plan_sockets.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

enum : HostId { kA, kB, kC };

Catalog WithServices(const std::string& services) {
  pb::Catalog data;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
      hosts { name: "a" addresses: ["10.0.0.1", "10.0.0.11"] }
      hosts { name: "b" addresses: "10.0.0.2" }
      hosts { name: "c" addresses: "10.0.0.3" })" + services,
                                                            &data));
  return Catalog(data);
}

Address At(std::string_view text) { return *Address::Parse(text); }
Destination Tcp(std::string_view address, uint16_t port) { return {At(address), port, false}; }
Destination Udp(std::string_view address, uint16_t port) { return {At(address), port, true}; }

std::vector<std::string> Texts(std::span<const ServiceSocket> sockets) {
  pb::InstancePlan plan;
  AddSockets(Catalog({}), sockets, *plan.mutable_listeners());
  std::vector<std::string> texts;
  for (const pb::InstancePlan::Socket& socket : plan.listeners()) {
    texts.push_back(socket.address() + " " + std::to_string(socket.port()) + " " +
                    pb::Catalog::Listener::Protocol_Name(socket.protocol()));
  }
  return texts;
}

TEST(Catalog, APortCoversOnlyItsHostsAddressesAndLoopback) {
  const Catalog catalog = WithServices(R"(services { name: "web" port: 80 hosts: "a" })");
  EXPECT_EQ(catalog.FindService(kA, Tcp("10.0.0.11", 80)), 0);
  EXPECT_EQ(catalog.FindService(kA, Udp("127.0.0.1", 80)), 0);
  EXPECT_EQ(catalog.FindService(kA, Tcp("10.0.0.2", 80)), kNoService);
  EXPECT_EQ(catalog.FindService(kA, Tcp("10.9.9.9", 80)), kNoService);
  EXPECT_EQ(catalog.FindServer(kB, Tcp("127.0.0.1", 80)).service, kNoService);
}

TEST(Catalog, TheLocalResolversStubIsNotTheHostsDnsServer) {
  const Catalog catalog = WithServices(R"(services { name: "dns" port: 53 hosts: "a" }
      services { name: "systemd-resolved" port: 53 hosts: "b" }
      services { name: "stub" hosts: "c" listeners { port: 53 address: "127.0.0.53" } })");
  EXPECT_EQ(catalog.FindService(kA, Udp("127.0.0.1", 53)), 0);
  EXPECT_EQ(catalog.FindService(kA, Udp("127.0.0.53", 53)), kNoService);
  EXPECT_EQ(catalog.FindService(kA, Tcp("127.0.0.54", 53)), kNoService);
  EXPECT_EQ(catalog.FindService(kB, Udp("127.0.0.53", 53)), 1);
  EXPECT_EQ(catalog.FindService(kC, Udp("127.0.0.53", 53)), 2);
}

TEST(Catalog, ANamedAddressIsTakenOutOfAnotherServicesPort) {
  const Catalog catalog = WithServices(R"(
      services { name: "shop" port: 80 hosts: "a" }
      services { name: "blog" hosts: "a" listeners { port: 80 address: "10.0.0.11" protocol: TCP } })");
  EXPECT_EQ(catalog.FindServer(kB, Tcp("10.0.0.1", 80)).service, 0);
  EXPECT_EQ(catalog.FindServer(kB, Tcp("10.0.0.11", 80)).service, 1);
  EXPECT_THAT(Texts(catalog.InstanceSockets(0, kA)),
              ElementsAre("10.0.0.1 80 BOTH", "10.0.0.11 80 UDP", "127.0.0.1 80 BOTH", "::1 80 BOTH"));
}

TEST(Catalog, EachInstanceMayHaveItsOwnPort) {
  const Catalog catalog = WithServices(R"(services { name: "api" hosts: ["b", "c"]
      listeners { port: 81 host: "b" } listeners { port: 82 host: "c" protocol: UDP } })");
  EXPECT_EQ(catalog.FindService(kB, Tcp("10.0.0.2", 82)), kNoService);
  EXPECT_EQ(catalog.FindService(kC, Tcp("10.0.0.3", 82)), kNoService);
  EXPECT_THAT(catalog.PortsOf(0), ElementsAre(81, 82));
  EXPECT_THAT(Texts(catalog.ServerSockets(0, kA)), ElementsAre("10.0.0.2 81 BOTH", "10.0.0.3 82 UDP"));
}

TEST(Catalog, AContainerAddressThatHostsShareMeansSomethingOnlyOnThem) {
  const Catalog catalog = WithServices(R"(
      services { name: "x" hosts: "a" listeners { port: 80 address: "172.17.0.2" } }
      services { name: "y" hosts: "b" listeners { port: 80 address: "172.17.0.2" }
                                      listeners { port: 80 address: "10.244.1.5" } })");
  EXPECT_EQ(catalog.FindServer(kA, Tcp("172.17.0.2", 80)).service, 0);
  EXPECT_EQ(catalog.FindServer(kB, Tcp("172.17.0.2", 80)).service, 1);
  EXPECT_EQ(catalog.FindServer(kC, Tcp("172.17.0.2", 80)).service, kNoService);
  EXPECT_EQ(catalog.FindServer(kC, Tcp("10.244.1.5", 80)).host, kB);
  EXPECT_THAT(catalog.ClientAddresses(kB, kC), ElementsAre(At("10.0.0.2"), At("10.244.1.5")));
  EXPECT_THAT(Texts(catalog.ServerSockets(1, kC)), ElementsAre("10.244.1.5 80 BOTH"));
}

TEST(Catalog, APlanSaysWhichAddressesAreContainersOrShared) {
  const Catalog catalog = WithServices(R"(services { name: "x" hosts: "b" port: 81
      listeners { port: 80 address: "172.17.0.2" } listeners { port: 80 address: "10.96.0.10" shared: true } })");
  pb::InstancePlan plan;
  AddSockets(catalog, catalog.InstanceSockets(0, kB), *plan.mutable_listeners());
  for (const pb::InstancePlan::Socket& socket : plan.listeners()) {
    EXPECT_EQ(socket.container(), socket.address() == "172.17.0.2") << socket.address();
    EXPECT_EQ(socket.shared(), socket.address() == "10.96.0.10") << socket.address();
  }
}

TEST(Catalog, ASharedAddressNamesAServiceButNoHost) {
  const Catalog catalog = WithServices(R"(services { name: "db" port: 5432 hosts: ["b", "c"]
      listeners { port: 80 address: "10.96.0.10" shared: true } })");
  EXPECT_EQ(catalog.FindServer(kA, Tcp("10.96.0.10", 80)).service, 0);
  EXPECT_EQ(catalog.FindServer(kA, Tcp("10.96.0.10", 80)).host, kNoHost);
  EXPECT_EQ(catalog.FindService(kC, Tcp("10.96.0.10", 80)), 0);
  EXPECT_EQ(catalog.FindService(kA, Tcp("10.96.0.10", 80)), kNoService);
  EXPECT_THAT(Texts(catalog.ServerSockets(0, kA)),
              ElementsAre("10.0.0.2 5432 BOTH", "10.96.0.10 80 BOTH", "10.0.0.3 5432 BOTH"));
}

TEST(Catalog, AWorkerHasInstancesButNoSockets) {
  const Catalog catalog = WithServices(R"(services { name: "job" hosts: "a" program { unit: "job" } })");
  EXPECT_THAT(catalog.ServicesOn(kA), ElementsAre(0));
  EXPECT_THAT(Texts(catalog.InstanceSockets(0, kA)), IsEmpty());
}

TEST(Catalog, SaysWhyAServiceCannotBePlaced) {
  const std::pair<std::string, std::string> cases[] = {
      {R"(hosts: "a")", "has no port"},
      {R"(hosts: "a" program { unit: "u" command: "c" })", "only one of"},
      {R"(hosts: "a" listeners { port: 70000 })", "not between 1 and 65535"},
      {R"(hosts: "a" listeners { port: 1 host: "b" })", "not one of the service's hosts"},
      {R"(hosts: "a" listeners { port: 1 host: "a" address: "10.0.0.2" })", R"(belongs to "b")"},
      {R"(hosts: ["a", "b"] listeners { port: 1 address: "10.9.9.9" })", "mark the address as shared"},
      {R"(hosts: "a" listeners { port: 1 shared: true })", "needs an address"},
      {R"(hosts: "a" port: 1 } services { name: "t" hosts: "a" port: 1)", R"(already used by "s")"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { WithServices(R"(services { name: "s" )" + entry.first + "}"); },
                ThrowsMessage<Error>(HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace ripplemap
