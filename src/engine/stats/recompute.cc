#include "engine/stats/recompute.h"

#include "engine/stats/bets.h"
#include "plumbing/base/error.h"

namespace ripplemap {

double RecomputeStatistic(const pb::TestRecord& record) {
  if (record.format() > kTestRecordFormat) {
    throw Error("experiment {} is in format {}, and this version reads up to {}", record.experiment(),
                record.format(), kTestRecordFormat);
  }
  if (record.parts().empty()) throw Error("experiment {} has no evidence", record.experiment());
  constexpr double kRounding = 1e-6;
  for (const pb::TestRecord::Part& part : record.parts()) {
    const double statistic = StatisticOf(part);
    if (statistic < part.threshold() - kRounding) {
      throw Error("experiment {}: \"{}\" comes to {:.2f}, below its threshold of {:.2f}", record.experiment(),
                  part.name(), statistic, part.threshold());
    }
  }
  return StatisticOf(record.parts(0));
}

}  // namespace ripplemap
