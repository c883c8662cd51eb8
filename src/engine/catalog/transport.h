// Values of pb::Unexplained::transport that the mapper and the questions share.
#pragma once

#include <string_view>

#include "proto/map.pb.h"

namespace ripplemap {

// Datagrams in doubt. pb::Doubt tells more.
inline constexpr std::string_view kUnconfirmedUdp = "udp-unconfirmed";
inline constexpr std::string_view kUnansweredUdp = "udp-unanswered";
inline constexpr std::string_view kOneWayUdp = "udp-one-way";
inline constexpr std::string_view kUnix = "unix";

inline bool IsUdp(std::string_view transport) { return transport.starts_with("udp"); }

// Maps from before `doubt` have it only in `transport`.
inline pb::Doubt DoubtOf(const pb::Unexplained& traffic) {
  if (traffic.doubt() != pb::CONFIRMED) return traffic.doubt();
  if (traffic.transport() == kOneWayUdp) return pb::ONE_WAY;
  if (traffic.transport() == kUnansweredUdp) return pb::UNANSWERED;
  return traffic.transport() == kUnconfirmedUdp ? pb::UNDELIVERED : pb::CONFIRMED;
}

}  // namespace ripplemap
