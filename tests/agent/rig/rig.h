#pragma once

#include <functional>
#include <optional>
#include <string>

#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "plumbing/rpc/rpc.h"
#include "tests/agent/rig/fake_collector.h"
#include "tests/agent/rig/load.h"
#include "tests/agent/rig/network.h"

namespace ripplemap {

// A real agent process on the server's node of a TestNetwork, with a service and a fake collector beside it.
class Rig {
 public:
  static constexpr uint16_t kPort = 8000;
  static constexpr uint16_t kCollectorPort = 7400;

  explicit Rig(TestNetwork::Wire wire = TestNetwork::Wire::kEthernet, const pb::AgentConfig& config = {});

  // Trials on every request and reply, for any of the network's addresses, with these odds in 1/65536.
  static pb::HostPlan Plan(uint32_t request_odds, uint32_t reply_odds);

  // In place of this build's, from the next start on.
  void UseProgram(std::string path) { program_ = std::move(path); }
  // Returns once the new agent is marking, if its sensor and the machine's stalls let it. Throws Error,
  // quoting its log, if that takes too long.
  void StartAgent();
  // For an agent that may not get as far. `command` is what goes before the agent's own.
  void LaunchAgent(std::vector<std::string> command = {});
  // Throws Error, quoting the agent's log, unless the condition comes true in good time.
  void Await(const std::string& what, const std::function<bool()>& condition) const;
  // As Await, for a condition that needs holds. Returns false if it stayed untrue while stalls forbade them,
  // and from then on waits no more. See BlameStallsOrFail.
  bool AwaitHolds(const std::string& what, const std::function<bool()>& condition);
  bool AwaitMarking();
  // Returns once the span that is under way has been sealed.
  void AwaitSeal() const;

  // Frees its port.
  void StopService() { service_.reset(); }

  std::vector<std::string> AgentCommand() const;
  Process& agent() { return agent_.value(); }
  FakeCollector& collector() { return collector_; }
  std::filesystem::path data_folder() const { return folder_.path() / "data"; }
  std::filesystem::path log() const { return folder_.path() / "log"; }
  std::string AgentLog() const { return ReadFile(log()); }

 private:
  TemporaryFolder folder_;
  TestNetwork network_;
  FakeCollector collector_;
  std::optional<RpcServer> collector_server_;
  std::optional<LoadServer> service_;
  std::optional<Process> agent_;
  std::string program_;
  bool stalled_ = false;
};

// A LoadClient in a node.
std::unique_ptr<LoadClient> StartLoad(const std::string& node, const LoadClient::Options& options);

}  // namespace ripplemap
