#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>

namespace ripplemap {

// The highest version that a client has seen of one cluster's map. Thread-safe.
class HighestVersion {
 public:
  // `file` may be empty. One that can't be read or written is done without: servers keep the promise too.
  explicit HighestVersion(std::filesystem::path file);

  uint32_t Get() const;
  void Raise(uint32_t version);
  const std::filesystem::path& file() const { return file_; }

 private:
  std::filesystem::path file_;
  mutable std::mutex mutex_;
  uint32_t version_;
};

}  // namespace ripplemap
