// The tests that show a watched call to be absent.
#pragma once

#include <vector>

#include "engine/mapper/claims.h"
#include "engine/mapper/survey.h"

namespace ripplemap {

inline bool BearsOnAbsence(pb::Evidence::Kind kind) {
  return kind == pb::Evidence::ABSENCE ||
         (kind >= pb::Evidence::ABSENCE_BY_EARLIER && kind <= pb::Evidence::ABSENCE_IN_HOLDS);
}

// The services on `host`, other than the pair's caller, that are known to call its callee.
std::vector<ServiceId> OtherCallers(const Catalog& catalog, const Claims& claims, HostId host, PairKey pair);

// A watch on each host may end on any of this many tests.
inline constexpr int kAbsenceTests = 4;

struct ProofOfAbsence {
  std::vector<pb::TestRecord::Part> parts;  // none if absence is not shown
  std::vector<HostId> hosts;                // whose records show it
};

// The caller's instances are taken to be alike once its calls have stopped showing on all of them. So any one
// that did make the calls can prove their absence, and the quietest channel decides.
ProofOfAbsence ProveAbsence(const Claim& claim, const Survey& survey, const Catalog& catalog,
                            const Claims& claims, double threshold, Micros now);

}  // namespace ripplemap
