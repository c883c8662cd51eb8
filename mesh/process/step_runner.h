#pragma once

#include <functional>
#include <vector>

#include "mesh/process/caller.h"
#include "mesh/process/loop.h"

namespace ripplemesh {

// Performs the steps of endpoints and clients on one loop.
class StepRunner {
 public:
  // Batches tick at `tick_origin_s` and whole periods from it.
  StepRunner(Loop& loop, Caller& caller, double tick_origin_s)
      : loop_(loop), caller_(caller), tick_origin_s_(tick_origin_s) {}

  // Calls `reply` once: at the reply step, or else after the last. `steps` must outlive the loop.
  // `cause` is the request that they serve.
  Task<> Run(
      const std::vector<Step>& steps, std::function<void()> reply = [] {}, RequestName cause = {});

 private:
  Task<> MakeCalls(const CallsStep& step, RequestName cause);
  Task<> Repeat(const Call& call, RequestName cause, WaitGroup* waiter);
  double EndOf(const WorkStep& step);
  double EndOf(const BatchStep& step) const;

  Loop& loop_;
  Caller& caller_;
  double tick_origin_s_;
};

}  // namespace ripplemesh
