#include "questions/query/pair_words.h"

#include <fmt/format.h>

#include <cmath>

#include "questions/query/moment.h"
#include "questions/query/pair_state.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

// {0} is the caller, and {1} the callee.
struct Words {
  std::string_view reason;
  std::string_view remedy;
};

constexpr std::string_view kTryElsewhere =
    "Holds of 3 ms can't settle it. Assume that it waits, or try a longer delay in a test environment.";

// For what keeps holds from testing one call.
Words WordsForCall(Obstacle obstacle) {
  switch (obstacle) {
    case Obstacle::kUnlinked:
      return {"the kernel links the calls from {0} to {1} to no request that {0} answers",
              "If they are background work, no answer waits for them. If not, slow {1} down in a test "
              "environment."};
    case Obstacle::kAnsweredFirst:
      return {"{0} mostly begins its answer before the reply of {1} comes",
              "The rest of the answer may still wait. Slow {1} down in a test environment to be sure."};
    case Obstacle::kParallelCall:
      return {"{0} makes a slower call beside the one to {1}, which hides a short delay", kTryElsewhere};
    case Obstacle::kLaterCalls:
      return {
          "{0} makes more calls after the reply of {1}, and the kernel can't tell that they waited for it",
          kTryElsewhere};
    case Obstacle::kLongWork:
      return {"{0} answers well after the reply of {1}, and the kernel can't tell that it waited for it",
              kTryElsewhere};
    case Obstacle::kWentOn:
      return {"requests to {0} went on while replies of {1} were held",
              "They don't seem to wait, though a longer delay might reach them."};
    case Obstacle::kPush:
      return {"what {0} sends after the reply of {1} is not shown to answer a request",
              "If it is a push, no answer waits. If not, slow {1} down in a test environment."};
    case Obstacle::kTimer:
      return {
          "{0} answers well after the reply of {1}, and a timer further down may cut a delay short before "
          "then",
          kTryElsewhere};
    case Obstacle::kShortHolds:
      return {"the calls from {0} to {1} overlap on one connection, where holds are too short to tell",
              "Have {0} use a connection for each call at a time, or slow {1} down in a test environment."};
    default:
      return {};
  }
}

Words WordsFor(Obstacle obstacle) {
  switch (obstacle) {
    case Obstacle::kFewHolds:
      return {"the budget allows few holds on the replies of {1} to {0}",
              "A few busy connections earn little. If each message is a whole request, set the "
              "`longest_request` of {1} under 100 ms. A host with late timers also makes fewer."};
    case Obstacle::kRare:
      return {"few requests that holds can test take this path",
              "Send about 500 such requests while `ripplemap test` runs."};
    case Obstacle::kNoHolds:
      return {
          "no reply of {1} to {0} has been held for minutes",
          "Look for its hosts in `ripplemap status`: one with late timers rests. If none does, a few busy "
          "connections earn it too little, and a `longest_request` under 100 ms earns more."};
    case Obstacle::kPaused:
      return {"experiments are paused", "Run `ripplemap resume`."};
    case Obstacle::kOtherRequests:
      return {
          "each call on the path is waited for, but no request has been seen to make them all",
          "Probably it doesn't wait. If some rare request should, send those while `ripplemap test` runs."};
    case Obstacle::kUnfollowed:
      return {
          "no agent has followed the threads of {0}",
          "Look for its hosts in `ripplemap status`. They need this release's agent, and a kernel with BTF."};
    case Obstacle::kConsumer:
      return {"{0} takes its work from {1}, so it has no answer that a held reply could delay",
              "Assume that its work stops when {1} does."};
    case Obstacle::kAnotherWay:
      return {
          "{0} answers before the replies of {1} come, but its requests may wait in another way, as for a "
          "callback, a lock or a call in doubt",
          "Assume that it waits, or slow {1} down in a test environment. List any relay between the two in "
          "the catalog."};
    case Obstacle::kUnixLeaf:
      return {
          "{0} calls {1} over a Unix socket, where nothing can be held, and {1} makes no call that can be",
          "Have it call a TCP port of {1}, even on loopback, and list that port."};
    case Obstacle::kQuietCallee:
      return {"no instance of {1} gets enough requests for its budget to allow one hold a minute",
              "At the full budget that takes 50 a minute. Raise a lowered budget, or send it more requests "
              "while `ripplemap test` runs."};
    case Obstacle::kExemptNeighbour:
      return {"{0} shares a host with an exempt service, so no reply to that host is held",
              "Run it on another host too, or give that service a budget."};
    case Obstacle::kOwnClients:
      return {
          "{1} may call itself through its own hosts, so it holds no reply to them, and {0} runs only there",
          "Run {0} on another host too, or add the unlisted servers on those hosts to the catalog."};
    case Obstacle::kUnseen:
      return {"the call from {0} to {1} is declared, but no agent has seen it",
              "Run an agent on the hosts of {0}."};
    default:
      return WordsForCall(obstacle);
  }
}

