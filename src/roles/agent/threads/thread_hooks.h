#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "plumbing/base/descriptor.h"
#include "roles/agent/threads/bpf/events.h"
#include "roles/agent/threads/follower.h"

struct ThreadSkeleton;
struct ring_buffer;

namespace ripplemap::threads {

// The programs of bpf/threads.bpf.c, and the places that they keep for the followed processes. Attaching and
// detaching wait for other CPUs, so a thread of their own does both. Not thread-safe.
class ThreadHooks {
 public:
  // Takes what the hooks report, as Linker does.
  struct Reader {
    std::function<void(uint16_t place, uint32_t owner)> begin;
    std::function<void(uint16_t place)> end;
    std::function<void(const ThreadEvent&)> add;
    std::function<void(uint16_t place, uint32_t gaps)> note_gaps;
  };

  // Throws Error if the kernel refuses the programs.
  explicit ThreadHooks(Reader reader);
  ~ThreadHooks();
  ThreadHooks(const ThreadHooks&) = delete;
  ThreadHooks& operator=(const ThreadHooks&) = delete;

  // Both as in Follower.
  void Follow(std::span<const FollowedProcess> processes, uint32_t allowance);
  void Poll();

  bool attached() const { return !links_.empty(); }

 private:
  struct Entry {
    FollowedProcess process;
    uint16_t place = 0;
  };

  void Drain();
  void SetHints();
  uint64_t CountMisses() const;

  Reader reader_;
  std::unique_ptr<ThreadSkeleton, void (*)(ThreadSkeleton*)> skeleton_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
  std::vector<int> programs_;
  std::map<uint64_t, Entry> followed_;  // by task
  std::vector<uint16_t> free_places_;   // the one that was freed first comes first
  std::vector<Descriptor> links_;
  std::future<std::vector<Descriptor>> change_;  // of the links
  std::vector<ThreadEvent> events_;
  uint64_t misses_ = 0;
};

}  // namespace ripplemap::threads
