#include "roles/agent/threads/follower.h"

#include <absl/random/random.h>

#include <functional>

#include "roles/agent/threads/linker.h"
#include "roles/agent/threads/thread_hooks.h"

namespace ripplemap {

struct Follower::Parts {
  using Linker = threads::Linker;

  uint64_t events = 0;
  Linker linker{absl::Uniform<uint32_t>(absl::BitGen())};
  threads::ThreadHooks hooks{{.begin = std::bind_front(&Linker::Begin, &linker),
                              .end = std::bind_front(&Linker::End, &linker),
                              .add =
                                  [this](const ThreadEvent& event) {
                                    ++events;
                                    linker.Add(event);
                                  },
                              .note_gaps = std::bind_front(&Linker::NoteGaps, &linker)}};
};

Follower::Follower() : parts_(std::make_unique<Parts>()) {}
Follower::~Follower() = default;

void Follower::Follow(std::span<const FollowedProcess> processes, uint32_t allowance) {
  parts_->hooks.Follow(processes, allowance);
}

void Follower::Poll() { parts_->hooks.Poll(); }

std::vector<TimedTrace> Follower::Take(Micros until) { return parts_->linker.Take(until); }

Follower::Counts Follower::counts() const { return {parts_->events, parts_->linker.gaps()}; }

}  // namespace ripplemap
