#include "engine/mapper/socket_clients.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

TEST(SocketClientsTest, ASocketMakesWayOnlyForItsOwnKind) {
  SocketClients clients;
  const auto call = [&](const Destination& socket, Micros time) {
    clients.Add(0, socket, Address::FromV4(1), {.last_seen = time});
  };
  call({.port = 9100}, 1);
  call({.port = 514, .udp = true}, 1);
  call({.port = 50051}, 1);
  for (uint16_t port = 40000; port <= 40000 + SocketClients::kMostSockets; ++port)
    call({.port = port, .udp = true}, port);
  EXPECT_NE(clients.Find(0, {.port = 9100}), nullptr);
  EXPECT_NE(clients.Find(0, {.port = 514, .udp = true}), nullptr);
  EXPECT_NE(clients.Find(0, {.port = 50051}), nullptr);
  EXPECT_EQ(clients.Find(0, {.port = 40000, .udp = true}), nullptr);
  EXPECT_NE(clients.Find(0, {.port = 40001, .udp = true}), nullptr);
}

TEST(SocketClientsTest, CallsThatAHostForwardsPushOutNoOtherPort) {
  SocketClients clients;
  clients.Add(0, {.port = 9100}, Address::FromV4(1), {.last_seen = 1});
  for (uint32_t far = 2; far < 2 * SocketClients::kMostSockets; ++far)
    clients.Add(0, {Address::FromV4(far), 443}, Address::FromV4(1), {.last_seen = far});
  EXPECT_NE(clients.Find(0, {.port = 9100}), nullptr);
  EXPECT_EQ(clients.Find(0, {Address::FromV4(2), 443}), nullptr);
}

}  // namespace
}  // namespace ripplemap
