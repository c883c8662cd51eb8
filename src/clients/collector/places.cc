#include "clients/collector/places.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";

bool ShareMachine(const NodePlace& a, const NodePlace& b) {
  return a.machine == b.machine || (!a.kernel.empty() && a.kernel == b.kernel);
}

// The file that is mounted over the kernel's boot ID, or "".
std::string MountedBootId(const std::filesystem::path& proc) {
  std::string file;
  const std::vector<std::string> mounts = absl::StrSplit(ReadFile(proc / "self/mountinfo"), '\n');
  for (const std::string& mount : mounts) {
    const std::vector<std::string> fields = absl::StrSplit(mount, ' ');
    if (fields.size() > 4 && fields[4] == kBootId) file = fields[3];
  }
  return file;
}

// A container's manager draws a boot ID at each start, and hides or deletes its file.
bool IsDrawnByAManager(const std::filesystem::path& file) {
  return file.native().ends_with("//deleted") || file.filename().native().starts_with('.');
}

}  // namespace

std::string MachineOf(const pb::Peer& peer) {
  if (!peer.machine().empty()) return peer.machine();
  return Endpoint::Parse(peer.address()).value_or(Endpoint{peer.address()}).host;
}

NodePlace OwnPlace(const google::protobuf::RepeatedPtrField<pb::Peer>& peers, const std::string& name) {
  const auto self = std::ranges::find(peers, name, &pb::Peer::name);
  return {.machine = self == peers.end() ? name : MachineOf(*self), .kernel = ReadFile(kBootId)};
}

bool MayShareAHost(const google::protobuf::RepeatedPtrField<pb::Peer>& peers,
                   const std::filesystem::path& proc) {
  if (std::ranges::count(peers, "", &pb::Peer::machine) == 0) return false;
  if (const std::string file = MountedBootId(proc); !file.empty()) return IsDrawnByAManager(file);
  // Only x86 lists `flags`, and only there does a guest have to be told that it is one.
  const std::string cpus = ReadFile(proc / "cpuinfo");
  return !absl::StrContains(cpus, "flags\t") || absl::StrContains(cpus, " hypervisor");
}

std::vector<size_t> NumberMachines(std::span<const NodePlace> places) {
  std::vector<size_t> numbers(places.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  if (std::ranges::adjacent_find(places, std::not_equal_to(), &NodePlace::machine) == places.end())
    return numbers;
  for (size_t i = 0; i < places.size(); ++i) {
    for (size_t j = 0; j < i; ++j) {
      if (numbers[i] == numbers[j] || !ShareMachine(places[i], places[j])) continue;
      const size_t low = std::min(numbers[i], numbers[j]);
      const size_t high = std::max(numbers[i], numbers[j]);
      std::ranges::replace(numbers, high, low);
    }
  }
  return numbers;
}

std::vector<Micros> OnePerMachine(std::span<const Vote> votes) {
  std::map<size_t, Micros> lowest;
  for (const Vote& vote : votes) {
    Micros& value = lowest.try_emplace(vote.machine, vote.value).first->second;
    value = std::min(value, vote.value);
  }
  std::vector<Micros> values;
  values.reserve(lowest.size());
  for (const auto& [machine, value] : lowest) values.push_back(value);
  std::ranges::sort(values);
  return values;
}

}  // namespace ripplemap
