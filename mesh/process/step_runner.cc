#include "mesh/process/step_runner.h"

#include <cmath>

namespace ripplemesh {

Task<> StepRunner::Run(const std::vector<Step>& steps, std::function<void()> reply, RequestName cause) {
  for (const Step& step : steps) {
    if (const auto* work = std::get_if<WorkStep>(&step)) {
      co_await loop_.SleepUntil(EndOf(*work));
    } else if (const auto* batch = std::get_if<BatchStep>(&step)) {
      co_await loop_.SleepUntil(EndOf(*batch));
    } else if (const auto* calls = std::get_if<CallsStep>(&step)) {
      co_await MakeCalls(*calls, cause);
    } else {
      std::exchange(reply, [] {})();
    }
  }
  reply();
}

Task<> StepRunner::MakeCalls(const CallsStep& step, RequestName cause) {
  const double now_s = loop_.Now();
  WaitGroup awaited(loop_);
  for (const Call& call : step.calls) {
    if (now_s < call.from_s || now_s >= call.until_s || !loop_.Chance(call.probability)) continue;
    if (call.wait) awaited.Add();
    loop_.Spawn(Repeat(call, cause, call.wait ? &awaited : nullptr));
  }
  co_await awaited.Wait();
}

Task<> StepRunner::Repeat(const Call& call, RequestName cause, WaitGroup* waiter) {
  for (uint32_t i = 0; i < call.count; ++i) co_await caller_.Make(call, cause);
  if (waiter != nullptr) waiter->Done();
}

double StepRunner::EndOf(const WorkStep& step) {
  const double factor = std::exp(step.sigma * std::normal_distribution<>()(loop_.random()));
  return loop_.Now() + step.median_ms / 1000 * factor;
}

double StepRunner::EndOf(const BatchStep& step) const {
  const double period_s = step.period_ms / 1000;
  return tick_origin_s_ + std::ceil((loop_.Now() - tick_origin_s_) / period_s) * period_s;
}

}  // namespace ripplemesh
