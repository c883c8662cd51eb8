// Whether a published call still looks as it did when it was confirmed. Ordinary traffic tells, so this only
// raises doubts: it never removes an edge.
#pragma once

#include "engine/mapper/claims.h"
#include "engine/mapper/survey.h"

namespace ripplemap {

enum class Sight : uint8_t {
  kMissing,  // on every host
  kUnknown,  // some host doesn't report, or its analyzer is too young to tell
  kSeen,
};

// Notes how the calls look now, on each host where they show. Changes nothing if they show nowhere.
void NoteSightings(const Survey& survey, const Catalog& catalog, Claim& claim);

// Null if the calls did not show on that host.
const Claim::Sighting* FindSighting(const Claim& claim, HostId host);

Sight LookFor(const Claim& claim, const Survey& survey, const Catalog& catalog, Micros now);

}  // namespace ripplemap
