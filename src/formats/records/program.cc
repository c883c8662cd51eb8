#include "formats/records/program.h"

#include <absl/strings/ascii.h>

namespace ripplemap {
namespace {

constexpr size_t kCommandBytes = 15;      // the kernel keeps no more of a program's name
constexpr size_t kContainerIdBytes = 12;  // the short form of an ID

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
    return !name.empty() && (owner.command == name || owner.command == name.substr(0, kCommandBytes) ||
                             absl::StripAsciiWhitespace(owner.command) == name);
  };
  const std::string& command = program.command();
  // In "node /srv/mailer", the path is an argument.
  const bool is_path = command.find('/') < command.find(' ');
  return is_named(command) || (is_path && is_named(command.substr(command.rfind('/') + 1)));
}

}  // namespace ripplemap
