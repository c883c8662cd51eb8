#include "roles/agent/kernel/event_ring.h"

#include <linux/bpf.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "plumbing/base/descriptor.h"

namespace ripplemap {
namespace {

constexpr uint64_t kRecordAlignment = 8;

std::shared_ptr<std::byte> Map(int map, size_t offset, size_t bytes, int protection) {
  void* start = mmap(nullptr, bytes, protection, MAP_SHARED, map, static_cast<off_t>(offset));
  if (start == MAP_FAILED) CheckSystem(-1, "mapping the event ring");
  return {static_cast<std::byte*>(start), [bytes](std::byte* mapped) { munmap(mapped, bytes); }};
}

template <typename Word>
std::atomic_ref<Word> WordAt(std::byte* place) {
  return std::atomic_ref(*reinterpret_cast<Word*>(place));
}

WireAddress Join(const uint32_t (&prefix)[3], uint32_t suffix) {
  return {{prefix[0], prefix[1], prefix[2], suffix}};
}

Event Expand(const std::byte* record, size_t bytes) {
  const uint32_t mapped = htonl(0xffff);
  RingEvent in{.client_prefix = {0, 0, mapped}, .server_prefix = {0, 0, mapped}};
  std::memcpy(&in, record, std::min(bytes, sizeof in));
  return {.time_ns = in.time_ns,
          .detail = in.detail,
          .tuple = {Join(in.client_prefix, in.client_suffix), Join(in.server_prefix, in.server_suffix),
                    in.client_port, in.server_port},
          .odds = in.odds,
          .hold_us = in.hold_us,
          .kind = in.kind,
          .side = in.side,
          .marked = in.marked};
}

}  // namespace

EventRing::EventRing(int map)
    : page_bytes_(getpagesize()),
      consumer_(Map(map, 0, page_bytes_, PROT_READ | PROT_WRITE)),
      producer_(Map(map, page_bytes_, kEventRingBytes + 2 * page_bytes_, PROT_READ)) {}

void EventRing::Read(const std::function<void(const Event&)>& visit) {
  const auto consumed = WordAt<unsigned long>(consumer_.get());
  const auto produced = WordAt<unsigned long>(producer_.get());
  for (unsigned long position = consumed; position != produced;) {
    std::byte* header = producer_.get() + page_bytes_ + position % kEventRingBytes;
    const uint32_t bytes = WordAt<uint32_t>(header);
    if ((bytes & BPF_RINGBUF_BUSY_BIT) != 0) return;
    const Event event = Expand(header + BPF_RINGBUF_HDR_SZ, bytes);
    position += BPF_RINGBUF_HDR_SZ + (bytes + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment;
    consumed.store(position, std::memory_order_release);
    visit(event);
  }
}

}  // namespace ripplemap
