#include "engine/catalog/program_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fnmatch.h>

#include <algorithm>
#include <regex>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr size_t kLongestPodName = 63;
constexpr size_t kLongestHostName = 64;
constexpr size_t kShortIdBytes = 12;

void CheckLetters(std::string_view field, const std::string& name, std::string_view marks) {
  const auto odd = std::ranges::find_if(name, [&](char letter) {
    return !absl::ascii_isalnum(letter) && letter != '*' && marks.find(letter) == std::string_view::npos;
  });
  if (odd != name.end()) throw Error("{0}: no {0} can be named \"{1}\". The only wildcard is *", field, name);
}

}  // namespace

bool MatchesPattern(std::string_view pattern, std::string_view name) {
  if (pattern.find('*') == std::string_view::npos) return pattern == name;
  const std::string stars_only =
      absl::StrReplaceAll(std::string(pattern), {{"\\", "\\\\"}, {"?", "\\?"}, {"[", "\\["}});
  return !name.empty() && fnmatch(stars_only.c_str(), std::string(name).c_str(), 0) == 0;
}

std::string WorkloadOfPod(const std::string& name) {
  // Kubernetes draws from letters that spell no words. It cuts a long name ahead of the last five.
  static const std::string kDrawn = "[bcdfghj-np-tv-xz24-9]";
  static const std::string kHash = "-(" + kDrawn + "{7,10}|(?=[a-f]*[0-9])[0-9a-f]{5,10})";
  static const std::regex kWhole("(.+?)(" + kHash + "-[a-z0-9]{5}|-" + kDrawn + "{5})");
  static const std::regex kCut("(.+?)(-" + kDrawn + "{1,10})?-?" + kDrawn + "{5}");
  std::smatch match;
  const bool is_pods = name.size() <= kLongestPodName && name.find('-') != std::string::npos &&
                       std::regex_match(name, match, name.size() == kLongestPodName ? kCut : kWhole);
  return is_pods ? match.str(1) : name;
}

std::string WorkloadOfContainer(const std::string& name, const std::string& pod) {
  static const std::regex kOfDeployment(".+-[bcdfghj-np-tv-xz24-9]{7,10}-[bcdfghj-np-tv-xz24-9]{5}");
  return !pod.empty() || std::regex_match(name, kOfDeployment) ? WorkloadOfPod(name) : name;
}

bool IsLastingUnit(const std::string& unit) {
  // As systemd-run names them, and as a socket with Accept=yes names that of each connection.
  static const std::regex kOfOneRun(
      R"((run-(r[0-9a-f]{16,}|u?\d+|p\d+-i\d+)|.+@\d+(-\d+)?-.+:\d+-.+:\d+|.+@\d+(-\d+)?-\d+(_\d+)?-\d+)\.service)");
  const bool may_pass = unit.starts_with("run-") || unit.find('@') != std::string::npos;
  return unit.ends_with(kServiceUnit) && !(may_pass && std::regex_match(unit, kOfOneRun));
}

bool IsContainerId(const std::string& container) {
  return container.size() >= kShortIdBytes &&
         container.find_first_not_of("0123456789abcdef") == std::string::npos;
}

bool IsInterpreter(const std::string& command) {
  static const std::regex kInterpreter("(python|ruby|perl|php|node|nodejs|java|dotnet|sh|bash|dash)[0-9.]*");
  return std::regex_match(command, kInterpreter);
}

void CheckCanMatch(const pb::Catalog::Program& program) {
  const std::string& unit = program.unit();
  CheckLetters("unit", unit, ":-_.@\\");
  for (const char* type : {".socket", ".timer", ".target", ".slice", ".path"}) {
    if (unit.ends_with(type)) throw Error("unit: \"{}\" runs no process. Name the .service that does", unit);
  }
  CheckLetters("container", program.container(), "-_.");
  if (program.container().size() > kLongestHostName)
    throw Error("container: a container's host name has at most {} bytes", kLongestHostName);
  if (const std::string& command = program.command();
      command.size() > kCommandBytes && command.find(' ') != std::string::npos) {
    throw Error(
        "command: \"{}\" can't be told from others that start alike. Give the program's file name alone, "
        "with "
        "no arguments, or else its unit or container",
        command);
  }
}

}  // namespace ripplemap
