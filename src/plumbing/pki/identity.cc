#include "plumbing/pki/identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace ripplemap {
namespace {
constexpr std::array<std::string_view, 7> kRoleNames = {"agent", "collector", "detector", "controller",
                                                        "etcd",  "reader",    "operator"};
}  // namespace

std::string_view RoleName(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

std::optional<Role> ParseRole(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

std::string Identity::ServerName() const { return fmt::format("{}.{}.ripplemap", name, RoleName(role)); }

std::string ClusterIdFrom(const std::string& authority_pem) {
  return fmt::format("{:016x}", std::hash<std::string>()(authority_pem));
}

}  // namespace ripplemap
