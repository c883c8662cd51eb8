#include "formats/netflow/ingest/parts.h"

#include <netinet/tcp.h>

namespace ripplemap::netflow {
namespace {

constexpr Micros kBrief = kSecond;  // no exporter's timeout is shorter
constexpr int kDelaysRemembered = 3;
// A connection that has lasted may be idle for long, and its next part then repeat its start.
constexpr Micros kLongestIdle = kHour;

}  // namespace

Parts::Part Parts::Add(const Half& half, const Endpoints& ends, Micros delay) {
  const bool has_syn = (half.flags & TH_SYN) != 0;
  const bool brief = half.end - half.start < kBrief;
  if (brief && (half.udp || (has_syn && half.closed)))
    return {Kind::kFirst, half.start};  // nearly all records
  const bool later = half.flags != 0 && !has_syn;
  if (later && brief) return {Kind::kLater, half.start};

  const uint64_t key = Fingerprint(
      half.of_client ? ends : Endpoints{ends.server, ends.client, ends.server_port, ends.client_port},
      half.udp);
  const Known part = {.start = half.start, .end = half.end, .closed = half.closed, .brief = brief};
  const auto found = unfinished_.find(key);
  if (found == unfinished_.end()) {
    if (!half.closed && !full()) unfinished_.emplace(key, part);
    return {later ? Kind::kLater : Kind::kFirst, half.start};
  }
  const Known known = std::exchange(found->second, part);
  const bool repeats = std::abs(half.start - known.start) <= kSameStart;
  const bool continues =
      !has_syn && half.start > known.start && half.start <= known.end + (known.closed ? 0 : delay);
  if (!repeats && !continues) return {later ? Kind::kLater : Kind::kFirst, half.start};
  found->second.end = std::max<Micros>(known.end, half.end);
  if (repeats) return {later ? Kind::kLater : Kind::kFirstAgain, std::max<Micros>(half.start, known.end)};
  if (!later && known.brief && half.start > known.end) return {Kind::kFirstOrLater, half.start};
  found->second.start = known.start;
  return {Kind::kLater, half.start};
}

void Parts::Merge(const Parts& earlier) {
  for (const auto& entry : earlier.unfinished_) {
    if (!full()) unfinished_.insert(entry);
  }
}

void Parts::Prune(Micros now, Micros delay) {
  absl::erase_if(unfinished_, [&](const auto& entry) {
    const Known& known = entry.second;
    return now - known.end > (known.brief || known.closed ? kDelaysRemembered * delay : kLongestIdle);
  });
}

}  // namespace ripplemap::netflow
