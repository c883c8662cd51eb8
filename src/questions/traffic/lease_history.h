#pragma once

#include <memory>
#include <optional>

#include "plumbing/base/time.h"
#include "questions/source/control.h"

namespace ripplemap::traffic {

// Null if there is none.
std::shared_ptr<const pb::Map> NewestMapBefore(Control& control, Micros instant);

// The leases since `from`, joined from as many published maps as that takes, since each has only those of
// about an hour. Nothing if the newest map has none.
std::optional<pb::Leases> LeasesSince(Control& control, Micros from);

}  // namespace ripplemap::traffic
