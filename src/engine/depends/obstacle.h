// What can keep holds from proving that one service waits for another. The map has these by name, and
// questions/query/pair_words.cc has the reason and the remedy for each.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace ripplemap {

// Reports count calls by these numbers, so add new ones only at the end of a part.
enum class Obstacle : uint8_t {
  kNone,
  // Of one call.
  kUnlinked,       // links lead from it to no answered request
  kAnsweredFirst,  // the answer left before its reply came
  kParallelCall,   // a slower one was out beside it
  kLaterCalls,     // they follow its reply, and no witness shows that they waited for it
  kLongWork,       // the same with work
  kWentOn,         // requests like its own have gone on during holds
  kPush,           // the message that it leads to is not shown to be an answer
  kShortHolds,     // it overlaps others on its connection, so its hold was too short to tell
  // Of a test.
  kRare = 16,
  kNoHolds,
  kFewHolds,  // it only slows a test
  kTimer,     // one below an upper step is due before that step would answer
  kPaused,
  kOtherRequests,  // each step is taken, but by no request that takes them all
  kUnfollowed,
  kConsumer,
  kAnotherWay,    // the replies are ignored, but a callback, a lock or a path in doubt may carry a wait
  kHoldsStopped,  // the hosts that would make the holds make none
  // Of a step, as the map shows it.
  kUnixLeaf,
  kQuietCallee,
  kExemptNeighbour,
  kUnseen,
  // Of a service. Its entry among the map's untested ones has the words.
  kExempt,
  kOnlyWatched,
  kIdentity,
  kNoRecords,
  kOwnClients,
};

// Whether only an operator can end it, so that neither time nor traffic will.
constexpr bool NeedsOperator(Obstacle obstacle) {
  return obstacle == Obstacle::kPaused ||
         (obstacle >= Obstacle::kUnixLeaf && obstacle != Obstacle::kQuietCallee);
}

inline constexpr size_t kObstaclesOfCall = static_cast<size_t>(Obstacle::kShortHolds) + 1;

struct NamedObstacle {
  Obstacle obstacle;
  std::string_view name;
};
inline constexpr std::array kObstacleNames = std::to_array<NamedObstacle>({
    {Obstacle::kNone, ""},
    {Obstacle::kUnlinked, "unlinked"},
    {Obstacle::kAnsweredFirst, "answered-first"},
    {Obstacle::kParallelCall, "parallel-call"},
    {Obstacle::kLaterCalls, "later-calls"},
    {Obstacle::kLongWork, "long-work"},
    {Obstacle::kWentOn, "went-on"},
    {Obstacle::kPush, "push"},
    {Obstacle::kTimer, "timer"},
    {Obstacle::kShortHolds, "short-holds"},
    {Obstacle::kFewHolds, "few-holds"},
    {Obstacle::kRare, "rare"},
    {Obstacle::kNoHolds, "no-holds"},
    {Obstacle::kPaused, "paused"},
    {Obstacle::kOtherRequests, "other-requests"},
    {Obstacle::kUnfollowed, "unfollowed"},
    {Obstacle::kConsumer, "consumer"},
    {Obstacle::kAnotherWay, "another-way"},
    {Obstacle::kHoldsStopped, "holds-stopped"},
    {Obstacle::kUnixLeaf, "unix-socket"},
    {Obstacle::kQuietCallee, "quiet-callee"},
    {Obstacle::kExemptNeighbour, "exempt-neighbour"},
    {Obstacle::kUnseen, "unseen"},
    {Obstacle::kExempt, "exempt"},
    {Obstacle::kOnlyWatched, "only-watched"},
    {Obstacle::kIdentity, "identity"},
    {Obstacle::kNoRecords, "no-records"},
    {Obstacle::kOwnClients, "own-clients"},
});

constexpr std::string_view NameOf(Obstacle obstacle) {
  return std::ranges::find(kObstacleNames, obstacle, &NamedObstacle::obstacle)->name;
}

// Returns kNone for a name that this release doesn't know.
constexpr Obstacle ObstacleNamed(std::string_view name) {
  const auto* found = std::ranges::find(kObstacleNames, name, &NamedObstacle::name);
  return found == kObstacleNames.end() ? Obstacle::kNone : found->obstacle;
}

}  // namespace ripplemap
