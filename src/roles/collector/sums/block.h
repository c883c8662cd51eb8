// The runs of 1, 8 and 64 minutes that have a file of sums each.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "formats/sums/span_set.h"
#include "roles/collector/store/segment.h"

namespace ripplemap {

using LogSizes = std::map<SegmentId, uint64_t>;

struct SumBlock {
  static constexpr SegmentId kParts = 8;
  static constexpr SegmentId kLongest = kParts * kParts;
  static constexpr std::string_view kSuffix = ".sums2";

  // A file of the first version is never up to date, but its sums serve to write the next.
  static bool CanRead(std::string_view file) { return file.ends_with(kSuffix) || file.ends_with(".sums1"); }

  SegmentId first = 0;  // a multiple of its length
  SegmentId length = 1;

  SpanRun spans() const { return {FirstSpanOf(first), FirstSpanOf(first + length)}; }
  // Those that have a log, and some of the spans.
  std::vector<SumBlock> Parts(const LogSizes& logs, SpanRun within) const;
  // How the names of its files start.
  std::string Stem() const;
  // It changes whenever one of its logs does.
  std::string FileName(const LogSizes& logs) const;
};

// Those of that length which have a log, and some of the spans.
std::vector<SumBlock> BlocksOf(SegmentId length, const LogSizes& logs, SpanRun within);

}  // namespace ripplemap
