#include "plumbing/base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <memory>

namespace ripplemap {
namespace {

std::string Quote(std::string_view value) {
  const bool plain = std::ranges::all_of(
      value, [](char c) { return c > ' ' && c <= '~' && c != '"' && c != '=' && c != '\\'; });
  return plain && !value.empty() ? std::string(value) : fmt::format("{:?}", value);
}

struct Log {
  Log() { logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc); }
  spdlog::logger logger{"", std::make_shared<spdlog::sinks::stderr_sink_mt>()};
  std::string prefix;
};

Log& TheLog() {
  static Log& log = *new Log;  // never destroyed, since library threads may log during exit
  return log;
}

void Write(spdlog::level::level_enum level, std::string_view message, LogFields fields) {
  Log& log = TheLog();
  if (log.logger.should_log(level)) log.logger.log(level, log.prefix + FormatLogFields(message, fields));
}

}  // namespace

void LogDebug(std::string_view message, LogFields fields) { Write(spdlog::level::debug, message, fields); }
void LogInfo(std::string_view message, LogFields fields) { Write(spdlog::level::info, message, fields); }
void LogWarning(std::string_view message, LogFields fields) { Write(spdlog::level::warn, message, fields); }
void LogError(std::string_view message, LogFields fields) { Write(spdlog::level::err, message, fields); }

void SetUpLog(const std::string& node, const std::string& level) {
  TheLog().prefix = fmt::format("node={} ", Quote(node));
  TheLog().logger.set_level(spdlog::level::from_str(level));
}

std::string FormatLogFields(std::string_view message, LogFields fields) {
  std::string line = "msg=" + Quote(message);
  for (const LogField& field : fields) line += fmt::format(" {}={}", field.key, Quote(field.value));
  return line;
}

}  // namespace ripplemap
