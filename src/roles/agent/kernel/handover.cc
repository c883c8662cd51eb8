#include "roles/agent/kernel/handover.h"

#include <sys/socket.h>
#include <xxhash.h>

#include <chrono>
#include <cstring>
#include <string>

#include "plumbing/base/file.h"
#include "plumbing/base/kernel_clocks.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

// Far longer than a budget remembers, so that a step of the time of day expires nothing that matters.
constexpr std::chrono::hours kExpiry(24);

struct Header {
  uint64_t checksum;  // of all that follows it
  uint64_t layout;
  uint64_t not_before;
  uint32_t budgets;
  uint32_t requests;
};

// Unlike its inode number, a namespace's cookie is never reused.
uint64_t NamespaceCookie() {
  const Descriptor any(CheckSystem(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  CheckSystem(getsockopt(any.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size),
              "identifying the network namespace (needs Linux 5.15 or later)");
  return cookie;
}

template <typename Value>
void Put(std::string& bytes, const Value& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename Value>
Value Take(std::string_view& bytes) {
  Value value{};
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes.remove_prefix(sizeof value);
  return value;
}

template <typename Key, typename Value, typename Keep>
uint32_t PutEntries(std::string& bytes, const BpfMap<Key, Value>& map, size_t limit, Keep keep) {
  uint32_t count = 0;
  for (const Key& key : map.Keys(limit)) {
    const std::optional<Value> value = map.Find(key);
    if (!value || !keep(*value)) continue;
    Put(bytes, key);
    Put(bytes, *value);
    ++count;
  }
  return count;
}

template <typename Key, typename Value>
void TakeEntries(std::string_view& bytes, const BpfMap<Key, Value>& map, uint32_t count) {
  for (uint32_t i = 0; i < count; ++i) {
    const auto key = Take<Key>(bytes);
    map.Set(key, Take<Value>(bytes));
  }
}

uint64_t Checksum(std::string_view file) {
  file.remove_prefix(sizeof(Header::checksum));
  return XXH3_64bits(file.data(), file.size());
}

}  // namespace

Handover::Handover(const fs::path& folder) : file_(folder / fmt::format("budget-{}", NamespaceCookie())) {
  CreateFolderDurably(folder);
  const auto expired = fs::file_time_type::clock::now() - kExpiry;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    std::error_code gone;  // other agents do the same
    if (entry.path() != file_ && entry.path().filename().native().starts_with("budget-") &&
        entry.file_size(gone) > 0 && entry.last_write_time(gone) < expired) {
      fs::remove(entry.path(), gone);
    }
  }
}

bool Handover::Restore(Programs& programs) const {
  // The folder forgets at a reboot, and the monotonic clock starts again.
  if (!fs::exists(file_)) return MonotonicNow() >= kBudgetMemoryUs;
  const std::string content = ReadFile(file_);
  std::string_view bytes = content;
  if (bytes.size() < sizeof(Header)) return false;
  const auto header = Take<Header>(bytes);
  const size_t size = header.budgets * (sizeof(uint32_t) + sizeof(Instance)) +
                      header.requests * (sizeof(Tuple) + sizeof(Request));
  if (header.checksum != Checksum(content) || header.layout != kStateLayout || bytes.size() != size) {
    return false;
  }
  TakeEntries(bytes, programs.budgets(), header.budgets);
  TakeEntries(bytes, programs.requests(), header.requests);
  programs.line_state().Set(
      0, {.lanes = {.layout = kStateLayout, .injector = {.not_before = header.not_before}}});
  return true;
}

void Handover::MarkRunning() const { WriteFile(file_, "", kSecretFile); }

void Handover::Save(const Programs& programs) const {
  const uint64_t now_tick = MonotonicNow() / kBudgetTickUs;
  Header header{.layout = kStateLayout,
                .not_before = programs.line_state().Find(0).value().lanes.injector.not_before};
  std::string bytes(sizeof header, '\0');
  header.budgets = PutEntries(bytes, programs.budgets(), kMaxPorts, [&](const Instance& instance) {
    return instance.budget.tick + kBudgetHeldTicks >= now_tick;
  });
  header.requests =
      PutEntries(bytes, programs.requests(), kMaxPendingRequests, [](const Request&) { return true; });
  std::memcpy(bytes.data(), &header, sizeof header);
  header.checksum = Checksum(bytes);
  std::memcpy(bytes.data(), &header, sizeof header);
  WriteFile(file_, bytes, kSecretFile);
}

}  // namespace ripplemap
