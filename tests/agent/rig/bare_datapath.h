#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "proto/plan.pb.h"
#include "roles/agent/kernel/datapath.h"
#include "tests/agent/rig/frames.h"

namespace ripplemap {

// The kernel half of an agent on the server's node, driven by the test itself. Its clock minute starts
// afresh, so that no test meets the turn of one, and its lease has no end.
class BareDatapath {
 public:
  explicit BareDatapath(Datapath::Options options = {});
  ~BareDatapath();

  // Stops cleanly and starts anew, with no plan.
  void Restart();

  // Trials on every request to Rig::kPort, with these odds in 1/65536.
  void Plan(uint32_t request_odds, uint32_t reply_odds);
  // The other functions then deal with its first instance. Its rules keep their whole odds, so that a test
  // needn't send fifty messages for each hold.
  void Plan(const pb::HostPlan& plan);
  // As if so many long requests had just come from the client's node, over IPv4.
  void Earn(uint32_t requests);

  FrameRun Receive(const Frame& frame, int repeats = 1);
  FrameRun Receive(const std::string& bytes, int repeats = 1);
  FrameRun Send(const Frame& frame, int repeats = 1);
  // Those since the last call.
  std::vector<Event> Events();
  InstanceState instance();
  // As the agent would report them.
  uint64_t Overruns();

  Datapath& datapath() { return *datapath_; }
  Programs& programs() { return datapath_->programs(); }

 private:
  FrameRun Run(ProgramHandle program, const std::string& bytes, int repeats) const;

  const Datapath::Options options_;
  std::optional<Datapath> datapath_;
  int wire_ = 0;
  uint32_t instance_ = 1;
};

}  // namespace ripplemap
