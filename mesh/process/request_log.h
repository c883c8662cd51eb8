// An application's own log: each request that a stand-in process served, and each call that it made.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

namespace ripplemesh {

// Names a request on its host. A port of 0 stands for none.
struct RequestName {
  uint32_t id = 0;
  uint16_t port = 0;  // of the instance that serves it
};

struct LogEntry {
  RequestName request;
  bool served = false;  // or else it is a call
  // Unix times in microseconds. A call begins before its connection opens. `ended` is 0 if it never did.
  int64_t began = 0;
  int64_t ended = 0;
  uint16_t client_port = 0;  // of a request that was served
  RequestName cause;         // of a call: the request that it was made for
};

// The file lives for one run, and is read by the build that wrote it. Both throw on failure.
void WriteRequestLog(std::span<const LogEntry> entries, const std::filesystem::path& file);
std::vector<LogEntry> ReadRequestLog(const std::filesystem::path& file);

}  // namespace ripplemesh
