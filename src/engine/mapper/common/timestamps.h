#pragma once

#include <google/protobuf/util/time_util.h>

#include "plumbing/base/time.h"

namespace ripplemap {

inline google::protobuf::Timestamp StampOf(Micros instant) {
  return google::protobuf::util::TimeUtil::MicrosecondsToTimestamp(instant);
}
inline Micros InstantOf(const google::protobuf::Timestamp& stamp) {
  return stamp.seconds() * kSecond + stamp.nanos() / 1000;
}

}  // namespace ripplemap
