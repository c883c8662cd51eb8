#pragma once

#include <cstddef>
#include <functional>

namespace ripplemap {

// For jobs that wait, on the network or a disk. Work that only computes should use tbb::parallel_for itself.
//
// Calls job(0) to job(count - 1), starting them in that order, on up to `threads` of TBB's threads, however
// few cores there are. Threads that run out of jobs help with the other jobs' own parallel loops. If a job
// throws, so does this, after the others have ended.
void InParallel(size_t count, size_t threads, const std::function<void(size_t)>& job);

}  // namespace ripplemap
