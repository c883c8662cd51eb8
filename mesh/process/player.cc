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

// One thread and all that it owns. Its instances and clients share its connections.
struct Player::Lane {
  Lane(const Script& script, uint64_t seed)
      : loop(seed, !script.log_file.empty()), caller(loop, script.targets) {}

  Loop loop;
  Caller caller;
  std::deque<StepRunner> runners;
  std::deque<Server> servers;
};

Player::Player(Script script) : script_(std::move(script)) {
  std::mt19937_64 seeds(script_.seed);
  const auto draw_tick_origin_s = [&] {
    return std::uniform_real_distribution<>(-kTickOriginRangeS, 0)(seeds);
  };
  for (uint32_t thread = 0; thread < script_.threads; ++thread) {
    lanes_.push_back(std::make_unique<Lane>(script_, seeds()));
  }
  for (const ScriptInstance& instance : script_.instances) {
    WorkerPool& workers = workers_.emplace_back(instance.workers);
    const double tick_origin_s = draw_tick_origin_s();
    for (const auto& lane : lanes_) {
      StepRunner& runner = lane->runners.emplace_back(lane->loop, lane->caller, tick_origin_s);
      lane->servers.emplace_back(lane->loop, runner, instance, workers);
    }
  }
  for (const ScriptSource& source : script_.sources) {
    const double tick_origin_s = draw_tick_origin_s();
    for (uint32_t thread = 0; thread < script_.threads; ++thread) {
      Lane& lane = *lanes_[thread];
      lane.runners.emplace_back(lane.loop, lane.caller, tick_origin_s);
      StartSource(source, lane, thread);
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
      lane.loop.Spawn(RunUser(lane.loop, lane.runners.back(), source));
    } else {
      const Arrivals arrivals(client, share, shares, {source.signal, source.signal_seed},
                              lane.loop.random()());
      lane.loop.Spawn(RunOpenLoop(lane.loop, lane.runners.back(), source, arrivals));
    }
  }
}

ProcessCounts Player::Run(int64_t start_unix_us) {
  Loop& own = lanes_.front()->loop;
  asio::signal_set signals(own.executor(), SIGTERM);
  signals.async_wait([this](const asio::error_code&, int) { Stop(); });
  std::vector<std::jthread> threads;
  for (size_t i = 1; i < lanes_.size(); ++i)
    threads.emplace_back(&Loop::Run, &lanes_[i]->loop, start_unix_us);
  own.Run(start_unix_us);
  threads.clear();

  ProcessCounts total;
  std::vector<LogEntry> log;
  for (const auto& lane : lanes_) {
    log.insert(log.end(), lane->loop.log().begin(), lane->loop.log().end());
    for (const auto& [service, counts] : lane->caller.tally()) total.calls[service] += counts;
    for (const Server& server : lane->servers) total.requests += server.requests();
  }
  if (!script_.log_file.empty()) WriteRequestLog(log, script_.log_file);
  return total;
}

void Player::Stop() {
  for (const auto& lane : lanes_) lane->loop.Stop();
}

}  // namespace ripplemesh
