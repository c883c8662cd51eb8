#include "questions/monitor/change_words.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "engine/health/exchanges.h"
#include "questions/query/words.h"

namespace ripplemap::monitor {
namespace {

using query::Rough;

std::string PerSecond(double in_window) { return Rough(in_window / kWindowSeconds); }

std::string Duration(double seconds) {
  return seconds < 1 ? Rough(seconds * 1000) + " ms" : Rough(seconds) + " s";
}

std::string Unanswered(const pb::Exchanges& now, const pb::Exchanges& usual) {
  std::vector<std::string> parts;
  if (Waiting(now) > 0)
    parts.push_back(fmt::format("{:.0f} waiting, for up to {}", Waiting(now), Duration(now.oldest_s())));
  if (now.unanswered() > 0) {
    parts.push_back(fmt::format("{} a second end with no answer, usually {}", PerSecond(now.unanswered()),
                                PerSecond(usual.unanswered())));
  }
  if (parts.empty() || now.replies() < usual.replies() / 2) {
    parts.push_back(
        fmt::format("{} replies a second, usually {}", PerSecond(now.replies()), PerSecond(usual.replies())));
  }
  return absl::StrJoin(parts, "; ");
}

}  // namespace

std::string NameOf(pb::Change::Kind kind) {
  constexpr const char* kNames[] = {"", "stopped", "slow", "unanswered", "refused"};
  return pb::Change::Kind_IsValid(kind) ? kNames[kind] : "";
}

std::string BasisOfWait(const query::Call* step) {
  if (step == nullptr) return "unknown";
  if (step->measured() || step->implied) return "proved";
  return step->traced ? "traced" : step->no_delay ? "none" : "unknown";
}

std::string FiguresOf(const pb::Change& change) {
  const pb::Exchanges& now = change.now();
  const pb::Exchanges& usual = change.usual();
  switch (change.kind()) {
    case pb::Change::REFUSED:
      if (now.refusals() == 0) return "its last connections failed, and it has made no call since";
      return fmt::format("{} connections a second fail, usually {}", PerSecond(now.refusals()),
                         PerSecond(usual.refusals()));
    case pb::Change::UNANSWERED:
      return Unanswered(now, usual);
    case pb::Change::SLOW:
      return fmt::format("a reply takes {}, usually {}", Duration(MeanWaitInSeconds(now)),
                         Duration(MeanWaitInSeconds(usual)));
    default:
      return fmt::format("{} messages a second, usually {}", PerSecond(Messages(now)),
                         PerSecond(Messages(usual)));
  }
}

}  // namespace ripplemap::monitor
