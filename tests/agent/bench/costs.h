// What the agent costs. Each prints its figures.
#pragma once

#include "plumbing/base/time.h"

namespace ripplemap {

// The programs' time on each kind of unmarked packet.
void MeasurePackets();

// The process's CPU and memory under load, with a trial on every start, and whether every connection was
// recorded. Returns false if not.
bool MeasureProcess(double rate, Micros duration);

}  // namespace ripplemap
