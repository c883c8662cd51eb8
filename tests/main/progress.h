#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <iostream>
#include <string>

#include "plumbing/base/process.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// For a test that still lacks some holds or proofs after the last `wait`, or else after its agents' whole
// lives. Throws Error, unless the agents' logs show that stalls forbade them to hold. It then prints that
// evidence, and the test goes on to its checks of safety. tools/time_to_hold.py has the rule.
inline void BlameStallsOrFail(const std::string& missing, const std::filesystem::path& logs,
                              Micros wait = 0) {
  std::cout << RunProgram({SOURCE_DIR "/tools/time_to_hold.py", logs, "--missing=" + missing,
                           fmt::format("--seconds={}", wait / kSecond)})
            << std::flush;
}

}  // namespace ripplemap
