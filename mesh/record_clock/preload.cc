// Gives a program a wrong CLOCK_REALTIME. Only calls from the program's own code are answered wrongly: its
// libraries hand real-time deadlines to the kernel, whose clock is still right. A flow exporter takes its
// times from libpcap, so the stamps of captured packets are made wrong in the same way.
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <pcap/pcap.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <ctime>
#include <sstream>

#include "mesh/model/semantics.h"
#include "mesh/record_clock/settings.h"

namespace ripplemesh {
namespace {

using ripplemap::kSecond;
using ripplemap::Micros;
using ClockCall = int (*)(clockid_t, timespec*);

constexpr int64_t kNanosPerMicro = 1000;
constexpr int64_t kNanosPerSecond = kNanosPerMicro * kSecond;

const char* Required(const char* variable) {
  const char* value = std::getenv(variable);
  if (value == nullptr) std::abort();
  return value;
}

struct WrongClock {
  WrongClock() {
    std::istringstream numbers(Required(kClockVariable));
    numbers >> resolution >> clock.offset_ms >> clock.drift_ppm;
    for (RecordClock::Jump jump; numbers >> jump.at_s >> jump.by_ms;) clock.steps.push_back(jump);
    const int file = open(Required(kStartFileVariable), O_RDONLY | O_CLOEXEC);
    void* mapped = mmap(nullptr, sizeof(Micros), PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) std::abort();
    close(file);
    start = static_cast<const std::atomic<Micros>*>(mapped);
  }

  Micros ErrorAt(Micros now) const {
    const Micros began = start->load();
    return ClockError(clock, began == 0 ? 0 : now - began);
  }

  RecordClock clock;
  Micros resolution = 1;
  const std::atomic<Micros>* start = nullptr;
};

// Never destroyed: threads may read the clock while the program exits.
const WrongClock& TheClock() {
  static const auto* const clock = new WrongClock;
  return *clock;
}

bool IsInProgram(void* code) {
  dl_find_object object{};
  return _dl_find_object(code, &object) == 0 && object.dlfo_link_map->l_prev == nullptr;
}

timespec FromNanos(int64_t nanos) { return {nanos / kNanosPerSecond, nanos % kNanosPerSecond}; }

struct PacketReader {
  pcap_handler read = nullptr;
  u_char* context = nullptr;
};

void ReadWithWrongStamp(u_char* context, const pcap_pkthdr* header, const u_char* bytes) {
  const auto* reader = reinterpret_cast<PacketReader*>(context);
  const Micros right = header->ts.tv_sec * kSecond + header->ts.tv_usec;
  const Micros wrong = right + TheClock().ErrorAt(right);
  pcap_pkthdr changed = *header;
  changed.ts = {wrong / kSecond, wrong % kSecond};
  reader->read(reader->context, &changed, bytes);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t id, timespec* time) {
  static const auto real = reinterpret_cast<ClockCall>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(id, time);
  if (result == 0 && id == CLOCK_REALTIME && IsInProgram(__builtin_return_address(0))) {
    const int64_t nanos = time->tv_sec * kNanosPerSecond + time->tv_nsec;
    *time = FromNanos(nanos + TheClock().ErrorAt(nanos / kNanosPerMicro) * kNanosPerMicro);
  }
  return result;
}

extern "C" [[gnu::visibility("default")]] int clock_getres(clockid_t id, timespec* resolution) {
  static const auto real = reinterpret_cast<ClockCall>(dlsym(RTLD_NEXT, "clock_getres"));
  if (id != CLOCK_REALTIME || resolution == nullptr || !IsInProgram(__builtin_return_address(0))) {
    return real(id, resolution);
  }
  *resolution = FromNanos(TheClock().resolution * kNanosPerMicro);
  return 0;
}

extern "C" [[gnu::visibility("default")]] int pcap_dispatch(pcap_t* capture, int count, pcap_handler read,
                                                            u_char* context) {
  static const auto real = reinterpret_cast<decltype(&pcap_dispatch)>(dlsym(RTLD_NEXT, "pcap_dispatch"));
  PacketReader reader{read, context};
  return real(capture, count, ReadWithWrongStamp, reinterpret_cast<u_char*>(&reader));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace ripplemesh
