// The ends of a gain's interval, from the terms that its test keeps. The mapper and `verify` share this.
#pragma once

#include "proto/evidence.pb.h"

namespace ripplemap {

using GainTerm = pb::TestRecord::Gain::Term;
using GainTerms = google::protobuf::RepeatedPtrField<GainTerm>;

inline constexpr double kErrorOfEachEnd = 0.025;

// Both throw Error if a term is malformed, or if their errors add up to more than one end may have. HighEnd()
// is infinite without terms, and while one has too few trials.
double LowEnd(const GainTerms& terms);
double HighEnd(const GainTerms& terms);

}  // namespace ripplemap
