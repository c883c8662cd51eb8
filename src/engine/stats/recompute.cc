#include "engine/stats/recompute.h"

#include <algorithm>
#include <map>
#include <vector>

#include "engine/stats/bets.h"
#include "engine/stats/held_replies.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr uint32_t kFirstFormatWithSteps = 4;
constexpr uint32_t kFirstFormatWithLinks = 5;  // earlier chains were guessed from timing

void CheckSteps(const pb::TestRecord& record) {
  if (record.parts_size() != record.through_size() + 1) {
    throw Error("experiment {} has {} steps, and the evidence of {}", record.experiment(),
                record.through_size() + 1, record.parts_size());
  }
  for (const pb::TestRecord::Part& part : record.parts()) {
    if (part.bet() != pb::TestRecord::RIPPLE || part.weight() != 0 ||
        !(part.threshold() >= record.threshold()))
      throw Error("experiment {}: \"{}\" was not tested at the full threshold", record.experiment(),
                  part.name());
    if (!MarksAgree(Tally(part.tally())))
      throw Error("experiment {}: too few marks bear out \"{}\"", record.experiment(), part.name());
  }
  if (record.format() < kFirstFormatWithLinks && record.through_size() > 0 &&
      !RequestsAreKnown(record.traces()))
    throw Error("experiment {}: too few requests were traced through the whole chain", record.experiment());
}

}  // namespace

double RecomputeStatistic(const pb::TestRecord& record) {
  if (record.format() > kTestRecordFormat) {
    throw Error("experiment {} is in format {}, and this version reads up to {}", record.experiment(),
                record.format(), kTestRecordFormat);
  }
  if (record.parts().empty() && !record.grounds().empty()) return 0;
  if (record.parts().empty()) throw Error("experiment {} has no evidence", record.experiment());
  const bool has_steps = (record.kind() == "depends" && record.format() >= kFirstFormatWithSteps) ||
                         ((record.kind() == "waits" || record.kind() == "calls") &&
                          record.format() >= kFirstFormatWithLinks && record.parts(0).weight() == 0);
  if (has_steps && record.outcome() == "confirmed") CheckSteps(record);
  constexpr double kRounding = 1e-6;
  std::vector<WeightedStatistic> weighted;
  std::map<uint32_t, double> weights;
  for (const pb::TestRecord::Part& part : record.parts()) {
    const double statistic = StatisticOf(part);
    if (part.weight() != 0) {
      if (!(part.weight() > 0 && (weights[part.input()] += part.weight()) <= 1))
        throw Error("experiment {}: the weights of \"{}\" are not between 0 and 1", record.experiment(),
                    part.name());
      weighted.push_back({.input = part.input(), .weight = part.weight(), .statistic = statistic});
    } else if (statistic < part.threshold() - kRounding) {
      throw Error("experiment {}: \"{}\" comes to {:.2f}, below its threshold of {:.2f}", record.experiment(),
                  part.name(), statistic, part.threshold());
    }
  }
  std::ranges::stable_sort(weighted, {}, &WeightedStatistic::input);
  return weighted.empty() ? StatisticOf(record.parts(0)) : CombinedStatistic(weighted);
}

}  // namespace ripplemap
