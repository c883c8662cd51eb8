// For tests only.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <string>

#include "roles/collector/store/disk.h"

namespace ripplemap {

// A disk that forgets whatever was not synced, files' names included, and fails on request.
class MemoryDisk final : public Disk {
 public:
  using Image = std::map<std::string, std::string>;

  std::vector<Entry> List() const override;
  std::unique_ptr<DiskFile> Open(const std::string& name) override;
  void Replace(const std::string& name, std::string_view bytes) override;
  void Rename(const std::string& from, const std::string& to) override;
  void Remove(const std::string& name) override;
  void SyncNames() override;
  bool HasRoom() const override;

  // Every operation fails until PowerOn. With `random`, some pages of the unsynced writes survive.
  void PowerOff(std::mt19937_64* random = nullptr);
  void PowerOn();

  // What would survive a power loss now.
  Image Snapshot() const;
  void Restore(const Image& image);
  // Changes a file's bytes, behind the back of whoever has it open.
  void Damage(const std::string& name, const std::function<void(std::string&)>& change);

  // Writes past this many bytes in all are cut short, and fail. HasRoom is false from there on.
  void SetCapacity(uint64_t bytes);
  // As on Linux, a failed sync leaves the data readable from the cache, and no later sync writes it.
  void FailSyncs(bool fail);
  void StallSyncs(bool stall);
  void MakeUnreadable(const std::string& name, uint64_t offset);
  // After `sound` more calls of any kind, the next `failing` ones fail. Returns how many of those that were
  // last ordered had yet to fail.
  uint64_t FailCalls(uint64_t sound, uint64_t failing);

  uint64_t bytes_read() const;
  uint64_t syncs() const;
  uint64_t waiting_syncs() const { return waiting_syncs_; }

 private:
  struct Content {
    std::string cached;
    std::string durable;
    size_t dirty_from = std::string::npos;
    uint64_t unreadable = std::numeric_limits<uint64_t>::max();
  };
  class File;
  using Names = std::map<std::string, std::shared_ptr<Content>>;

  template <typename Failure = Error>
  std::unique_lock<std::mutex> LockIfPowered() const;
  uint64_t Used() const;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  Names names_;
  Names durable_names_;
  uint64_t capacity_ = std::numeric_limits<uint64_t>::max();
  uint64_t bytes_read_ = 0;
  uint64_t syncs_ = 0;
  std::atomic<uint64_t> waiting_syncs_ = 0;
  mutable uint64_t sound_calls_ = 0;
  mutable uint64_t failing_calls_ = 0;
  bool powered_ = true;
  bool fail_syncs_ = false;
  bool stall_syncs_ = false;
};

}  // namespace ripplemap
