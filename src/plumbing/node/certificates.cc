#include "plumbing/node/certificates.h"

#include <fmt/format.h>

namespace ripplemap {

std::vector<std::string> ExpiryWarnings(const Expiries& expiries, Micros now) {
  std::vector<std::string> warnings;
  for (const auto& [file, validity] : expiries) {
    if (now < validity.nearly_spent()) continue;
    const Micros left = validity.expires - now;
    warnings.push_back(
        fmt::format("{} {}, and no controller has renewed it; run `ripplemap init` again, copy the new files "
                    "and restart the node",
                    file, left <= 0 ? "has expired" : fmt::format("expires in {} days", left / kDay)));
  }
  return warnings;
}

}  // namespace ripplemap
