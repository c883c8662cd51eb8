#include "mesh/audit/capture.h"

#include <netinet/in.h>
#include <pcap/pcap.h>
#include <pcap/sll.h>

#include <array>

#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

using ripplemap::Error;
using ripplemap::kMillisecond;

constexpr int kHeaderBytes = 128;
constexpr int kBufferBytes = 64 << 20;
constexpr Micros kPoll = 20 * kMillisecond;
// The kernel hands over a part-filled block this often. The buffer has only 256, so this sets how long the
// reader may be kept waiting.
constexpr Micros kBlockLife = 250 * kMillisecond;
constexpr sched_param kPriority = {.sched_priority = 3};  // above the stand-in processes

pcap* Open(const std::string& filter) {
  std::array<char, PCAP_ERRBUF_SIZE> problem{};
  std::unique_ptr<pcap, void (*)(pcap*)> handle(pcap_create("any", problem.data()), pcap_close);
  if (!handle) throw Error("cannot capture: {}", problem.data());
  pcap_set_snaplen(handle.get(), kHeaderBytes);
  pcap_set_buffer_size(handle.get(), kBufferBytes);
  pcap_set_timeout(handle.get(), kBlockLife / kMillisecond);
  bpf_program program{};
  const bool ready = pcap_activate(handle.get()) >= 0 &&
                     pcap_set_datalink(handle.get(), DLT_LINUX_SLL2) == 0 &&
                     pcap_setnonblock(handle.get(), 1, problem.data()) == 0 &&
                     pcap_compile(handle.get(), &program, filter.c_str(), 1, PCAP_NETMASK_UNKNOWN) == 0 &&
                     pcap_setfilter(handle.get(), &program) == 0;
  pcap_freecode(&program);
  if (!ready) throw Error("cannot capture: {}", pcap_geterr(handle.get()));
  return handle.release();
}

}  // namespace

Capture::Capture(const std::string& filter, Sink sink)
    : handle_(Open(filter), pcap_close), sink_(std::move(sink)), thread_([this](const std::stop_token& stop) {
        while (ripplemap::SleepFor(kPoll, stop)) Read();
      }) {
  // On an overloaded machine an ordinary thread can be kept waiting until the buffer is full.
  pthread_setschedparam(thread_.native_handle(), SCHED_FIFO, &kPriority);
}

void Capture::Read() {
  pcap_pkthdr* header = nullptr;
  const uint8_t* bytes = nullptr;
  std::vector<Segment> segments;
  while (pcap_next_ex(handle_.get(), &header, &bytes) == 1) {
    auto segment =
        ParseSegment(std::span(bytes, header->caplen).subspan(SLL2_HDR_LEN), header->len - SLL2_HDR_LEN);
    if (!segment) continue;
    segment->time = header->ts.tv_sec * ripplemap::kSecond + header->ts.tv_usec;
    segment->ifindex = static_cast<int>(ntohl(reinterpret_cast<const sll2_header*>(bytes)->sll2_if_index));
    segments.push_back(*segment);
  }
  steps_.Look(UnsteppedNow(), ClockStep());
  for (Segment& segment : segments) {
    segment.clock_step = steps_.StepAt(segment.time);
    segment.time -= segment.clock_step;
    sink_(segment);
  }
}

uint64_t Capture::Finish() {
  ripplemap::SleepFor(3 * kBlockLife);
  thread_ = {};
  Read();
  pcap_stat statistics{};
  pcap_stats(handle_.get(), &statistics);
  return statistics.ps_drop;
}

}  // namespace ripplemesh
