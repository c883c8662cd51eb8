#include "roles/agent/kernel/event_ring.h"

#include <sys/mman.h>

#include <array>
#include <atomic>

#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {
namespace {

constexpr size_t kBytes = size_t{kEventSlots} * sizeof(Event);
constexpr uint64_t kPrefetchSlots = 8;
static_assert(sizeof(Event) == 64, "one cache line");

}  // namespace

EventRing::EventRing(std::span<const Descriptor> pieces, std::span<RingCursors> cursors) : cursors_(cursors) {
  const auto map = [](void* place, size_t bytes, int flags, int file) {
    void* start = mmap(place, bytes, PROT_READ, flags, file, 0);
    if (start == MAP_FAILED) CheckSystem(-1, "mapping the event rings");
    return static_cast<Event*>(start);
  };
  slots_.reset(map(nullptr, kBytes, MAP_PRIVATE | MAP_ANONYMOUS, -1),
               [](Event* all) { munmap(all, kBytes); });
  for (size_t i = 0; i < pieces.size(); ++i)
    map(slots_.get() + i * kEventsInPiece, kBytes / kMapPieces, MAP_SHARED | MAP_FIXED, pieces[i].get());
}

void EventRing::Read(const std::function<void(const Event&)>& visit) {
  const uint64_t began_ns = (MonotonicNow() + 1) * kNanosPerMicro;
  const size_t ring_slots = kEventSlots / cursors_.size();
  std::array<uint64_t, kMaxEventRings> positions{};
  const auto oldest_in = [&](size_t ring) -> const Event* {
    Event* first = slots_.get() + ring * ring_slots;
    Event& slot = first[positions[ring] & (ring_slots - 1)];
    __builtin_prefetch(&first[(positions[ring] + kPrefetchSlots) & (ring_slots - 1)]);
    const uint32_t turn = std::atomic_ref(slot.turn).load(std::memory_order_acquire);
    return turn == static_cast<uint32_t>(positions[ring] + 1) && slot.time_ns <= began_ns ? &slot : nullptr;
  };
  std::array<const Event*, kMaxEventRings> heads{};
  for (size_t ring = 0; ring < cursors_.size(); ++ring) {
    positions[ring] = cursors_[ring].read;
    heads[ring] = oldest_in(ring);
  }
  while (true) {
    size_t next = 0;
    for (size_t ring = 1; ring < cursors_.size(); ++ring) {
      if (heads[ring] && (!heads[next] || heads[ring]->time_ns < heads[next]->time_ns)) next = ring;
    }
    if (heads[next] == nullptr) break;
    visit(*heads[next]);
    ++positions[next];
    heads[next] = oldest_in(next);
  }
  for (size_t ring = 0; ring < cursors_.size(); ++ring) {
    std::atomic_ref(cursors_[ring].read).store(positions[ring], std::memory_order_release);
  }
}

}  // namespace ripplemap
