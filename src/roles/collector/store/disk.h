// The store's view of its folder. Everything here is thread-safe, and throws Error on failure. That is
// Unreadable if a file could not be opened or read.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/durable_file.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// Space or file descriptors have run out. Unlike other failures, this one leaves the disk usable.
class Exhausted : public Error {
 public:
  using Error::Error;
};

inline Exhausted DiskFull() { return Exhausted("the disk is full"); }

class DiskFile {
 public:
  virtual ~DiskFile() = default;
  virtual uint64_t Size() const = 0;
  // Shorter than `size` only at the end of the file.
  virtual std::string Read(uint64_t offset, size_t size) const = 0;
  // Writes the parts one after another. After a failure, any of them may have been written.
  virtual void Write(uint64_t offset, std::span<const std::string_view> parts) = 0;
  virtual void Sync() = 0;
  // Makes later reads come from the disk itself. After a failed sync, a cache can hold what the disk doesn't.
  virtual void DropCache() = 0;
};

class Disk {
 public:
  struct Entry {
    std::string name;
    uint64_t size = 0;
    Micros age = 0;  // since it was last written, by the time of day
  };

  virtual ~Disk() = default;
  virtual std::vector<Entry> List() const = 0;
  // Creates the file if needed. Its name survives a power loss only after SyncNames.
  virtual std::unique_ptr<DiskFile> Open(const std::string& name) = 0;
  // In one step, and durably. After a failure the file has its old bytes or its new ones.
  virtual void Replace(const std::string& name, std::string_view bytes) = 0;
  // In one step, which a power loss may undo until SyncNames. A replaced file can be read while it is open.
  virtual void Rename(const std::string& from, const std::string& to) = 0;
  // Does nothing if there is no such file.
  virtual void Remove(const std::string& name) = 0;
  virtual void SyncNames() = 0;
  // False when the free space is down to a reserve, which is left for indexes and for other programs.
  virtual bool HasRoom() const = 0;
};

// Creates the folder if needed.
std::unique_ptr<Disk> OpenDisk(const std::filesystem::path& folder);

}  // namespace ripplemap