std::string Progress(const pb::PairState& state) {
  if (!state.has_seconds_left())
    return "Being tested: the kernels are looking for requests that take this path.";
  const std::string slowness =
      state.reason().empty() ? "" : fmt::format(" It is slow because {}.", state.reason());
  if (state.holds() == 0) {
    return fmt::format("Being tested: no hold has counted yet at {} -> {}.{}", state.caller(), state.callee(),
                       slowness);
  }
  const bool names_step = state.path_size() > 2 && state.reason().empty();
  return fmt::format("Being tested: {}{}, evidence {:.0f} of {:.0f}, about {} to go.{}",
                     Count(state.holds(), "hold"),
                     names_step ? fmt::format(" at {} -> {}", state.caller(), state.callee()) : "",
                     state.statistic() + 0.0, state.threshold(), RoughTime(state.seconds_left()), slowness);
}

// Of a pair that has an edge.
std::string EarlierProof(const pb::PairState& state) {
  if (state.as_of().seconds() == 0) return state.stale() ? " Its proof is stale." : "";
  return fmt::format(" It was last proved at {}{}.", TimeText(state.as_of()),
                     state.stale() ? ", and that proof is stale" : "");
}

std::string Summary(const pb::PairState& state) {
  if (state.state() == kProved) {
    return fmt::format("Proved: the answers of {} wait for {}.{}", state.from(), state.to(),
                       EarlierProof(state));
  }
  if (state.state() == kNoWait) {
    return fmt::format(
        "No wait: {} answers before the replies of {} come.{}", state.caller(), state.callee(),
        state.has_most_waiting()
            ? fmt::format(" The samples leave room for a wait in at most {:g}% of its requests.",
                          100 * state.most_waiting())
            : "");
  }
  if (state.state() == kTesting) return Progress(state) + EarlierProof(state);
  if (state.state() == kBlocked) return fmt::format("Blocked: {}.{}", state.reason(), EarlierProof(state));
  if (state.from() == state.to()) return "Nothing to test: a service's wait for itself is not tested.";
  return fmt::format("Nothing to test: no known calls lead from {} to {}.", state.from(), state.to());
}

}  // namespace

std::string RoughTime(double seconds) {
  if (seconds < 90) return Count(std::max(std::lround(seconds / 10), 1L) * 10, "second");
  return seconds < 90 * 60 ? Count(std::lround(seconds / 60), "minute")
                           : Count(std::lround(seconds / 3600), "hour");
}

void AddWords(const pb::Untested* entry, pb::PairState& state) {
  if (entry != nullptr) {
    state.set_reason(fmt::format("{} is untested, as {}", entry->service(), entry->reason()));
    state.set_remedy(entry->remedy());
  } else {
    const Words words = WordsFor(ObstacleNamed(state.obstacle()));
    state.set_reason(fmt::format(fmt::runtime(words.reason), state.caller(), state.callee()));
    state.set_remedy(fmt::format(fmt::runtime(words.remedy), state.caller(), state.callee()));
  }
  // Only more holds help a test that goes on.
  const Obstacle obstacle = ObstacleNamed(state.obstacle());
  if (state.state() == kTesting && obstacle != Obstacle::kRare && obstacle != Obstacle::kFewHolds)
    state.clear_remedy();
  if (state.state() == kTesting && obstacle == Obstacle::kFewHolds && !state.asked())
    state.mutable_remedy()->insert(
        0, fmt::format("`ripplemap test {} {}` puts it first. ", state.from(), state.to()));
  AddSummary(state);
}

void AddSummary(pb::PairState& state) { state.set_summary(Summary(state)); }

pb::PairState AwaitingRetest(const pb::PairState& earlier) {
  pb::PairState state = earlier;
  state.set_state(std::string(kTesting));
  state.set_asked(true);
  state.clear_most_waiting();
  if (earlier.state() == kNoWait) state.clear_as_of();
  state.set_summary(
      fmt::format("Being tested: too few new requests have been sampled so far. The earlier result was `{}`.",
                  earlier.state()));
  return state;
}

}  // namespace ripplemap::query
