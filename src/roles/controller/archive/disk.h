#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace ripplemap::controller {

// Whole files, named NAME or FOLDER/NAME. Thread-safe. Any method may throw Error if the disk as a whole is
// out of use.
class Disk {
 public:
  virtual ~Disk() = default;
  // Nothing if the file is missing. Like Has and List, it throws Unreadable if it can't tell.
  virtual std::optional<std::string> Read(const std::string& name) = 0;
  virtual bool Has(const std::string& name) = 0;
  // Atomic, and durable once it returns. Throws Error.
  virtual void Write(const std::string& name, std::string_view content) = 0;
  virtual void Remove(const std::string& name) = 0;
  // As FOLDER/NAME.
  virtual std::vector<std::string> List(std::string_view folder) = 0;
};

// Creates its folders as they are needed.
class FolderDisk final : public Disk {
 public:
  explicit FolderDisk(std::filesystem::path root) : root_(std::move(root)) {}
  std::optional<std::string> Read(const std::string& name) override;
  bool Has(const std::string& name) override;
  void Write(const std::string& name, std::string_view content) override;
  void Remove(const std::string& name) override;
  std::vector<std::string> List(std::string_view folder) override;

 private:
  std::filesystem::path root_;
};

}  // namespace ripplemap::controller
