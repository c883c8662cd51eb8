#include "mesh/lab/cgroups.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;

std::string OwnCgroup() {
  constexpr std::string_view kVersion2 = "0::";
  const std::string mount = ripplemap::RunProgram(
      {"findmnt", "--types=cgroup2", "--first-only", "--noheadings", "--output=TARGET"});
  const std::string lines = ripplemap::ReadFile("/proc/self/cgroup");
  return std::string(absl::StripAsciiWhitespace(mount)) +
         std::string(absl::StripAsciiWhitespace(lines.substr(lines.rfind(kVersion2) + kVersion2.size())));
}

void RemoveTree(const fs::path& cgroup) {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(cgroup, ignored)) {
    if (entry.is_directory(ignored)) RemoveTree(entry.path());
  }
  rmdir(cgroup.c_str());
}

}  // namespace

Cgroups::Cgroups() {
  std::string root = OwnCgroup() + "/ripplemesh-XXXXXX";
  ripplemap::CheckSystem(mkdtemp(root.data()) == nullptr ? -1 : 0, "cannot make the cgroup " + root);
  root_ = root;
}

Cgroups::~Cgroups() { RemoveTree(root_); }

std::vector<std::string> Cgroups::CommandIn(const fs::path& cgroup, std::vector<std::string> command) const {
  fs::create_directories(root_ / cgroup);
  command.insert(command.begin(), {"sh", "-c", R"(echo 0 >"$0/cgroup.procs" && exec "$@")", root_ / cgroup});
  return command;
}

}  // namespace ripplemesh
