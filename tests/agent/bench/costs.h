// What the agent costs. Each prints its figures.
#pragma once

#include "plumbing/base/time.h"

namespace ripplemap {

// The programs' time on requests and replies that are spread over many connections.
void MeasurePackets(int connections);

// The process's CPU and memory under load, with a trial on one request in ten, and whether every request was
// recorded. Returns false if not.
bool MeasureProcess(double rate, Micros duration, bool keep_alive, bool summed);

// A saturated Redis's throughput, with and without an agent on its host.
void MeasureRedis(int rounds);

// How often the hold governor refuses this machine, and how often a hold that it allowed would overrun.
void MeasureTimers(Micros duration);

}  // namespace ripplemap
