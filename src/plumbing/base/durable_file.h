// Small files that a node must find again after a crash. A read has three outcomes: the content, nothing if
// there is no such file, or Unreadable.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "plumbing/base/error.h"

namespace ripplemap {

// A read failed, which says nothing of what is stored. Report it and try again. Meanwhile don't overwrite or
// delete the file, and don't act as if it were absent.
class Unreadable : public Error {
 public:
  using Error::Error;
};

// The file was read, and its checksum is wrong. Its content is lost.
class Damaged : public Error {
 public:
  using Error::Error;
};

// Nothing only if the system says that there is no such file. Throws Unreadable.
std::optional<std::string> ReadIfPresent(const std::filesystem::path& path);

// The content behind the line "RMF1 LENGTH CHECKSUM".
std::string Framed(std::string_view content);
// What was given to Framed, or nothing if it is damaged. It also reads the frame RMX1.
std::optional<std::string_view> Unframed(std::string_view file);

// A file with a checksum, which is replaced in one step. Thread-safe.
class DurableFile {
 public:
  explicit DurableFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Nothing if it is absent. Throws Unreadable or Damaged.
  std::optional<std::string> Load() const;
  // Returns once the content would survive a power loss. If it throws Error, the file has its old content or
  // its new one. Each call writes a new file, so none relies on a sync that failed before.
  void Save(std::string_view content) const;

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace ripplemap
