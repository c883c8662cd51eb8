#include "roles/agent/owners/workload.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <regex>

#include "engine/catalog/program_names.h"

namespace ripplemap {
namespace {

constexpr size_t kLongestWord = 24;

// As in app-v2, php8.2-fpm, app-1.4.0.jar, app-3fa9c1d and postgresql@15-main. Other numbers, as in app1 and
// app2, may be all that tells two services apart.
std::string WithoutVersion(const std::string& name) {
  static const std::regex kVersion(
      R"([-_]?v?\d+(\.\d+)+(-SNAPSHOT|-?rc\d+)?|[-_.](v\d+|(?=[a-f]*\d)[0-9a-f]{7,})(?![a-z0-9])|(@)\d+)");
  return std::regex_replace(name, kVersion, "$4");
}

// A process that has set its own title, as in "nginx: worker process", has it all in its first argument.
std::string FileNameOf(const std::string& argument) {
  const std::string path = argument.substr(0, argument.find_first_of(": "));
  return path.substr(path.rfind('/') + 1);
}

bool IsPlainWord(const std::string& word) {
  const auto is_plain = [](char letter) {
    return absl::ascii_islower(letter) || letter == '-' || letter == '_';
  };
  return !word.empty() && word.size() <= kLongestWord && word[0] != '-' &&
         std::ranges::all_of(word, is_plain);
}

// A file's name may also have a build's number or date, as in shop-41 and shop-1.4.0-b7.
std::string WithoutBuild(const std::string& file) {
  static const std::regex kBuild(R"([-_.](b|r|build)?\d+(?![a-z0-9]))");
  return std::regex_replace(WithoutVersion(file), kBuild, "");
}

// Whether a word among an interpreter's arguments is its script. Options that load other code always have a
// value. After any other, a script is known by its dot or its slash.
bool IsScript(const std::string& word, const std::string& before) {
  constexpr std::array kLoaders = {
      "-r",  "--require",  "--import",     "--loader",      "-c",           "-e", "-p",
      "-cp", "-classpath", "--class-path", "--module-path", "--add-modules"};
  if (word.starts_with('-') || word.find('=') != std::string::npos ||
      std::ranges::count(kLoaders, before) > 0)
    return false;
  const bool may_be_value = before.starts_with('-') && before != "-m" &&
                            (before.size() == 2 || before[1] == '-') && before.find('=') == std::string::npos;
  return !may_be_value || word.find_first_of("./") != std::string::npos;
}

bool IsSurelyScript(const std::string& word) {
  static const std::regex kScript(R"((\.(py|[cm]?[jt]s|rb|ru|pl|php|jar|war|dll|sh)|/s?bin/[^/]+)$)");
  return std::regex_search(word, kScript);
}

// A '?' may be a byte of a letter that the kernel has cut, or of any outside ASCII in a tenant that 0.4.0
// saved.
bool MayStartWith(const std::string& name, const std::string& start) {
  const auto may_be = [](char a, char b) {
    return a == b || (a == '?' && !absl::ascii_isascii(b)) || (b == '?' && !absl::ascii_isascii(a));
  };
  return name.size() >= start.size() && std::equal(start.begin(), start.end(), name.begin(), may_be);
}

bool ArgumentsDiffer(const Launch& one, const Launch& other) {
  return one.arguments != other.arguments && one.arguments != 0 && other.arguments != 0;
}

}  // namespace

std::string Invocation::Complete(const std::string& command) const {
  if (command.size() != kCommandBytes) return command;
  const auto whole =
      std::ranges::find_if(files, [&](const auto& file) { return MayStartWith(file, command); });
  return whole == files.end() ? command : *whole;
}

Invocation ReadInvocation(std::span<const char> arguments) {
  std::vector<std::string> words;
  for (auto first = arguments.begin(), end = first;
       (end = std::find(first, arguments.end(), '\0')) != arguments.end(); first = end + 1)
    words.push_back(ReadName({first, end}));
  if (words.empty()) return {};
  Invocation invocation = {.files = {FileNameOf(words[0])}};
  const bool has_title = words[0].find_first_of(": ") != std::string::npos;
  if (!has_title) invocation.arguments = XXH3_64bits(arguments.data(), arguments.size());
  auto next = has_title ? words.end() : words.begin() + 1;
  invocation.program = WithoutBuild(invocation.files[0]);
  const auto add_word_at = [&](auto word) {
    if (word != words.end() && IsPlainWord(*word)) invocation.program += " " + *word;
  };
  const auto add_script = [&](const std::string& file) {
    invocation.files.push_back(file);
    invocation.program += " " + WithoutBuild(file);
    add_word_at(next + 1);
  };
  if (!IsInterpreter(invocation.files[0])) {
    add_word_at(next);
    return invocation;
  }
  invocation.program.erase(invocation.program.find_last_not_of("0123456789") + 1);
  while (next != words.end() && !IsScript(*next, *(next - 1))) ++next;
  if (next == words.end()) {
    invocation.program += '?';  // so that it passes for no program whose script is known
    return invocation;
  }
  add_script(FileNameOf(*next));
  if (IsSurelyScript(*next) && next->ends_with(invocation.files[1])) return invocation;
  // That may have been an option's value, a subcommand, or part of a folder's name.
  while (next != words.end() && !(IsScript(*next, *(next - 1)) && IsSurelyScript(*next))) ++next;
  if (next != words.end()) add_script(next->substr(next->find_last_of("/ ") + 1));
  return invocation;
}

bool Launch::Repeats(const Launch& other) const {
  return started_ns == other.started_ns ||
         (container == other.container && folder == other.folder && !ArgumentsDiffer(*this, other));
}

bool Launch::SidesWith(const Launch& one, const Launch& rival) const {
  if (started_ns == one.started_ns) return true;
  if (one.container != rival.container) return container == one.container;
  if (one.folder != rival.folder) return folder == one.folder;
  return ArgumentsDiffer(one, rival) && arguments == one.arguments;
}

bool Workload::MayBe(const Workload& other) const {
  const auto extends = [](const std::string& longer, const std::string& start) {
    return start.empty() || MayStartWith(longer + " ", start + " ");
  };
  return place == other.place && (extends(program, other.program) || extends(other.program, program));
}

std::string Workload::Script() const {
  const std::vector<std::string> words = absl::StrSplit(program, ' ');
  if (words.size() < 2 || !IsInterpreter(words[0])) return "";
  const auto sure = std::ranges::find_if(words, IsSurelyScript);
  return sure == words.end() ? words[1] : *sure;
}

std::set<std::string> Workload::ScriptCommands() const {
  if (Script().empty()) return {};
  const std::vector<std::string> words = absl::StrSplit(program, ' ');
  return {words[0] + " " + words[1], words[0] + " " + Script()};
}

bool Workload::RunsScript(const std::string& command) const {
  return !Script().empty() && absl::StrContains(program + " ", " " + WithoutBuild(FileNameOf(command)) + " ");
}

Workload WorkloadOf(const Place& place, bool is_main, const std::string& program) {
  if (!place.container.empty() && !IsContainerId(place.container))
    return {.place = WithoutVersion(WorkloadOfContainer(place.container, place.pod))};
  if (!IsLastingUnit(place.unit) || !place.container.empty()) return {.program = program};
  return {.place = WithoutVersion(place.unit), .program = is_main ? "" : program};
}

}  // namespace ripplemap
