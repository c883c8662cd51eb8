#include "mesh/process/request_log.h"

#include <fstream>

namespace ripplemesh {

void WriteRequestLog(std::span<const LogEntry> entries, const std::filesystem::path& file) {
  std::ofstream stream(file, std::ios::binary);
  stream.exceptions(std::ios::failbit | std::ios::badbit);
  stream.write(reinterpret_cast<const char*>(entries.data()), std::ssize(std::as_bytes(entries)));
}

std::vector<LogEntry> ReadRequestLog(const std::filesystem::path& file) {
  std::vector<LogEntry> entries(std::filesystem::file_size(file) / sizeof(LogEntry));
  std::ifstream stream(file, std::ios::binary);
  stream.exceptions(std::ios::failbit | std::ios::badbit);
  stream.read(reinterpret_cast<char*>(entries.data()), std::ssize(std::as_bytes(std::span(entries))));
  return entries;
}

}  // namespace ripplemesh
