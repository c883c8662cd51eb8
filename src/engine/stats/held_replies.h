// What a `depends` needs beside its statistics. A trace can err, and these keep a small flaw from proving it.
#pragma once

#include "engine/stats/tally.h"

namespace ripplemap {

// A flaw could win a step's bet slowly, by sparing a few of the marks that should lose, or by leaving them
// uncounted. This is true if most marks won, and hardly any are missing.
bool MarksAgree(const Tally& tally);

// Only for records of format 4: whether enough shams came by traces in which no request could be taken for
// another.
bool RequestsAreKnown(const pb::ChainTraces& traces);

}  // namespace ripplemap
