#include "formats/records/seal_time.h"

#include <xxhash.h>

namespace ripplemap {

Micros SealDelay(std::string_view host) {
  return kSealGrace + static_cast<Micros>(XXH3_64bits(host.data(), host.size()) % kSealSpread);
}

}  // namespace ripplemap
