#include "engine/stats/recompute.h"

#include <algorithm>
#include <map>
#include <vector>

#include "engine/stats/bets.h"
#include "plumbing/base/error.h"

namespace ripplemap {

double RecomputeStatistic(const pb::TestRecord& record) {
  if (record.format() > kTestRecordFormat) {
    throw Error("experiment {} is in format {}, and this version reads up to {}", record.experiment(),
                record.format(), kTestRecordFormat);
  }
  if (record.parts().empty() && !record.grounds().empty()) return 0;
  if (record.parts().empty()) throw Error("experiment {} has no evidence", record.experiment());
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
