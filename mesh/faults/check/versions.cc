#include <algorithm>
#include <array>
#include <set>

#include "mesh/faults/check/verdict.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;

// No read of the newest version may give less than one that had ended before it began, whoever made it.
void CheckReads(const History& events, Finding& finding) {
  std::map<Micros, uint32_t> highest_since = {{0, 0}};
  std::map<uint32_t, uint64_t> digests;
  for (const Event& event : EventsOf(events, Event::kRead)) {
    const history::Read& read = event.read();
    ++finding.counts["reads"];
    const uint32_t known = std::prev(highest_since.lower_bound(read.began()))->second;
    if (read.asked() == 0 && read.version() < known) {
      finding.Breach(event.at(), "{} gave version {} after {} had been read", read.controller(),
                     read.version(), known);
    }
    if (read.asked() != 0 && read.version() != read.asked()) {
      finding.Breach(event.at(), "{} has lost version {}", read.controller(), read.asked());
    }
    if (digests.try_emplace(read.version(), read.digest()).first->second != read.digest()) {
      finding.Breach(event.at(), "{} gave another content for version {}", read.controller(), read.version());
    }
    if (read.version() > highest_since.rbegin()->second) highest_since[event.at()] = read.version();
  }
}

// CheckEvidence sees to it that a removal's test is stored and sound.
void CheckSuccessor(const pb::Map& before, const Event& after, Finding& finding) {
  std::set<std::array<std::string_view, 3>> kept;
  for (const pb::Edge& edge : after.map().edges()) kept.insert({edge.from(), edge.to(), edge.kind()});
  for (const pb::Edge& edge : before.edges()) {
    const auto is_same = [&](const auto& other) {
      return other.from() == edge.from() && other.to() == edge.to() && other.kind() == edge.kind();
    };
    const auto removes_it = [&](const pb::Removal& removal) {
      return is_same(removal) && removal.at().seconds() >= edge.last_confirmed().seconds();
    };
    if (kept.contains({edge.from(), edge.to(), edge.kind()})) continue;
    if (std::ranges::any_of(after.map().removed(), removes_it)) continue;
    finding.Breach(after.at(), "{} {} {} is gone from version {} without a newer test", edge.from(),
                   edge.kind(), edge.to(), after.map().version());
  }
}

}  // namespace

void CheckVersions(const History& events, Finding& finding) {
  CheckReads(events, finding);
  std::map<uint32_t, const Event*> versions;
  for (const Event& event : EventsOf(events, Event::kMap)) versions.emplace(event.map().version(), &event);
  finding.counts["versions"] = versions.size();
  for (const Event& event : EventsOf(events, Event::kCommand)) ++finding.counts[event.command() + "s"];
  const pb::Map* before = &pb::Map::default_instance();
  for (const auto& [version, event] : versions) {
    CheckSuccessor(*before, *event, finding);
    before = &event->map();
  }
}

}  // namespace ripplemesh
