#include "roles/agent/owners/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "formats/records/program.h"

namespace ripplemap {
namespace {

constexpr size_t kContainerIdLength = 64;
constexpr size_t kShortIdLength = 12;

// Docker, containerd, CRI-O and Podman all put the ID in the cgroup's name.
std::string ContainerIdIn(const std::string& cgroup) {
  const std::vector<std::string> words = absl::StrSplit(cgroup, absl::ByAnyChar("-.:"));
  for (const std::string& word : words) {
    if (word.size() == kContainerIdLength && std::ranges::all_of(word, absl::ascii_isxdigit)) {
      return word.substr(0, kShortIdLength);
    }
  }
  return "";
}

// A login's unit says nothing of the programs in it.
bool IsLogin(const std::string& cgroup) {
  return cgroup.starts_with("session-") || cgroup.starts_with("user@");
}

}  // namespace

Place PlaceOf(std::span<const std::string> cgroups, std::string_view hostname, bool own_network) {
  Place place{.container = std::string(own_network ? hostname : "")};
  for (const std::string& cgroup : cgroups) {
    if (IsLogin(cgroup)) break;
    const bool is_nearest = place.unit.empty() && place.container_ids.empty();
    if (const std::string id = ContainerIdIn(cgroup); !id.empty()) {
      if (is_nearest) place.container = hostname.empty() ? id : hostname;
      place.container_ids.push_back(id);
    } else if (cgroup.ends_with(".service") || cgroup.ends_with(".scope")) {
      (is_nearest ? place.unit : place.outer_units.emplace_back()) = cgroup;
    }
  }
  // Podman can keep a container within the unit that runs it. A pod's would only be its runtime's.
  if (place.unit.empty() && !place.outer_units.empty() && PodOf(cgroups).empty())
    place.unit = place.outer_units.front();
  return place;
}

// kubelet names it podUID, or with systemd kubepods-CLASS-podUID.slice, with underscores in the UID. The
// outermost counts, since a pod may make cgroups of its own.
std::string PodOf(std::span<const std::string> cgroups) {
  constexpr size_t kHashLength = 32;  // a static pod's
  constexpr size_t kUuidLength = 36;
  std::string pod;
  for (const std::string& cgroup : cgroups) {
    const size_t first = ("-" + cgroup).find("-pod");
    if (first == std::string::npos) continue;
    std::string uid = cgroup.substr(first + std::string_view("pod").size());
    uid = uid.substr(0, uid.find(".slice"));
    std::ranges::replace(uid, '_', '-');
    if ((uid.size() == kHashLength || uid.size() == kUuidLength) &&
        uid.find_first_not_of("0123456789abcdef-") == std::string::npos)
      pod = uid;
  }
  return pod;
}

std::string ReadName(std::span<const char> bytes) {
  return PrintableName(std::string_view(bytes.begin(), std::ranges::find(bytes, '\0')));
}

}  // namespace ripplemap
