#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace ripplemesh {

// A tree of version 2 cgroups beneath this process's own. Destroying it removes those that are empty by then.
// Methods throw Error.
class Cgroups {
 public:
  Cgroups();
  Cgroups(const Cgroups&) = delete;
  Cgroups& operator=(const Cgroups&) = delete;
  ~Cgroups();

  // `command`, changed to run in the cgroup at this path in the tree, which is made if it is missing.
  std::vector<std::string> CommandIn(const std::filesystem::path& cgroup,
                                     std::vector<std::string> command) const;

 private:
  std::filesystem::path root_;
};

}  // namespace ripplemesh
