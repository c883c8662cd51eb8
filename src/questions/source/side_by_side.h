#pragma once

#include <functional>
#include <vector>

#include "questions/source/in_pieces.h"

namespace ripplemap {

// Runs the jobs on several cores if the work is `large`, and else in turn.
inline void SideBySide(bool large, const std::vector<std::function<void()>>& jobs) {
  ForEachInPieces(jobs.size(), large ? 1 : jobs.size(), [&](size_t i) { jobs[i](); });
}

}  // namespace ripplemap
