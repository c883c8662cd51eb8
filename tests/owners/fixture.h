#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "plumbing/base/process.h"
#include "roles/agent/owners/owners.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/network.h"

namespace ripplemap {

// Runs the programs of layouts.py beside the kernel half of an agent. The other host answers on TCP ports
// 7001 to 7005.
class OwnersTest : public testing::Test {
 protected:
  static constexpr const char* kHost = TestNetwork::kServer;
  static constexpr const char* kOtherHost = TestNetwork::kClient;

  OwnersTest();
  ~OwnersTest() override;

  // `arguments` are separated by spaces.
  Process& Start(const std::string& node, const std::string& arguments);
  // Stops the last one first.
  void StartAgent(const Datapath::Options& options = {});
  // Makes a node behind kHost, whose gateway is 172.17.0.1.
  void AddContainer(const std::string& name, const std::string& address, bool bridged = true);
  void RemoveContainer(const std::string& name);
  static void AddNatRule(const std::string& hook, const std::string& rule);
  void ReadEvents();
  // Returns false if `done` is still false after 20 s.
  bool WatchUntil(const std::function<bool()>& done);
  void WatchFor(Micros duration);

  // The owners of all calls to a port so far: "command:port,port", with /udp after a UDP port, or "unknown".
  std::set<std::string> CallersOf(uint16_t port);
  // Waits until the calls to `port` have this owner and no other, but for "unknown" on helpers still running.
  testing::AssertionResult IsCalledBy(uint16_t port, const std::string& owner);
  // The owner of the latest call to the port, or null.
  const OwnerRecord* LastCallerOf(uint16_t port);
  static std::string Describe(const OwnerRecord* owner);

  // As "client to server:port".
  std::set<std::string> Requests(Side side);
  size_t Count(EventKind kind, Side side) const;

  BareDatapath& datapath() { return *datapath_; }
  Interfaces& interfaces() { return datapath_->datapath().interfaces(); }
  Translations& translations() { return *translations_; }
  Owners& owners() { return *owners_; }
  Programs& programs() { return datapath_->programs(); }

  std::vector<Event> events_;
  std::map<uint16_t, std::vector<uint32_t>> calls_;  // the owner IDs, by server port

 private:
  TestNetwork network_;
  std::set<std::string> containers_;
  std::list<Process> processes_;
  std::optional<BareDatapath> datapath_;
  std::optional<Translations> translations_;
  std::optional<Owners> owners_;
};

}  // namespace ripplemap
