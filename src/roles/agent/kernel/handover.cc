#include "roles/agent/kernel/handover.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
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

// The mark of a namespace that has had an agent: another name for its loopback interface.
constexpr const char* kMarkName = "rmap-was-here";

struct Header {
  uint64_t checksum;  // of all that follows it
  uint64_t layout;
  uint64_t not_before;
  uint32_t instances;
  uint32_t syns;  // entries that only the seventh layout has. Credits fill the rest of the file
};

template <typename Value>
void Put(std::string& bytes, const Value& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename Value>
Value Take(std::string_view& bytes) {
  if (bytes.size() < sizeof(Value)) throw Error("it is too short");
  Value value{};
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes.remove_prefix(sizeof value);
  return value;
}

template <typename Key, typename Value>
uint32_t PutEntries(std::string& bytes, const BpfMap<Key, Value>& map, size_t limit) {
  uint32_t count = 0;
  for (const Key& key : map.Keys(limit)) {
    const std::optional<Value> value = map.Find(key);
    if (!value) continue;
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

// That of 0.4.0 and 0.5.0.
constexpr uint64_t kSeventhLayout = 7;

void TakeSeventhLayout(std::string_view& bytes, const Header& header, Programs& programs) {
  struct Former {
    uint64_t lock;
    Listener name;
    uint64_t draws, requests, trials, holds;
    Budget of_requests, of_messages, of_bytes;
    std::array<Budget, kPushClass + 1> of_sizes;
    std::array<char, 64> unread;
  };
  for (uint32_t i = 0; i < header.instances; ++i) {
    const auto id = Take<uint32_t>(bytes);
    const auto former = Take<Former>(bytes);
    Instance instance{.state = {.name = former.name,
                                .draws = former.draws,
                                .requests = former.requests,
                                .trials = former.trials,
                                .holds = former.holds,
                                .account = {.requests = former.of_requests,
                                            .messages = former.of_messages,
                                            .bytes = former.of_bytes}}};
    std::ranges::copy(former.of_sizes, instance.state.account.sizes);
    programs.instances().Set(id, instance);
  }
  for (uint32_t i = 0; i < header.syns; ++i) Take<std::array<char, sizeof(Tuple) + sizeof(uint32_t)>>(bytes);
}

uint64_t Checksum(std::string_view file) {
  file.remove_prefix(sizeof(Header::checksum));
  return XXH3_64bits(file.data(), file.size());
}

}  // namespace

Handover::Handover(const fs::path& folder, Netlink& route)
    : file_(folder / fmt::format("budget-{}", NamespaceCookie())), route_(route) {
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

bool Handover::Restore(Programs& programs) const try {
  // The folder forgets at a reboot, and the monotonic clock starts again.
  if (!fs::exists(file_)) return MonotonicNow() >= kBudgetMemoryUs && if_nametoindex(kMarkName) == 0;
  const std::string content = ReadFile(file_);
  std::string_view bytes = content;
  if (bytes.size() < sizeof(Header)) return false;
  const auto header = Take<Header>(bytes);
  if (header.checksum != Checksum(content)) return false;
  if (header.layout == kSeventhLayout) {
    TakeSeventhLayout(bytes, header, programs);
  } else if (header.layout == kStateLayout) {
    TakeEntries(bytes, programs.instances(), header.instances);
  } else {
    return false;
  }
  while (!bytes.empty()) TakeEntries(bytes, programs.credits(), 1);
  programs.line_state().Set(0, {.layout = kStateLayout, .injector = {.not_before = header.not_before}});
  return true;
} catch (const std::runtime_error&) {
  return false;  // the file would be there again at the next start
}

void Handover::MarkRunning() const {
  WriteFile(file_, "", kSecretFile);
  if (if_nametoindex(kMarkName) != 0) return;
  NetlinkMessage mark(RTM_NEWLINKPROP, NLM_F_CREATE | NLM_F_EXCL, ifinfomsg{.ifi_index = kLoopbackIndex});
  mark.Nest(IFLA_PROP_LIST | NLA_F_NESTED, [&] { mark.PutString(IFLA_ALT_IFNAME, kMarkName); });
  route_.Execute(mark, "marking the network namespace");
}

void Handover::Save(const Programs& programs) const {
  Header header{.layout = kStateLayout,
                .not_before = programs.line_state().Find(0).value().injector.not_before};
  std::string bytes(sizeof header, '\0');
  header.instances = PutEntries(bytes, programs.instances(), kMaxInstances);
  PutEntries(bytes, programs.credits(), kMaxCredits);
  std::memcpy(bytes.data(), &header, sizeof header);
  header.checksum = Checksum(bytes);
  std::memcpy(bytes.data(), &header, sizeof header);
  WriteFile(file_, bytes, kSecretFile);
}

}  // namespace ripplemap
