#include "formats/netflow/ingest/drops.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace ripplemap::netflow {
namespace {

struct Family {
  const char* metric;
  const char* help;
  const char* unit;  // null if they are no problem
};
constexpr Family kRecords = {"export_dropped_records_total", "Exported records that were lost.", "record"};
constexpr Family kMessages = {"export_dropped_messages_total",
                              "Exporters' messages that were lost, with an unknown number of records.",
                              "message"};
constexpr Family kGaps = {"export_dropped_gaps_total",
                          "Times that exports may have been lost, with nothing to tell how many.",
                          "uncounted gap"};
constexpr Family kIgnored = {"export_ignored_records_total",
                             "Exported records that tell of no call of a watched host.", nullptr};

// In the order of Drop.
constexpr std::array<std::pair<const Family*, const char*>, kDropCauses> kCauses = {{
    {&kRecords, "loss"},
    {&kRecords, "start in the future"},
    {&kRecords, "over a day old"},
    {&kRecords, "client unknown"},
    {&kRecords, "no room"},
    {&kRecords, "damaged log"},
    {&kRecords, "crash"},
    {&kRecords, "collector down"},
    {&kRecords, "lost disk"},
    {&kMessages, "loss"},
    {&kMessages, "socket full"},
    {&kMessages, "sender not listed"},
    {&kMessages, "malformed"},
    {&kMessages, "sFlow"},
    {&kMessages, "no template"},
    {&kMessages, "collector down"},
    {&kMessages, "connection closed"},
    {&kGaps, "crash"},
    {&kGaps, "collector down"},
    {&kIgnored, "not TCP or UDP"},
    {&kIgnored, "no watched host"},
    {&kIgnored, "no connection"},
    {&kIgnored, "collectors' traffic"},
}};

}  // namespace

void Drops::Add(Drop cause, uint64_t count, const std::string& exporter) {
  if (count == 0) return;
  const auto [family, name] = kCauses[static_cast<size_t>(cause)];
  metrics_.Counter(family->metric, family->help, {{"cause", name}, {"exporter", exporter}})
      .Increment(static_cast<double>(count));
  const absl::MutexLock lock(&mutex_);
  tallies_[static_cast<size_t>(cause)].total += count;
}

std::string Drops::NameOf(Drop cause) {
  const auto [family, name] = kCauses[static_cast<size_t>(cause)];
  return fmt::format("{} ({})", family->unit == nullptr ? "ignored" : family->unit, name);
}

Drops::Counts Drops::All() {
  Counts counts{};
  const absl::MutexLock lock(&mutex_);
  std::ranges::transform(tallies_, counts.begin(), &Tally::total);
  return counts;
}

std::map<std::string, uint64_t> Drops::Totals() {
  std::map<std::string, uint64_t> totals;
  const absl::MutexLock lock(&mutex_);
  for (size_t i = 0; i < kDropCauses; ++i) {
    if (kCauses[i].first->unit != nullptr) totals[NameOf(static_cast<Drop>(i))] = tallies_[i].total;
  }
  return totals;
}

void Drops::Publish(Micros now) {
  std::vector<std::string> counts;
  const absl::MutexLock lock(&mutex_);
  for (size_t i = 0; i < kDropCauses; ++i) {
    Tally& tally = tallies_[i];
    const auto [family, name] = kCauses[i];
    if (std::exchange(tally.published, tally.total) != tally.total) tally.grew_at = now;
    if (family->unit == nullptr || tally.total == 0 || std::abs(now - tally.grew_at) > kShownFor) continue;
    counts.push_back(
        fmt::format("{} {}{} ({})", tally.total, family->unit, tally.total == 1 ? "" : "s", name));
  }
  metrics_.SetOutsideProblem("dropped exports", fmt::format("{}", fmt::join(counts, ", ")));
}

}  // namespace ripplemap::netflow
