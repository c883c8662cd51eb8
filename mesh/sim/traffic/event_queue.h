#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <queue>
#include <span>
#include <utility>
#include <vector>

#include "mesh/sim/traffic/task.h"

namespace ripplemesh::sim {

// Tasks in the order of their times. Ties go by the tasks' random streams, so the order does not depend
// on when they were pushed. A timing wheel: the current tick of 65 microseconds is cut into slots that
// seldom hold two tasks, the next ticks are unsorted lists, and the rest is a heap.
class EventQueue {
 public:
  // The task must not be earlier than the last one popped, or than the limit of a Pop that found nothing.
  void Push(Task* task) {
    const int64_t tick = task->time >> kTickBits;
    if (tick == tick_) {
      PushIntoSlot(task);
    } else if (tick - tick_ < kNearTicks) {
      const auto index = static_cast<uint64_t>(tick) % kNearTicks;
      if (sizes_[index] < kTasksInPlace) {
        near_[index][sizes_[index]++] = task;
      } else {
        task->next = std::exchange(overflow_[index], task);
      }
      used_ticks_[index / kWordBits] |= uint64_t{1} << (index % kWordBits);
    } else {
      far_.emplace(tick, task);
    }
  }

  // The first task, or null if there is none before `limit`. `warm` sees batches of tasks shortly before
  // they are due, so that it can fetch what they will need.
  Task* PopBefore(Nanos limit, const auto& warm) {
    while (used_words_ == 0) {
      const int64_t next = NextTick();
      if (next << kTickBits >= limit) return nullptr;
      Enter(next, warm);
    }
    const int word = std::countr_zero(used_words_);
    Task*& head = slots_[word * kWordBits + std::countr_zero(used_slots_[word])];
    Task* task = head;
    if (task->time >= limit) return nullptr;
    head = task->next;
    used_slots_[word] &= used_slots_[word] - (head == nullptr ? 1 : 0);
    used_words_ &= used_words_ - (used_slots_[word] == 0 ? 1 : 0);
    return task;
  }

 private:
  static constexpr int kTickBits = 16;
  static constexpr int kSlotBits = 6;
  static constexpr int kWordBits = 64;
  static constexpr int kSlots = 1 << (kTickBits - kSlotBits);
  static constexpr int64_t kNearTicks = 1024;
  static constexpr size_t kTasksInPlace = 120;
  using FarTask = std::pair<int64_t, Task*>;

  static bool Precedes(const Task& a, const Task& b) {
    return a.time != b.time ? a.time < b.time : a.random.state() < b.random.state();
  }

  void PushIntoSlot(Task* task) {
    const auto slot = static_cast<uint64_t>(task->time >> kSlotBits) % kSlots;
    Task** link = &slots_[slot];
    while (*link != nullptr && Precedes(**link, *task)) link = &(*link)->next;
    task->next = *link;
    *link = task;
    used_slots_[slot / kWordBits] |= uint64_t{1} << (slot % kWordBits);
    used_words_ |= uint64_t{1} << (slot / kWordBits);
  }

  // No tick before it has a task.
  int64_t NextTick() const {
    const auto index = static_cast<uint64_t>(tick_ + 1) % kNearTicks;
    const uint64_t rest_of_word = used_ticks_[index / kWordBits] >> (index % kWordBits);
    return tick_ + 1 + std::min<int64_t>(std::countr_zero(rest_of_word), kWordBits - index % kWordBits);
  }

  void Enter(int64_t tick, const auto& warm) {
    tick_ = tick;
    const auto index = static_cast<uint64_t>(tick) % kNearTicks;
    used_ticks_[index / kWordBits] &= ~(uint64_t{1} << (index % kWordBits));
    const std::span<Task* const> due = std::span(near_[index]).first(std::exchange(sizes_[index], 0));
    const uint64_t next = (index + 1) % kNearTicks;
    for (const Task* task : std::span(near_[next]).first(sizes_[next])) task->Warm();
    Prefetch(&near_[(index + 2) % kNearTicks]);
    warm(due);
    for (Task* task : due) PushIntoSlot(task);
    while (Task* task = overflow_[index]) {
      overflow_[index] = task->next;
      PushIntoSlot(task);
    }
    for (; !far_.empty() && far_.top().first - tick_ < kNearTicks; far_.pop()) Push(far_.top().second);
  }

  int64_t tick_ = 0;
  uint64_t used_words_ = 0;
  std::array<uint64_t, kSlots / kWordBits> used_slots_{};
  std::array<Task*, kSlots> slots_{};
  std::array<uint64_t, kNearTicks / kWordBits> used_ticks_{};
  // The sizes are kept apart, where they stay in the cache, so that a push waits for no memory.
  std::array<uint8_t, kNearTicks> sizes_{};
  std::array<Task*, kNearTicks> overflow_{};
  alignas(64) std::array<std::array<Task*, kTasksInPlace>, kNearTicks> near_{};
  std::priority_queue<FarTask, std::vector<FarTask>, std::greater<>> far_;
};

}  // namespace ripplemesh::sim
