#include "roles/detector/conveyor.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "plumbing/tasks/in_parallel.h"

namespace ripplemap::detector {

void Conveyor::AddFetch(std::function<void()> fetch) { fetches_.push_back({.run = std::move(fetch)}); }

size_t Conveyor::AddJob(std::function<void()> job, size_t weight, std::optional<size_t> after) {
  const size_t number = jobs_.size();
  jobs_.push_back({.run = std::move(job), .weight = weight, .awaited = after ? 2 : 1});
  if (after) jobs_.at(*after).next = number;
  fetches_.back().jobs.push_back(number);
  fetches_.back().weight += weight;
  return number;
}

void Conveyor::Run(size_t cores, const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] {
    const absl::MutexLock lock(&mutex_);
    stopped_ = true;
  });
  std::vector<std::jthread> fetchers(std::min(fetches_.size(), kMostFetches));
  for (std::jthread& thread : fetchers) thread = std::jthread([this] { KeepFetching(); });
  InParallel(std::min(jobs_.size(), cores), cores, [this](size_t) { KeepWorking(); });
}

bool Conveyor::FetcherMayWake() const {
  return stopped_ || fetches_begun_ == fetches_.size() || in_hand_ < kMostInHand;
}

bool Conveyor::WorkerMayWake() const { return stopped_ || jobs_begun_ == jobs_.size() || !ready_.empty(); }

void Conveyor::Release(size_t job) {
  if (--jobs_[job].awaited == 0) ready_.insert(job);
}

void Conveyor::KeepFetching() {
  const absl::MutexLock lock(&mutex_);
  while (true) {
    mutex_.Await(absl::Condition(this, &Conveyor::FetcherMayWake));
    if (stopped_ || fetches_begun_ == fetches_.size()) return;
    const Fetch& fetch = fetches_[fetches_begun_++];
    in_hand_ += fetch.weight;
    mutex_.Unlock();
    fetch.run();
    mutex_.Lock();
    for (const size_t job : fetch.jobs) Release(job);
  }
}

void Conveyor::KeepWorking() {
  const absl::MutexLock lock(&mutex_);
  while (true) {
    mutex_.Await(absl::Condition(this, &Conveyor::WorkerMayWake));
    if (stopped_ || ready_.empty()) return;
    const Job& job = jobs_[ready_.extract(ready_.begin()).value()];
    ++jobs_begun_;
    mutex_.Unlock();
    job.run();
    mutex_.Lock();
    in_hand_ -= job.weight;
    if (job.next) Release(*job.next);
  }
}

}  // namespace ripplemap::detector
