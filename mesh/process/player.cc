#include "mesh/process/player.h"

#include <csignal>
#include <thread>

#include "mesh/arrivals/arrivals.h"

namespace ripplemesh {
namespace {

// Longer than any batch period, so that each instance ticks at a phase of its own.
constexpr double kTickOriginRangeS = 3600;

Task<> RunOpenLoop(Loop& loop, StepRunner& runner, const ScriptSource& source, Arrivals arrivals) {
  for (double at_s = arrivals.Next(); at_s < source.until_s; at_s = arrivals.Next()) {
    co_await loop.SleepUntil(at_s);
    loop.Spawn(runner.Run(source.client.steps));
  }
}

Task<> RunUser(Loop& loop, StepRunner& runner, const ScriptSource& source) {
  co_await loop.SleepUntil(0);
  while (loop.Now() < source.until_s) {
    co_await runner.Run(source.client.steps);
    co_await asio::post(loop.executor(), kAwait);  // steps that did nothing must not starve the loop
  }
}

}  // namespace

// One thread and all that it owns.
struct Player::Lane {
  Lane(const Script& script, uint64_t seed, double tick_origin_s)
      : loop(seed), caller(loop, script.targets), runner(loop, caller, tick_origin_s) {}

  Loop loop;
  Caller caller;
  StepRunner runner;
  std::optional<Server> server;
};

Player::Player(Script script) : script_(std::move(script)) {
  std::mt19937_64 seeds(script_.seed);
  const double tick_origin_s = std::uniform_real_distribution<>(-kTickOriginRangeS, 0)(seeds);
  const auto* instance = std::get_if<ScriptInstance>(&script_.role);
  if (instance != nullptr) workers_.emplace(instance->workers);
  for (uint32_t thread = 0; thread < script_.threads; ++thread) {
    Lane& lane = *lanes_.emplace_back(std::make_unique<Lane>(script_, seeds(), tick_origin_s));
    if (instance != nullptr) {
      lane.server.emplace(lane.loop, lane.runner, *instance, *workers_);
    } else {
      StartSource(std::get<ScriptSource>(script_.role), lane, thread);
    }
  }
}

Player::~Player() = default;

void Player::StartSource(const ScriptSource& source, Lane& lane, uint32_t thread) {
  const Client& client = source.client;
  const auto hosts = static_cast<uint32_t>(client.hosts.size());
  const uint32_t share = thread * hosts + source.position;
  const uint32_t shares = script_.threads * hosts;
  for (uint32_t left = LoopsOf(client, share, shares); left > 0; --left) {
    if (client.arrivals == Client::Arrivals::kClosed) {
      lane.loop.Spawn(RunUser(lane.loop, lane.runner, source));
    } else {
      const Arrivals arrivals(client, share, shares, {source.signal, source.signal_seed},
                              lane.loop.random()());
      lane.loop.Spawn(RunOpenLoop(lane.loop, lane.runner, source, arrivals));
    }
  }
}

CallTally Player::Run(int64_t start_unix_us) {
  Loop& own = lanes_.front()->loop;
  asio::signal_set signals(own.executor(), SIGTERM);
  signals.async_wait([this](const asio::error_code&, int) { Stop(); });
  std::vector<std::jthread> threads;
  for (size_t i = 1; i < lanes_.size(); ++i)
    threads.emplace_back(&Loop::Run, &lanes_[i]->loop, start_unix_us);
  own.Run(start_unix_us);
  threads.clear();

  CallTally tally;
  for (const auto& lane : lanes_) {
    for (const auto& [service, counts] : lane->caller.tally()) tally[service] += counts;
  }
  return tally;
}

void Player::Stop() {
  for (const auto& lane : lanes_) lane->loop.Stop();
}

}  // namespace ripplemesh
