#include "formats/records/program.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

namespace ripplemap {
namespace {

constexpr size_t kCommandBytes = 15;      // the kernel keeps no more of a program's name
constexpr size_t kContainerIdBytes = 12;  // the short form of an ID

// A space alone doesn't tell, since a folder's name may have one.
bool HasArguments(const std::string& command) {
  constexpr std::array kSigns = {" /", " -", " .", " ~", " $", " %", " \"", " '", " <", " >", "=/", ":/"};
  const size_t space = command.find(' ');
  return space < command.find('/') || std::ranges::any_of(kSigns, [&](const char* sign) {
           return command.find(sign, space) != std::string::npos;
         });
}

// Empty if the command has arguments, as "node /srv/mailer" does. Its start may be that of any other
// worker's.
std::string FileNameOf(const std::string& command) {
  const std::string name = command.substr(command.rfind('/') + 1);
  return HasArguments(command) || (name.size() > kCommandBytes && name.find(' ') != std::string::npos) ? ""
                                                                                                       : name;
}

}  // namespace

bool IsProgram(const pb::Catalog::Program& program, const OwnerRecord& owner) {
  if (const std::string& unit = program.unit(); !unit.empty()) {
    return owner.unit == unit || owner.unit == unit + std::string(kServiceUnit);
  }
  if (const std::string& container = program.container(); !container.empty()) {
    const auto shortens = [](const std::string& part, const std::string& id) {
      return part.size() >= kContainerIdBytes && id.starts_with(part) &&
             id.find_first_not_of("0123456789abcdef") == std::string::npos;
    };
    return owner.container == container || shortens(container, owner.container) ||
           shortens(owner.container, container);
  }
  const auto is_named = [&](const std::string& name) {
    // The kernel's cut may leave a space at the end, and catalogs drop it.
    return !name.empty() && (owner.command == name || absl::StripAsciiWhitespace(owner.command) == name);
  };
  return is_named(program.command()) || is_named(FileNameOf(program.command()).substr(0, kCommandBytes));
}

bool IsTooLongToMatch(const pb::Catalog::Program& program) {
  return program.command().size() > kCommandBytes && FileNameOf(program.command()).empty();
}

}  // namespace ripplemap
