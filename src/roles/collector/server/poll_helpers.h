// Reading sockets, decrypting and framing take most of an event loop's time, and gRPC does them on whichever
// thread is waiting on any of its queues. So threads that wait on an empty queue take that work to other
// cores, while the loop still runs every handler. Each message must then be handed across, which costs more
// than it saves until the loop is short of time. So they wait there only while it is.
#pragma once

#include <grpcpp/completion_queue.h>

#include <atomic>
#include <deque>

#include "plumbing/tasks/repeater.h"

namespace ripplemap {

class PollHelpers {
 public:
  PollHelpers();

  // Call it on the loop's thread, many times a second. `now` is by the steady clock.
  void Tick(Micros now);

 private:
  grpc::CompletionQueue queue_;
  Micros ticked_at_ = 0;
  Micros loop_cpu_ = 0;  // until then
  std::atomic<Micros> needed_until_ = 0;
  std::deque<Repeater> threads_;
};

}  // namespace ripplemap
