#pragma once

#include <vector>

#include "engine/core/stream.h"

namespace ripplemap {

// One channel in one span, with each input joined to its coin, and each call to the replies that may be its
// own.
struct Exchanges {
  struct Call {
    uint32_t reply = kUnrecorded;  // the first after it on its connection, as a place in `inputs`
    bool sure = false;             // nothing else was unanswered there
  };

  Exchanges(const Channel& channel, const StreamMaker& maker);

  Stream stream;
  std::vector<Flip> inputs;  // one for each request that came in, or each reply; most have no coin
  std::vector<Call> calls;
  // For each reply, the next on its connection; or kUnrecorded if that was idle until its next call.
  std::vector<uint32_t> next_replies;

 private:
  void PairCalls(const Channel& channel);
};

}  // namespace ripplemap
