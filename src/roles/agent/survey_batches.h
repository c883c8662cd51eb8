#pragma once

#include <deque>
#include <string>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// The encoded batches that wait for the next survey. Of a busy host's, only the last ones are kept whole. But
// every batch's owners are kept, since a span names each program only once, and it may do so in any batch.
// Not thread-safe.
class SurveyBatches {
 public:
  static constexpr size_t kMostWholeBytes = 256 << 10;
  static constexpr size_t kMostOwnerBytes = 8 << 20;

  void Add(std::string batch);
  std::vector<Batch> Decode() const;

 private:
  struct Queue {
    std::deque<std::string> batches;
    size_t bytes = 0;

    void Push(std::string batch);
    std::string Pop();
    bool IsOver(size_t most) const { return bytes > most && batches.size() > 1; }
  };

  Queue whole_;
  Queue owners_;  // the earlier ones, with nothing else in them
};

}  // namespace ripplemap
