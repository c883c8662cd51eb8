#include "roles/collector/sums/block.h"

#include <xxhash.h>

#include <array>

namespace ripplemap {

std::vector<SumBlock> BlocksOf(SegmentId length, const LogSizes& logs, SpanRun within) {
  std::vector<SumBlock> blocks;
  if (boost::icl::is_empty(within)) return blocks;
  for (auto log = logs.lower_bound(SegmentOf(within.lower()));
       log != logs.end() && FirstSpanOf(log->first) < within.upper();
       log = logs.lower_bound(blocks.back().first + length))
    blocks.push_back({log->first / length * length, length});
  return blocks;
}

std::vector<SumBlock> SumBlock::Parts(const LogSizes& logs, SpanRun within) const {
  return BlocksOf(length / kParts, logs, within & spans());
}

std::string SumBlock::Stem() const { return fmt::format("{:012}+{}-", first, length); }

std::string SumBlock::FileName(const LogSizes& logs) const {
  uint64_t hash = 0;
  for (auto log = logs.lower_bound(first); log != logs.end() && log->first < first + length; ++log) {
    const std::array<uint64_t, 2> entry = {static_cast<uint64_t>(log->first), log->second};
    hash = XXH64(entry.data(), sizeof entry, hash);
  }
  return fmt::format("{}{:016x}{}", Stem(), hash, kSuffix);
}

}  // namespace ripplemap
