#include "engine/catalog/budget_share.h"

#include <absl/strings/numbers.h>

#include <cmath>

#include "plumbing/base/error.h"

namespace ripplemap {

uint32_t ParseBudgetShare(std::string_view field, const std::string& share) {
  if (share == "exempt") return 0;
  if (share == "full") return kFullBudgetPpm;
  double percent = 0;
  const bool parsed = share.ends_with('%') && absl::SimpleAtod(share.substr(0, share.size() - 1), &percent);
  const bool in_range = percent >= 0 && percent * kPpmPerPercent <= kFullBudgetPpm;
  if (!parsed || !in_range) throw Error("{}: {:?} is not exempt, full, or between 0% and 2%", field, share);
  return static_cast<uint32_t>(std::lround(percent * kPpmPerPercent));
}

}  // namespace ripplemap
