#pragma once

#include <map>
#include <string>

#include "mesh/run/isolation.h"
#include "plumbing/base/command_line.h"

namespace ripplemesh {

inline void AddIsolationOption(CLI::App& command, Isolation& isolation) {
  const std::map<std::string, Isolation> isolations = {
      {"none", Isolation::kNone}, {"cgroups", Isolation::kCgroups}, {"containers", Isolation::kContainers}};
  command
      .add_option_function<std::string>(
          "--isolate", [&isolation, isolations](const std::string& name) { isolation = isolations.at(name); },
          "What keeps a host's processes apart")
      ->check(CLI::IsMember(isolations))
      ->default_str("none");
}

}  // namespace ripplemesh
