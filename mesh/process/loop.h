#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <exception>
#include <random>
#include <utility>

// Debian's Asio needs <utility> included first.
#include <asio.hpp>

#include "mesh/process/request_log.h"

namespace ripplemesh {

// Naming the executor's type saves Asio an indirect call in every operation.
using Executor = asio::io_context::executor_type;
template <typename T = void>
using Task = asio::awaitable<T, Executor>;
using Socket = asio::basic_stream_socket<asio::ip::tcp, Executor>;
using UdpSocket = asio::basic_datagram_socket<asio::ip::udp, Executor>;
using Clock = std::chrono::steady_clock;
using Timer = asio::basic_waitable_timer<Clock, asio::wait_traits<Clock>, Executor>;

// Completion tokens: the first throws on failure, and the second stores the failure in `error`.
inline constexpr asio::use_awaitable_t<Executor> kAwait;
inline auto AwaitInto(asio::error_code& error) { return asio::redirect_error(kAwait, error); }

// One thread's event loop, with its clock and its dice. Times are seconds from the start of the traffic.
class Loop {
 public:
  explicit Loop(uint64_t seed, bool logs = false)
      : random_(seed), last_id_(static_cast<uint32_t>(seed)), logs_(logs) {}

  // Runs the tasks until Stop, which any thread may call. A task's exception comes out of Run.
  void Run(int64_t start_unix_us);
  void Stop() { context_.stop(); }
  void Spawn(Task<> task);

  double Now() const { return std::chrono::duration<double>(Clock::now() - start_).count(); }
  Task<> SleepUntil(double time_s);
  bool Chance(double probability) { return std::bernoulli_distribution(probability)(random_); }

  // Loops with unrelated seeds are unlikely to give the same ID.
  uint32_t NextRequestId() { return ++last_id_; }
  bool logs() const { return logs_; }
  // Adds an entry that begins now. Returns null if this loop keeps no log.
  LogEntry* BeginEntry(LogEntry entry);
  void EndEntry(LogEntry* entry) const;
  const std::deque<LogEntry>& log() const { return log_; }

  Executor executor() { return context_.get_executor(); }
  std::mt19937_64& random() { return random_; }

 private:
  int64_t UnixNow() const;

  asio::io_context context_{1};
  asio::executor_work_guard<Executor> keep_running_{context_.get_executor()};
  Clock::time_point start_;
  int64_t start_unix_us_ = 0;
  std::mt19937_64 random_;
  uint32_t last_id_;
  bool logs_;
  std::deque<LogEntry> log_;
};

// Lets one task wait for others on its loop.
class WaitGroup {
 public:
  explicit WaitGroup(Loop& loop) : bell_(loop.executor(), Clock::time_point::max()) {}

  void Add() { ++pending_; }
  void Done();
  Task<> Wait();

 private:
  Timer bell_;
  int pending_ = 0;
};

}  // namespace ripplemesh
