#include "roles/agent/threads/thread_hooks.h"

#include <bpf/libbpf.h>

#include <algorithm>
#include <atomic>
#include <numeric>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/kernel/detour.h"
#include "threads.skel.h"

namespace ripplemap::threads {
namespace {

static_assert(Follower::kMostProcesses == kFollowedPlaces);

// A poll ends even if events come as fast as it reads them.
constexpr size_t kMostEventsInPoll = kThreadRingBytes / sizeof(ThreadEvent);

int Collect(void* events, void* event, size_t /*size*/) {
  auto& list = *static_cast<std::vector<ThreadEvent>*>(events);
  list.push_back(*static_cast<const ThreadEvent*>(event));
  return list.size() < kMostEventsInPoll ? 0 : -EAGAIN;
}

}  // namespace

ThreadHooks::ThreadHooks(Reader reader)
    : reader_(std::move(reader)),
      skeleton_(ThreadSkeleton__open(), ThreadSkeleton__destroy),
      ring_(nullptr, ring_buffer__free),
      free_places_(kFollowedPlaces) {
  if (!skeleton_) CheckSystem(-1, "opening the BPF programs that follow threads");
  skeleton_->rodata->tick_ns = KernelTick() * kNanosPerMicro;
  RunWithDetour([&] {
    CheckSystem(ThreadSkeleton__load(skeleton_.get()), "loading the BPF programs that follow threads");
  });
  ring_.reset(ring_buffer__new(bpf_map__fd(skeleton_->maps.thread_events), Collect, &events_, nullptr));
  if (!ring_) CheckSystem(-1, "mapping the ring of threads' events");
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, skeleton_->obj) programs_.push_back(bpf_program__fd(program));
  std::iota(free_places_.begin(), free_places_.end(), 0);
}

ThreadHooks::~ThreadHooks() = default;

void ThreadHooks::Follow(std::span<const FollowedProcess> processes, uint32_t allowance) {
  Drain();
  const BpfMap<uint64_t, uint32_t> places(bpf_map__fd(skeleton_->maps.followed), "followed");
  std::map<uint64_t, FollowedProcess> wanted;
  for (const FollowedProcess& process : processes) wanted.emplace(process.task, process);
  std::erase_if(followed_, [&](const auto& item) {
    const Entry& entry = item.second;
    const auto same = wanted.find(item.first);
    if (same != wanted.end() && same->second.started_ns == entry.process.started_ns &&
        same->second.owner == entry.process.owner)
      return false;
    places.Erase(item.first);
    reader_.end(entry.place);
    free_places_.push_back(entry.place);
    return true;
  });
  for (const auto& [task, process] : wanted) {
    const bool is_new = !followed_.contains(task);
    if (is_new && free_places_.empty()) continue;
    if (is_new) {
      followed_[task] = {process, free_places_.front()};
      free_places_.erase(free_places_.begin());
    }
    const uint16_t index = followed_[task].place;
    FollowedPlace& place = skeleton_->bss->places[index];
    std::atomic_ref(place.allowance).store(allowance);
    if (!is_new) continue;
    // Events of the place's last process may still be in the ring.
    ++std::atomic_ref(place.gaps);
    place.started_ns = process.started_ns;
    place.tries = 1;
    place.sends_datagrams = false;
    reader_.begin(index, process.owner);
    places.Set(task, index);
  }
  SetHints();
}

void ThreadHooks::SetHints() {
  std::vector<uint8_t> hints(kFollowedHints);
  for (const auto& [task, entry] : followed_)
    hints[HintOfProcess(entry.process.started_ns)] = attached() ? 1 : 0;
  std::ranges::copy(hints, skeleton_->bss->hints);
}

void ThreadHooks::Poll() {
  Drain();
  if (change_.valid()) {
    if (change_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    links_ = change_.get();
    SetHints();
  }
  if (followed_.empty() != attached()) return;
  change_ = std::async(std::launch::async, [this, old = std::exchange(links_, {})]() mutable {
    std::vector<Descriptor> links;
    if (!std::exchange(old, {}).empty()) return links;
    for (const int program : programs_) {
      links.emplace_back(
          CheckSystem(bpf_raw_tracepoint_open(nullptr, program), "attaching the hooks that follow threads"));
    }
    return links;
  });
}

// The kernel skips a program that is already running on the same CPU, and doesn't say for which task.
uint64_t ThreadHooks::CountMisses() const {
  uint64_t misses = 0;
  for (const int program : programs_) {
    bpf_prog_info info{};
    uint32_t size = sizeof info;
    CheckSystem(bpf_obj_get_info_by_fd(program, &info, &size), "reading a BPF program's counters");
    misses += info.recursion_misses;
  }
  return misses;
}

void ThreadHooks::Drain() {
  if (followed_.empty() && !attached()) return;
  std::vector<std::pair<uint16_t, uint32_t>> spent;
  for (const auto& [task, entry] : followed_) {
    FollowedPlace& place = skeleton_->bss->places[entry.place];
    if (std::atomic_ref(place.allowance).load() <= 0)
      spent.emplace_back(entry.place, std::atomic_ref(place.gaps).load());
  }
  events_.clear();
  ring_buffer__consume(ring_.get());
  if (const uint64_t misses = CountMisses(); std::exchange(misses_, misses) != misses) {
    for (const auto& [task, entry] : followed_)
      reader_.note_gaps(entry.place, ++std::atomic_ref(skeleton_->bss->places[entry.place].gaps));
    return;
  }
  for (const ThreadEvent& event : events_) reader_.add(event);
  for (const auto& [place, gaps] : spent) reader_.note_gaps(place, gaps);
}

}  // namespace ripplemap::threads
