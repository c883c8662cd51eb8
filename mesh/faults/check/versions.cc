#include <algorithm>
#include <array>
#include <set>

#include "mesh/faults/check/facts.h"
#include "mesh/faults/check/verdict.h"
#include "mesh/score/claims.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;

constexpr uint32_t kSkippedByARestore = 1000;  // at least

// No read of the newest version may give less than one that had ended before it began, whoever made it.
void CheckReads(const History& events, Finding& finding) {
  HighestRead highest;
  std::map<uint32_t, uint64_t> digests;
  for (const Event& event : EventsOf(events, Event::kRead)) {
    const history::Read& read = event.read();
    ++finding.counts[read.by_https() ? "reads by HTTPS" : "reads"];
    const uint64_t known = highest.Before(read.began());
    if (read.asked() == 0 && read.version() < known) {
      finding.Breach(event.at(), "{} gave version {} after {} had been read", read.controller(),
                     read.version(), known);
    }
    if (read.asked() != 0 && read.version() != read.asked()) {
      finding.Breach(event.at(), "{} has lost version {}", read.controller(), read.asked());
    }
    if (!read.by_https() && !read.listed() &&
        digests.try_emplace(read.version(), read.digest()).first->second != read.digest()) {
      finding.Breach(event.at(), "{} gave another content for version {}", read.controller(), read.version());
    }
    highest.Add(event.at(), read.version());
  }
}

// CheckEvidence sees to it that a removal's test is stored and sound.
void CheckSuccessor(const pb::Map& before, const Event& after, Finding& finding) {
  std::set<std::array<std::string_view, 3>> kept;
  ForEachClaim(after.map(), [&](Kind kind, const pb::Edge& edge) {
    kept.insert({edge.from(), edge.to(), kKindNames[kind]});
  });
  ForEachClaim(before, [&](Kind kind, const pb::Edge& edge) {
    const auto is_same = [&](const auto& other) {
      return other.from() == edge.from() && other.to() == edge.to() && other.kind() == edge.kind();
    };
    const auto removes_it = [&](const pb::Removal& removal) {
      return is_same(removal) && removal.at().seconds() >= edge.last_confirmed().seconds();
    };
    if (kept.contains({edge.from(), edge.to(), kKindNames[kind]})) return;
    if (std::ranges::any_of(after.map().removed(), removes_it)) return;
    finding.Breach(after.at(), "{} {} {} is gone from version {} without a newer test", edge.from(),
                   kKindNames[kind], edge.to(), after.map().version());
  });
}

}  // namespace

void CheckVersions(const History& events, Finding& finding) {
  CheckReads(events, finding);
  std::map<uint32_t, const Event*> versions;
  for (const Event& event : EventsOf(events, Event::kMap)) versions.emplace(event.map().version(), &event);
  finding.counts["versions"] = versions.size();
  size_t jumps_allowed = 0;
  for (const Event& event : EventsOf(events, Event::kCommand)) {
    const bool replaces = event.command() == "restore --replace";
    jumps_allowed += replaces ? 1 : 0;
    ++finding.counts[replaces ? "restores after losing all" : event.command() + "s"];
  }
  const pb::Map* before = &pb::Map::default_instance();
  for (const auto& [version, event] : versions) {
    CheckSuccessor(*before, *event, finding);
    if (before->version() > 0 && version >= before->version() + kSkippedByARestore) {
      if (jumps_allowed == 0) {
        finding.Breach(event->at(), "version {} follows {}: a restore has replaced a map that was not lost",
                       version, before->version());
      } else {
        --jumps_allowed;
      }
    }
    before = &event->map();
  }
}

}  // namespace ripplemesh
