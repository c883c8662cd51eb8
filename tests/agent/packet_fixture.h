// For tests that run the real BPF programs on hand-built frames.
#pragma once

#include <gtest/gtest.h>
#include <linux/pkt_cls.h>

#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {

inline constexpr int kPassed = TC_ACT_UNSPEC;
inline constexpr int kHeld = TC_ACT_REDIRECT;
inline constexpr uint32_t kEven = 32768;
inline constexpr int kManyFlips = 100;  // that all show the same face has a chance of 1e-30
inline constexpr uint8_t kData = TH_ACK | TH_PUSH;

class PacketTest : public testing::Test {
 protected:
  explicit PacketTest(Sensor sensor = Sensor::kOwners) : path_({.sensor = sensor}) {}

  Frame NewSyn() { return {.from_port = ++port_}; }
  // Makes a handshake, and returns the server's part of it. Answer() then gives the first request.
  Frame Open(const Frame& syn) {
    path_.Receive(syn);
    Frame answer = syn.Answer(TH_SYN | TH_ACK);
    path_.Send(answer);
    path_.Receive(answer.Answer(TH_ACK));
    return answer;
  }
  Frame NewRequest() { return Open(NewSyn()).Answer(kData, 100); }
  // Calls `attempt` until it says that a packet was held, and returns that.
  template <typename Attempt>
  Frame FindHeld(Attempt attempt) {
    for (int i = 0; i < kManyFlips; ++i) {
      const auto [frame, run] = attempt();
      if (run.verdict != kHeld) continue;
      // It never enters the line, so the hold must not fall overdue, however slow the test is.
      LineState line = path_.programs().line_state().Find(0).value();
      for (LaneRoute& route : line.routes) route.primed_ns += kHour * kNanosPerMicro;
      path_.programs().line_state().Set(0, line);
      return frame;
    }
    throw Error("nothing was held");
  }
  Frame HeldRequest() {
    return FindHeld([&] {
      const Frame request = NewRequest();
      return std::pair(request, path_.Receive(request));
    });
  }
  Frame HeldReply() {
    return FindHeld([&] {
      const Frame request = NewRequest();
      path_.Receive(request);
      return std::pair(request.Answer(kData, 10), path_.Send(request.Answer(kData, 10)));
    });
  }
  void AllowHolds(uint32_t request_odds, uint32_t reply_odds) {
    path_.Plan(request_odds, reply_odds);
    path_.Earn(1000000);
  }
  // Those since the last call, as "request 2, reply 1001".
  std::string Messages() {
    std::vector<std::string> messages;
    for (const Event& event : path_.Events()) {
      if ((event.kind != kEventRequest && event.kind != kEventReply) || event.ping) continue;
      messages.push_back(fmt::format("{} {}", event.kind == kEventRequest ? "request" : "reply", event.name));
    }
    return fmt::format("{}", fmt::join(messages, ", "));
  }

  TestNetwork network_;
  BareDatapath path_;
  uint16_t port_ = 40000;
};

class ConnectionPacketTest : public PacketTest {
 protected:
  ConnectionPacketTest() : PacketTest(Sensor::kConnections) {}
};

}  // namespace ripplemap
