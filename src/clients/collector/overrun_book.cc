#include "clients/collector/overrun_book.h"

#include <algorithm>

namespace ripplemap {
namespace {

// Further runs of a host are left out, so that no agent can fill the book. Its rests allow far fewer in a
// day.
constexpr int kRunsOfOneHost = 100;

}  // namespace

void OverrunBook::Note(const std::string& host, const pb::AgentHealth& health) {
  if (health.overruns() == 0) return;
  pb::Overruns::Run run;
  run.set_host(host);
  run.set_boot(health.boot());
  run.set_overruns(health.overruns());
  run.set_heard_at(clock_.Now());
  Raise(run);
}

void OverrunBook::Learn(const pb::Overruns& list) {
  const Micros now = clock_.Now();
  for (pb::Overruns::Run run : list.runs()) {
    run.set_heard_at(std::min<Micros>(run.heard_at(), now));
    if (run.heard_at() >= now - kDay) Raise(run);
  }
}

void OverrunBook::Raise(const pb::Overruns::Run& heard) {
  const std::string& host = heard.host();
  const absl::MutexLock lock(&mutex_);
  if (!runs_.contains({host, heard.boot()}) &&
      std::distance(runs_.lower_bound({host, 0}), runs_.upper_bound({host, UINT64_MAX})) >= kRunsOfOneHost)
    return;
  pb::Overruns::Run& run = runs_[{host, heard.boot()}];
  if (heard.overruns() <= run.overruns() && heard.heard_at() - run.heard_at() < kHour) return;
  run.set_host(host);
  run.set_boot(heard.boot());
  run.set_overruns(std::max(run.overruns(), heard.overruns()));
  run.set_heard_at(std::max(run.heard_at(), heard.heard_at()));
  ++revision_;
}

pb::Overruns OverrunBook::List() {
  pb::Overruns list;
  list.set_format(kFormat);
  const Micros oldest = clock_.Now() - kDay;
  const absl::MutexLock lock(&mutex_);
  std::erase_if(runs_, [&](const auto& entry) { return entry.second.heard_at() < oldest; });
  for (const auto& [key, run] : runs_) *list.add_runs() = run;
  std::sort(list.mutable_runs()->begin(), list.mutable_runs()->end(),
            [](const auto& a, const auto& b) { return a.heard_at() > b.heard_at(); });
  return list;
}

std::map<std::string, uint64_t> OverrunBook::ByHost() {
  std::map<std::string, uint64_t> counts;
  const pb::Overruns list = List();
  for (const pb::Overruns::Run& run : list.runs()) counts[run.host()] += run.overruns();
  return counts;
}

uint64_t OverrunBook::revision() const {
  const absl::MutexLock lock(&mutex_);
  return revision_;
}

}  // namespace ripplemap
