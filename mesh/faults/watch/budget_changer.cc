#include "mesh/faults/watch/budget_changer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "plumbing/base/clock.h"
#include "questions/client/control_client.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;
using ripplemap::SleepFor;

constexpr std::array<uint32_t, 2> kLimitsPpm = {0, 2000};
constexpr Micros kLimitLasts = 5 * ripplemap::kSecond;
constexpr Micros kRetryPause = 100 * ripplemap::kMillisecond;

}  // namespace

BudgetChanger::BudgetChanger(const Access& access, HistoryWriter& history)
    : control_(ripplemap::ConnectToControllers(access.config, access.credentials)),
      history_(history),
      repeater_(kLimitLasts, [this](const std::stop_token& stop) { Step(stop); }) {}

void BudgetChanger::Step(const std::stop_token& stop) {
  pb::ExperimentList list;
  try {
    list = control_->GetExperiments();
  } catch (const ripplemap::Error&) {
    return;  // a refusal promises nothing
  }
  const auto busiest = std::ranges::max_element(list.experiments(), {}, [&](const auto& experiment) {
    return std::pair(experiment.service() != limited_, experiment.holds_per_s());
  });
  if (busiest == list.experiments().end() || busiest->service() == limited_) return;
  const std::string earlier = std::exchange(limited_, busiest->service());
  Change(limited_, kLimitsPpm[limits_++ % kLimitsPpm.size()], stop);
  if (!earlier.empty() && !stop.stop_requested()) Change(earlier, ripplemap::kFullBudgetPpm, stop);
}

void BudgetChanger::Change(const std::string& service, uint32_t ppm, const std::stop_token& stop) {
  history::BudgetChange record;
  record.set_service(service);
  record.set_ppm(ppm);
  record.set_began(Now());
  pb::SettingsChange change;
  (*change.mutable_budget_ppm())[service] = ppm;
  do {
    try {
      control_->ChangeSettings(change);
      record.set_in_force(Now());
    } catch (const ripplemap::Error&) {
      continue;
    }
  } while (record.in_force() == 0 && SleepFor(kRetryPause, stop));
  history_.Add([&](Event& event) { *event.mutable_budget_change() = record; });
}

}  // namespace ripplemesh
