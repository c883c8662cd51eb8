#include "clients/collector/event_loop.h"

#include <chrono>
#include <future>
#include <utility>

#include "plumbing/base/clock.h"

namespace ripplemap {
namespace {

using Handler = std::function<void(bool)>;

gpr_timespec In(Micros duration) { return gpr_time_from_micros(duration, GPR_TIMESPAN); }

}  // namespace

EventLoop::EventLoop(std::unique_ptr<grpc::CompletionQueue> queue)
    : queue_(std::move(queue)), thread_([this] { Loop(); }) {}

EventLoop::~EventLoop() {
  Post([this] { stopping_ = true; });
  thread_.join();
}

void* EventLoop::Tag(Handler handler) {
  ++open_tags_;
  return new Handler(std::move(handler));
}

void EventLoop::Post(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  posted_.push_back(std::move(task));
  if (wake_) return;
  wake_ = std::make_unique<grpc::Alarm>();
  wake_->Set(queue(), gpr_inf_past(GPR_CLOCK_MONOTONIC), Tag([this](bool) { RunPosted(); }));
}

void EventLoop::Run(const std::function<void()>& task) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> finished = done->get_future();
  Post([&task, done] {
    task();
    done->set_value();
  });
  finished.wait();
}

void EventLoop::Repeat(std::function<bool()> task) {
  Post([this, repeated = std::move(task)] { repeated_.push_back(repeated); });
}

void EventLoop::RunPosted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::scoped_lock lock(mutex_);
    tasks.swap(posted_);
    wake_.reset();
  }
  for (const auto& task : tasks) task();
}

void EventLoop::Loop() {
  void* tag = nullptr;
  bool ok = false;
  Micros next_tick = 0;
  while (!stopping_ || open_tags_ > 0) {
    const Micros now = SystemClock().Steady();
    if (now >= next_tick) {
      next_tick = now + kTick - SystemClock().Now() % kTick;  // in step with other machines, for heartbeats
      std::erase_if(repeated_, [](const auto& task) { return !task(); });
    }
    if (queue_->AsyncNext(&tag, &ok, In(next_tick - now)) != grpc::CompletionQueue::GOT_EVENT) continue;
    (*std::unique_ptr<Handler>(static_cast<Handler*>(tag)))(ok);
    --open_tags_;
  }
  repeated_.clear();
  queue_->Shutdown();
  queue_->Next(&tag, &ok);
}

}  // namespace ripplemap
