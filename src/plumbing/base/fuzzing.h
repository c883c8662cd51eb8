// For fuzzers only.
#pragma once

#include <absl/strings/str_split.h>

#include <filesystem>
#include <string>
#include <vector>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"

namespace ripplemap {

// Each fuzzer defines it.
void Fuzz(std::string_view input);

// Refusing is the one failure allowed.
void MayRefuse(const auto& parse) try { parse(); } catch (const Error&) {
  return;
}

// For a parser that takes several inputs. A line of four hyphens and a tilde parts them.
inline std::vector<std::string> PartsOf(std::string_view input) {
  return absl::StrSplit(std::string(input), "\n----~\n");
}

// The same file each time.
inline std::filesystem::path FileWith(std::string_view content, const std::string& name = "input") {
  static const TemporaryFolder kFolder;
  std::filesystem::remove(kFolder.path() / name);  // ext4 would flush a file that is overwritten
  WriteFile(kFolder.path() / name, content);
  return kFolder.path() / name;
}

}  // namespace ripplemap
