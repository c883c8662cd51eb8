// Values of pb::Unexplained::transport that the mapper and the questions share.
#pragma once

#include <string_view>

namespace ripplemap {

// Datagrams that their server has not seen from the sender's host. They were dropped, or else they are among
// those that it gets from addresses outside the catalog.
inline constexpr std::string_view kUnconfirmedUdp = "udp-unconfirmed";

inline bool IsUdp(std::string_view transport) { return transport == "udp" || transport == kUnconfirmedUdp; }

}  // namespace ripplemap
