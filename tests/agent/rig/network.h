#pragma once

#include <string>
#include <thread>
#include <vector>

namespace ripplemap {

// Moves the program into a sandbox, so that nothing that it does touches the machine's own network.
// Call it first in main.
void EnterTestSandbox();

// Runs a shell command in a node, and returns its output. Throws Error if it fails.
std::string ShellIn(const std::string& node, const std::string& command);

// Two fresh network namespaces, joined by an interface that is named "wire" in both.
class TestNetwork {
 public:
  enum class Wire { kEthernet, kTun };
  static constexpr const char* kClient = "client";
  static constexpr const char* kServer = "server";
  static constexpr const char* kClientV4 = "10.9.0.1";
  static constexpr const char* kServerV4 = "10.9.0.2";
  static constexpr const char* kClientV6 = "fd09::1";
  static constexpr const char* kServerV6 = "fd09::2";

  explicit TestNetwork(Wire wire = Wire::kEthernet);
  TestNetwork(const TestNetwork&) = delete;
  TestNetwork& operator=(const TestNetwork&) = delete;
  ~TestNetwork();

  // A veth hands each packet to the CPU that sent it, so it reorders a connection that sends from two. After
  // this, one CPU receives on each end, as with a network card's queue.
  static void KeepWireInOrder();

 private:
  std::jthread relay_;
};

// Gives the server's node a bridge at 172.17.0.1, and on it the node "box" at 172.17.0.2. The caller deletes
// that node.
void AddBridgedContainer();

}  // namespace ripplemap
