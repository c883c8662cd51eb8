#include "roles/collector/server/overrun_log.h"

#include <utility>

#include "plumbing/base/log.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kFile = "overruns";
constexpr uint32_t kFormat = 1;
// Further runs of a host show only while they last, so that no agent can fill the file.
constexpr int kRunsOfOneHost = 100;

}  // namespace

OverrunLog::OverrunLog(Disk& disk, const Clock& clock) : disk_(disk), clock_(clock) {
  pb::Overruns file;
  if (!file.ParseFromString(LoadSmallFile(disk, kFile).value_or("")) || file.format() != kFormat) return;
  for (const pb::Overruns::Run& run : file.runs()) runs_[{run.host(), run.boot()}] = run;
}

void OverrunLog::Note(const std::string& host, const pb::AgentHealth& health) {
  if (health.overruns() == 0) return;
  pb::Overruns::Run run;
  run.set_host(host);
  run.set_boot(health.boot());
  run.set_overruns(health.overruns());
  run.set_heard_at(clock_.Now());
  Raise(run);
}

void OverrunLog::Learn(const pb::Overruns& log) {
  const Micros now = clock_.Now();
  for (pb::Overruns::Run run : log.runs()) {
    run.set_heard_at(std::min<Micros>(run.heard_at(), now));
    if (run.heard_at() >= now - kDay) Raise(run);
  }
}

void OverrunLog::Raise(const pb::Overruns::Run& heard) {
  const std::string& host = heard.host();
  const std::scoped_lock lock(mutex_);
  if (!runs_.contains({host, heard.boot()}) &&
      std::distance(runs_.lower_bound({host, 0}), runs_.upper_bound({host, UINT64_MAX})) >= kRunsOfOneHost)
    return;
  pb::Overruns::Run& run = runs_[{host, heard.boot()}];
  if (heard.overruns() <= run.overruns() && heard.heard_at() - run.heard_at() < kHour) return;
  run.set_host(host);
  run.set_boot(heard.boot());
  run.set_overruns(std::max(run.overruns(), heard.overruns()));
  run.set_heard_at(std::max(run.heard_at(), heard.heard_at()));
  changed_ = true;
}

pb::Overruns OverrunLog::List() {
  pb::Overruns list;
  list.set_format(kFormat);
  const Micros oldest = clock_.Now() - kDay;
  const std::scoped_lock lock(mutex_);
  std::erase_if(runs_, [&](const auto& entry) { return entry.second.heard_at() < oldest; });
  for (const auto& [key, run] : runs_) *list.add_runs() = run;
  return list;
}

void OverrunLog::Save() try {
  if (const std::scoped_lock lock(mutex_); !std::exchange(changed_, false)) return;
  SaveDurably(disk_, kFile, List().SerializeAsString());
} catch (const Error& error) {
  LogDebug("the overruns can't be saved", {{"cause", error.what()}});  // the node's health names the cause
  const std::scoped_lock lock(mutex_);
  changed_ = true;
}

}  // namespace ripplemap
