#include "mesh/process/loop.h"

namespace ripplemesh {

void Loop::Run(int64_t start_unix_us) {
  const std::chrono::system_clock::time_point start{std::chrono::microseconds(start_unix_us)};
  start_ = Clock::now() + (start - std::chrono::system_clock::now());
  start_unix_us_ = start_unix_us;
  context_.run();
}

void Loop::Spawn(Task<> task) {
  asio::co_spawn(executor(), std::move(task), [](const std::exception_ptr& failure) {
    if (failure) std::rethrow_exception(failure);
  });
}

Task<> Loop::SleepUntil(double time_s) {
  const auto since_start = std::chrono::round<Clock::duration>(std::chrono::duration<double>(time_s));
  Timer timer(executor(), start_ + since_start);
  co_await timer.async_wait(kAwait);
}

LogEntry* Loop::BeginEntry(LogEntry entry) {
  if (!logs_) return nullptr;
  entry.began = UnixNow();
  return &log_.emplace_back(entry);
}

void Loop::EndEntry(LogEntry* entry) const {
  if (entry != nullptr) entry->ended = UnixNow();
}

int64_t Loop::UnixNow() const {
  return start_unix_us_ + (Clock::now() - start_) / std::chrono::microseconds(1);
}

void WaitGroup::Done() {
  if (--pending_ == 0) bell_.cancel();
}

Task<> WaitGroup::Wait() {
  asio::error_code cancelled;
  if (pending_ > 0) co_await bell_.async_wait(AwaitInto(cancelled));
}

}  // namespace ripplemesh
