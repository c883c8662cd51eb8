#include "mesh/process/caller.h"

namespace ripplemesh {
namespace {

// Keeps a closed client from spinning while a callee is down.
constexpr double kPauseAfterFailureS = 0.01;

}  // namespace

Caller::Caller(Loop& loop, const std::map<uint32_t, ScriptTarget>& targets) : loop_(loop) {
  for (const auto& [service, target] : targets) {
    for (const std::string& address : target.addresses) {
      Pool& pool = pools_[service].emplace_back();
      pool.peer = {.address = {asio::ip::make_address(address), target.port},
                   .handshake_turns = target.handshake_turns};
      if (target.multiplex) pool.multiplexed.emplace(loop, pool.peer, tally_[service]);
    }
  }
}

Task<> Caller::Make(const Call& call, RequestName cause) {
  std::deque<Pool>& pools = pools_.at(call.service);
  Pool& pool = pools[std::uniform_int_distribution<size_t>(0, pools.size() - 1)(loop_.random())];
  CallCounts& counts = tally_[call.service];
  const double began_s = loop_.Now();
  const bool pooled = loop_.Chance(call.reuse);
  const Request request{.endpoint = call.endpoint, .id = loop_.NextRequestId()};
  LogEntry* entry = loop_.BeginEntry({.request = {request.id, pool.peer.address.port()}, .cause = cause});
  Task<bool> exchange = pooled && pool.multiplexed ? pool.multiplexed->Exchange(request)
                                                   : ExchangeAlone(pool, counts, request, pooled);
  const bool answered = co_await std::move(exchange);
  loop_.EndEntry(entry);
  if (answered) {
    ++counts.answered;
    counts.waited_s += loop_.Now() - began_s;
  } else {
    ++counts.failed;
    co_await loop_.SleepUntil(loop_.Now() + kPauseAfterFailureS);
  }
}

Task<bool> Caller::ExchangeAlone(Pool& pool, CallCounts& counts, Request request, bool pooled) {
  Socket socket(loop_.executor());
  bool well = true;
  if (pooled && !pool.idle.empty()) {
    socket = std::move(pool.idle.back());
    pool.idle.pop_back();
  } else {
    well = co_await Connect(socket, pool.peer, counts);
  }
  if (well) well = co_await Exchange(socket, request);
  if (well && pooled) pool.idle.push_back(std::move(socket));
  co_return well;
}

}  // namespace ripplemesh
