#pragma once

namespace ripplemap {

// Limits the free memory that malloc keeps from the system. Call it before the process starts its threads.
//
// By default each thread gets an arena, which keeps the room of the most that was ever done in it: up to
// 64 MiB at its end, where malloc_trim doesn't reach. Work moves among a server's hundred threads, above all
// at failovers, so the process would grow for hours.
void LimitFreeMemory();

}  // namespace ripplemap
