#include "roles/agent/kernel/udp_roles.h"

#include <cstring>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/agent/kernel/bpf/owner_types.h"

namespace ripplemap {
namespace {

constexpr char kVersion = 1;
constexpr size_t kEntryBytes = sizeof(Tuple) + 1;

}  // namespace

UdpRoles::UdpRoles(const Programs& programs, std::filesystem::path file)
    : roles_(programs.object(), "udp_roles"), file_(std::move(file)) {
  if (!std::filesystem::exists(file_)) return;
  try {
    const std::string bytes = ReadFile(file_);
    if (bytes.size() % kEntryBytes != 1 || bytes[0] != kVersion) throw Error("it is damaged");
    for (size_t at = 1; at < bytes.size(); at += kEntryBytes) {
      Tuple ends{};
      std::memcpy(&ends, &bytes[at], sizeof ends);
      roles_.Set(ends, bytes[at + sizeof ends] != 0);
    }
  } catch (const Error& error) {
    LogWarning("can't read the directions of UDP flows", {{"cause", error.what()}});
  }
}

void UdpRoles::Save() {
  std::string bytes(1, kVersion);
  for (const Tuple& ends : roles_.Keys(kMaxUdpRoles)) {
    const std::optional<bool> serves = roles_.Find(ends);
    if (!serves) continue;
    bytes.append(reinterpret_cast<const char*>(&ends), sizeof ends);
    bytes.push_back(*serves ? 1 : 0);
  }
  try {
    if (bytes.size() > 1) WriteFile(file_, bytes, kSecretFile);
  } catch (const Error& error) {
    LogDebug("can't save the directions of UDP flows", {{"cause", error.what()}});
  }
}

}  // namespace ripplemap
