#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "roles/agent/kernel/datapath.h"
#include "tests/agent/rig/frames.h"

namespace ripplemap {

// The kernel half of an agent on the server's node, driven by the test itself. Its clock minute starts
// afresh, so that no test meets the turn of one, and its lease has no end.
class BareDatapath {
 public:
  explicit BareDatapath(const Datapath::Options& options = {});
  ~BareDatapath();

  // Trials on every request to Rig::kPort, with these odds in 1/65536.
  void Plan(uint32_t start_odds, uint32_t reply_odds);
  // As if so many requests had just been seen.
  void Earn(uint32_t requests);

  FrameRun Receive(const Frame& frame, int repeats = 1);
  FrameRun Receive(const std::string& bytes, int repeats = 1);
  FrameRun Send(const Frame& frame, int repeats = 1);
  // Those since the last call.
  std::vector<Event> Events();
  Instance instance();

  Datapath& datapath() { return *datapath_; }
  Programs& programs() { return datapath_->programs(); }

 private:
  FrameRun Run(ProgramHandle program, const std::string& bytes, int repeats) const;

  std::optional<Datapath> datapath_;
  int wire_ = 0;
};

}  // namespace ripplemap
