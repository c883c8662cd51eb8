#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace ripplemap::netflow {

// Cuts the captured segments of one direction of a TCP connection into IPFIX messages. It begins at the first
// segment that starts like one, so other traffic gives none.
class TcpStream {
 public:
  // Segments may repeat, and come out of order.
  void Add(uint32_t sequence, std::string_view payload, const std::function<void(std::string_view)>& visit);

  bool is_ipfix() const { return origin_.has_value(); }
  // Whether some bytes are in no visited message: they came before the first, or after a gap or a damaged
  // one.
  bool has_unread() const { return skipped_ || !early_.empty() || !partial_.empty(); }

 private:
  std::optional<uint32_t> origin_;  // the sequence number of the first message
  int64_t next_ = 0;                // like the keys below, it counts from there
  std::map<int64_t, std::string> early_;
  std::string partial_;
  bool skipped_ = false;
};

}  // namespace ripplemap::netflow
