#include "formats/netflow/ingest/resets.h"

#include <netinet/tcp.h>

#include <algorithm>

namespace ripplemap::netflow {
namespace {

constexpr size_t kMostResets = 1 << 20;  // 100 MB

}  // namespace

Micros Resets::EndOf(const Half& half, const Endpoints& ends) {
  if (ends.client != ends.server || (half.flags & TH_SYN) == 0 || !half.has_end) return half.end;
  if (half.of_client) {
    if ((half.flags & TH_RST) != 0 && starts_.size() < kMostResets)
      starts_.emplace(std::pair(ends, half.end), half.start);
    return half.end;
  }
  const auto next = starts_.lower_bound({ends, half.start});
  const bool was_reset = next != starts_.end() && next->first.first == ends && next->second <= half.start;
  return was_reset ? std::min(half.end, next->first.second) : half.end;
}

void Resets::ForgetBefore(Micros instant) {
  std::erase_if(starts_, [instant](const auto& reset) { return reset.first.second < instant; });
}

}  // namespace ripplemap::netflow
