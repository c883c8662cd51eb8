// Logs are lines of key=value pairs (logfmt) on stderr:
//   LogInfo("copy restored", {{"span", span}, {"from", peer.name()}});
// Keep the message constant, and put what varies in fields. Any thread may log.
#pragma once

#include <fmt/format.h>

#include <initializer_list>
#include <string>
#include <string_view>

namespace ripplemap {

struct LogField {
  template <typename Value>
  LogField(std::string_view name, const Value& content) : key(name), value(fmt::to_string(content)) {}
  std::string_view key;
  std::string value;
};
using LogFields = std::initializer_list<LogField>;

void LogDebug(std::string_view message, LogFields fields = {});
void LogInfo(std::string_view message, LogFields fields = {});
void LogWarning(std::string_view message, LogFields fields = {});
void LogError(std::string_view message, LogFields fields = {});

// Names the node on every later line. `level` is debug, info, warning or error. Call it before other
// threads log.
void SetUpLog(const std::string& node, const std::string& level);

// The pairs of one line, quoted so that no value can end the line or add a field.
std::string FormatLogFields(std::string_view message, LogFields fields);

}  // namespace ripplemap
