#include "roles/agent/kernel/tcp_opener.h"

// The C library's tcp_info, which libnl brings in, lacks the counts of bytes.
#include <linux/tcp.h>

#include <algorithm>
#include <cstring>

namespace ripplemap {

// A socket that connected counts its SYN as an acknowledged byte, and one that was accepted doesn't. Both
// count a FIN.
bool WasAccepted(std::string_view info, uint32_t queued, bool has_shut_down) {
  tcp_info counts{};
  std::memcpy(&counts, info.data(), std::min(info.size(), sizeof counts));
  const uint64_t in_flight = queued - counts.tcpi_notsent_bytes;
  return counts.tcpi_bytes_acked + in_flight ==
         counts.tcpi_bytes_sent - counts.tcpi_bytes_retrans + (has_shut_down ? 1 : 0);
}

}  // namespace ripplemap
