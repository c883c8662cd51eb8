#include "roles/etcd/member/obstacle.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <netdb.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <vector>

#include "plumbing/base/descriptor.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

constexpr uintmax_t kLogSegmentBytes = 64 * kMebibyte;  // etcd sets a whole one aside

// Whether `attempt`, which is bind or connect, works on a new socket.
bool Probe(const std::string& address, Micros timeout, int (*attempt)(int, const sockaddr*, socklen_t)) {
  const std::optional<Endpoint> endpoint = Endpoint::Parse(address);
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (!endpoint ||
      getaddrinfo(endpoint->host.c_str(), std::to_string(endpoint->port).c_str(), &wanted, &found) != 0) {
    return false;
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> name(found, freeaddrinfo);
  const Descriptor probe(CheckSystem(socket(name->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  const timeval limit{.tv_sec = timeout / kSecond, .tv_usec = timeout % kSecond};
  CheckSystem(setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "setsockopt");
  CheckSystem(setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit), "setsockopt");
  return attempt(probe.get(), name->ai_addr, name->ai_addrlen) == 0;
}

}  // namespace

bool CanListen(const std::string& address) { return Probe(address, 0, bind); }

bool TakesConnections(const std::string& address, Micros timeout) { return Probe(address, timeout, connect); }

std::string FindObstacle(const pb::Config& config) {
  for (const std::string& address : {config.listen(), config.etcd().raft_listen()}) {
    if (!CanListen(address)) return fmt::format("{} is in use, or not this machine's", address);
  }
  if (std::filesystem::space(config.data_dir()).available < kLogSegmentBytes)
    return fmt::format("the disk of {} is full", config.data_dir());
  return {};
}

std::string FindObstacleInLog(const std::string& output) {
  std::vector<std::string> faults = {"out of memory", "failed to create new os thread",
                                     "file already locked"};
  for (const int error : {EPERM, EIO, EAGAIN, ENOMEM, EACCES, EMFILE, EFBIG, ENOSPC, EROFS, EADDRINUSE,
                          EADDRNOTAVAIL, EDQUOT}) {
    faults.push_back(absl::AsciiStrToLower(std::generic_category().message(error)));
  }
  const std::string text = absl::AsciiStrToLower(output);
  const auto found =
      std::ranges::find_if(faults, [&](const auto& fault) { return absl::StrContains(text, fault); });
  return found == faults.end() ? "" : *found;
}

}  // namespace ripplemap
