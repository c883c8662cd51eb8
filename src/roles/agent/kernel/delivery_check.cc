#include "roles/agent/kernel/delivery_check.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

// Adds up the numbers that stand `distance` words after each of the names.
uint64_t Sum(const std::vector<std::string>& words, std::initializer_list<const char*> names,
             size_t distance) {
  uint64_t sum = 0;
  for (const char* name : names) {
    const size_t place = std::ranges::find(words, name) - words.begin() + distance;
    uint64_t count = 0;
    if (place >= words.size() || !absl::SimpleAtoi(words[place], &count)) {
      throw Error("the kernel has no counter {}", name);
    }
    sum += count;
  }
  return sum;
}

std::vector<std::string> WordsOf(const std::filesystem::path& file) {
  return absl::StrSplit(ReadFile(file), absl::ByAnyChar(" \t\n"), absl::SkipEmpty());
}

uint64_t SumOfCounters(std::initializer_list<const char*> v4_names,
                       std::initializer_list<const char*> v6_names) {
  // A line of names and a line of numbers, which both begin with "Ip:".
  const std::vector<std::string> v4 = WordsOf("/proc/thread-self/net/snmp");
  const size_t columns = v4.empty() ? 0 : std::find(v4.begin() + 1, v4.end(), "Ip:") - v4.begin();
  const uint64_t taken = Sum(v4, v4_names, columns);
  const std::filesystem::path v6 = "/proc/thread-self/net/snmp6";
  if (!std::filesystem::exists(v6)) return taken;
  return taken + Sum(WordsOf(v6), v6_names, 1);
}

}  // namespace

uint64_t PacketsTakenByKernel() {
  return SumOfCounters({"InDelivers", "ForwDatagrams"}, {"Ip6InDelivers", "Ip6OutForwDatagrams"});
}

uint64_t PacketsReceivedByKernel() { return SumOfCounters({"InReceives"}, {"Ip6InReceives"}); }

uint64_t DeliveryCheck::Missed() {
  const auto seen_before = static_cast<int64_t>(seen_());
  const auto taken = static_cast<int64_t>(taken_());
  const int64_t most = static_cast<int64_t>(seen_()) - taken;
  const int64_t least = seen_before - taken - kInFlight;
  const int64_t missed = least_lead_ ? std::max<int64_t>(*least_lead_ - most, 0) : 0;
  // Dropped packets raise the lead for good, and must not pay for later misses. A miss earns no new slack,
  // or a trickle would be found in only some spans.
  least_lead_ = missed != 0 ? most : std::max(least_lead_.value_or(least), least);
  return missed;
}

}  // namespace ripplemap
