#include "formats/records/program.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include "engine/catalog/host_ports.h"
#include "engine/catalog/pods.h"

namespace ripplemap {
namespace {

bool IsContainer(const std::string& listed, const OwnerRecord& owner) {
  const std::string& running = owner.container;
  if (IsContainerId(listed) && IsContainerId(running))
    return listed.starts_with(running) || running.starts_with(listed);
  return MatchesPattern(listed, running) ||
         (running.starts_with(listed) && WorkloadOfContainer(running, owner.pod) == listed);
}

// `running` is longer than the kernel's name for it if the agent found the rest.
bool IsCommand(const std::string& listed, const std::string& running) {
  // The kernel's cut may leave a space at the end, and catalogs drop it.
  const std::string as_ps_shows(absl::StripAsciiWhitespace(running.substr(0, kCommandBytes)));
  if (listed.size() <= kCommandBytes && MatchesPattern(listed, as_ps_shows)) return true;
  const std::string file = listed.substr(listed.rfind('/') + 1);
  return !file.empty() && listed.find(' ') == std::string::npos && (file == listed || file != "*") &&
         MatchesPattern(file, running);
}

}  // namespace

std::string PrintableName(std::string_view name) {
  std::string text;
  while (!name.empty()) {
    utf8proc_int32_t letter = 0;
    const auto size =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(name.data()), std::ssize(name), &letter);
    const bool printable = size > 0 && utf8proc_category(letter) != UTF8PROC_CATEGORY_CC;
    text += printable ? name.substr(0, size) : "?";
    name.remove_prefix(printable ? size : 1);
  }
  return text;
}

// A scope's name changes with each login or run, so the command is the better name there.
std::string NameOf(const OwnerRecord& owner) {
  if (!owner.container.empty()) return PrintableName(owner.container);
  return PrintableName(IsLastingUnit(owner.unit) || owner.command.empty() ? owner.unit : owner.command);
}

bool IsProgram(const pb::Catalog::Program& program, const OwnerRecord& owner) {
  if (const std::string& unit = program.unit(); !unit.empty())
    return MatchesPattern(unit, owner.unit) || MatchesPattern(unit + std::string(kServiceUnit), owner.unit);
  if (!program.container().empty()) return IsContainer(program.container(), owner);
  return !program.command().empty() && IsCommand(program.command(), owner.command);
}

bool IsInstance(const pb::WorkloadInstance& lease, const OwnerRecord& owner) {
  if (!lease.pod_uid().empty() || !owner.pod.empty()) return lease.pod_uid() == owner.pod;
  if (IsKnownByPorts(lease)) {
    const auto has = [&](const std::vector<ListenerRecord>& sockets) {
      return std::ranges::find_first_of(sockets, lease.host_ports(), IsBoundAs<ListenerRecord>) !=
             sockets.end();
    };
    return has(owner.listeners) && !has(owner.learned) && !has(owner.taken);
  }
  if (!lease.unit().empty() && !owner.container.empty()) return false;  // that has a lease of its own
  pb::Catalog::Program program;
  program.set_unit(lease.unit());
  program.set_container(lease.container());
  program.set_command(lease.command());
  return IsProgram(program, owner);
}

pb::Catalog::Program LastingNameOf(const OwnerRecord& owner) {
  pb::Catalog::Program program;
  if (!owner.container.empty() && !IsContainerId(owner.container)) {
    program.set_container(WorkloadOfContainer(owner.container, owner.pod));
  } else if (owner.container.empty() && IsLastingUnit(owner.unit)) {
    program.set_unit(owner.unit);
  } else {
    program.set_command(owner.command);
  }
  return program;
}

}  // namespace ripplemap
