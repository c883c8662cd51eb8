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
                   .handshake_turns = target.handshake_turns,
                   .udp = target.udp};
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
  const bool answered = co_await Send(pool, counts, request, pooled);
  loop_.EndEntry(entry);
  if (answered) {
    ++counts.answered;
    counts.waited_s += loop_.Now() - began_s;
  } else {
    ++counts.failed;
    co_await loop_.SleepUntil(loop_.Now() + kPauseAfterFailureS);
  }
}

Task<bool> Caller::Send(Pool& pool, CallCounts& counts, Request request, bool pooled) {
  if (pool.peer.udp) return ExchangeAlone(pool.peer, pooled ? &pool.idle_udp : nullptr, counts, request);
  if (pooled && pool.multiplexed) return pool.multiplexed->Exchange(request);
  return ExchangeAlone(pool.peer, pooled ? &pool.idle : nullptr, counts, request);
}

template <typename AnySocket>
Task<bool> Caller::ExchangeAlone(const Peer& peer, std::vector<AnySocket>* idle, CallCounts& counts,
                                 Request request) {
  AnySocket socket(loop_.executor());
  bool well = true;
  if (idle != nullptr && !idle->empty()) {
    socket = std::move(idle->back());
    idle->pop_back();
  } else {
    well = co_await Connect(socket, peer, counts);
  }
  if (well) well = co_await Exchange(socket, request);
  if (well && idle != nullptr) idle->push_back(std::move(socket));
  co_return well;
}

}  // namespace ripplemesh
