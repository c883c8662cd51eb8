#pragma once

#include <filesystem>
#include <mutex>
#include <string>

#include "clients/collector/uplink.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemap {

// Keeps the spans that collectors have acknowledged, so that the agent's next run can expose collectors that
// have lost them. Any earlier content is still true, so the file is never synced. Thread-safe.
class ReceiptFile {
 public:
  // A file counts as none if it is damaged, or is of another host or site.
  ReceiptFile(std::filesystem::path path, const std::string& host, const std::string& site);
  ~ReceiptFile() { Save(); }

  Uplink::Spans spans();
  // It doesn't wait for the disk.
  void Note(Uplink::Spans spans);

 private:
  Uplink::Spans Load() const;
  void Save();

  const std::filesystem::path path_;
  const std::string heading_;
  std::mutex mutex_;
  Uplink::Spans spans_;
  std::mutex saving_;
  Uplink::Spans saved_;
  Repeater saver_;
};

}  // namespace ripplemap
