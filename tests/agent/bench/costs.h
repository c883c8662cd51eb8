// What the agent costs. Each prints its figures.
#pragma once

#include <string>

#include "plumbing/base/time.h"

namespace ripplemap {

// The programs' time on requests and replies that are spread over many connections.
void MeasurePackets(int connections);

// The process's CPU and memory under load, with a trial on one request in ten, and whether every request was
// recorded. Returns false if not.
bool MeasureProcess(double rate, Micros duration, bool keep_alive);

// A saturated Redis's throughput, with and without an agent on its host.
void MeasureRedis(int rounds);

// How late an agent's holds end on this machine, and how many its governor allows. `program` may be another
// build's. Each hold's length and lateness go to the standard error.
void MeasureHolds(const std::string& program, double rate, Micros duration);

}  // namespace ripplemap
