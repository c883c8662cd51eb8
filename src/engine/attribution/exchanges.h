#pragma once

#include <vector>

#include "engine/core/stream.h"

namespace ripplemap {

// One channel in one span, with each input joined to its coin, and each call to its reply.
struct Exchanges {
  Exchanges(const Channel& channel, const StreamMaker& maker);

  Stream stream;
  std::vector<Flip> inputs;       // one for each request that came in, or each reply; most have no coin
  std::vector<uint32_t> replies;  // for each call, a place in `inputs`, or kUnrecorded if that is in doubt
};

}  // namespace ripplemap
