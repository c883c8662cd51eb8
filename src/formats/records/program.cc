#include "formats/records/program.h"

#include <absl/strings/ascii.h>

namespace ripplemap {
namespace {

constexpr size_t kCommandBytes = 15;      // the kernel keeps no more of a program's name
constexpr size_t kContainerIdBytes = 12;  // the short form of an ID

// Empty if the command has arguments, as "node /srv/mailer" does. Its start may be that of any other
// worker's.
std::string FileNameOf(const std::string& command) {
  const bool has_arguments = command.find(' ') < command.find('/');
  const std::string name = command.substr(command.rfind('/') + 1);
  return has_arguments || (name.size() > kCommandBytes && name.find(' ') != std::string::npos) ? "" : name;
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
