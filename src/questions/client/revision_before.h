#pragma once

#include <cstdint>

#include "questions/client/failover.h"

namespace ripplemap {

// The highest revision of the settings that is sure to have been in force at `moment`, by the steady clock.
// If that has not come yet, it is the present one. Throws as Failover::Call does.
uint64_t RevisionBefore(Failover& controllers, Micros moment);

}  // namespace ripplemap
