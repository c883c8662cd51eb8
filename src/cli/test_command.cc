// `ripplemap test`: gives one pair first call on the budgets, and follows its test to a verdict.
#include <google/protobuf/util/time_util.h>

#include <cstdio>

#include "cli/cluster_option.h"
#include "cli/question.h"
#include "engine/catalog/asked_tests.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/printable.h"
#include "questions/client/control_client.h"
#include "questions/query/pair_state.h"
#include "questions/query/pair_words.h"

namespace ripplemap {
namespace {

constexpr Micros kPoll = 2 * kSecond;
// Asking makes the agents follow the pair's threads afresh, so an obstacle counts only once it has outlasted
// that.
constexpr Micros kSecondLook = 45 * kSecond;
// States come from the newest map, which may be this much older than a `resume` or a new budget.
constexpr Micros kOldestMap = 15 * kSecond;
constexpr int kUnsettled = 3;

struct TestOptions : QuestionOptions {
  std::string from;
  std::string to;
  bool no_wait = false;

  pb::PairState State() const { return Ask<pb::Why>("why", {{"from", from}, {"to", to}}).state(); }
};

bool IsVerdict(const pb::PairState& state) {
  return state.state() == query::kProved || state.state() == query::kNoWait;
}

// A verdict from before the operator asked is no result of this test.
pb::PairState Since(Micros asked, const pb::PairState& state) {
  const bool is_earlier = google::protobuf::util::TimeUtil::TimestampToMicroseconds(state.as_of()) < asked;
  return IsVerdict(state) && is_earlier ? query::AwaitingRetest(state) : state;
}

// No amount of testing changes these.
bool IsFinal(const pb::PairState& state, Micros passed) {
  if (state.state() != query::kBlocked) return state.state() != query::kTesting;
  const Obstacle obstacle = ObstacleNamed(state.obstacle());
  return obstacle == Obstacle::kPaused || obstacle == Obstacle::kExempt ? passed > kOldestMap
                                                                        : NeedsOperator(obstacle);
}

// More requests end most of these, and the operator may be sending them. Enough of them also turn
// `answered-first` into `no-wait`, and a host's second rest lasts two minutes.
bool MayPass(const pb::PairState& state) {
  const Obstacle obstacle = ObstacleNamed(state.obstacle());
  return obstacle == Obstacle::kRare || obstacle == Obstacle::kOtherRequests ||
         obstacle == Obstacle::kQuietCallee || obstacle == Obstacle::kAnsweredFirst ||
         obstacle == Obstacle::kHoldsStopped;
}

// Returns when it asked, by the controller's clock.
Micros AskFirst(const TestOptions& options) {
  pb::SettingsChange change;
  change.mutable_test()->set_from(options.from);
  change.mutable_test()->set_to(options.to);
  const pb::Settings settings = ConnectToCluster(options.source.config)->ChangeSettings(change);
  const auto is_ours = [&](const pb::AskedTest& test) {
    return test.from() == options.from && test.to() == options.to;
  };
  const auto ours = std::ranges::find_if(settings.policy().asked(), is_ours);
  if (ours == settings.policy().asked().end())
    throw Error("the controller ignored the request: upgrade the controllers first");
  if (!settings.policy().paused()) return ours->until_us() - kLifeOfAskedTest;
  fmt::print(stderr, "Experiments are paused, so the test can't begin. Run `ripplemap resume`.\n");
  throw CLI::RuntimeError(kUnsettled);
}

pb::PairState Follow(const TestOptions& options, Micros asked, pb::PairState state) {
  const Micros began = SystemClock().Steady();
  Micros unblocked = 0;  // when it last was
  std::string shown;
  for (Micros passed = 0; !IsFinal(state, passed) && passed < kLifeOfAskedTest;
       passed = SystemClock().Steady() - began) {
    if (state.state() != query::kBlocked) unblocked = passed;
    if (passed - unblocked > (MayPass(state) ? 3 : 1) * kSecondLook) break;
    if (std::exchange(shown, state.summary()) != state.summary())
      fmt::print(stderr, "{:4} s  {}\n", passed / kSecond, Printable(shown));
    SleepFor(kPoll);
    try {
      state = Since(asked, options.State());
    } catch (const Unavailable& error) {
      shown.clear();
      fmt::print(stderr, "No controller answers, so it asks again: {}\n", error.what());
    }
  }
  return state;
}

void Test(const TestOptions& options) {
  pb::PairState state = options.State();
  if (state.state().empty())
    throw Error("the controller knows no pair's state: upgrade the controllers first");
  if (IsVerdict(state) || !IsFinal(state, 0)) {
    const Micros asked = AskFirst(options);
    state = Since(asked, state);
    if (!options.no_wait) state = Follow(options, asked, state);
  }
  options.Print(state);
  if (!options.no_wait && (state.state() == query::kTesting || state.state() == query::kBlocked))
    throw CLI::RuntimeError(kUnsettled);
}

}  // namespace

void AddTestCommand(CLI::App& app) {
  auto options = std::make_shared<TestOptions>();
  CLI::App* command =
      app.add_subcommand("test", "Test now whether one service waits for another, within the usual budgets");
  command->footer(
      "The pair comes first for 10 minutes, and an earlier result doesn't count. The exit code is 3 if it is "
      "blocked, or still being tested.");
  command->add_option("from", options->from, "The service that may wait")->required();
  command->add_option("to", options->to, "The one that it may wait for")->required();
  command->add_flag("--no-wait", options->no_wait, "Only begin the test; `why` shows how far it has come");
  AddClusterOption(*command, options->source.config);
  options->AddFormats(*command, {"table", "json"});
  command->callback([options] { Test(*options); });
}

}  // namespace ripplemap
