#include "questions/client/failover.h"

#include <span>

#include "plumbing/base/clock.h"
#include "plumbing/rpc/rpc.h"
#include "questions/source/control.h"

namespace ripplemap {
namespace {

constexpr int kTimeoutGrowth = 5;
constexpr Micros kNoLimit = 365 * kDay;
constexpr Micros kHeadStart = 200 * kMillisecond;  // for the preferred one to connect
constexpr std::chrono::milliseconds kConnectionPoll(20);
constexpr Micros kPauseBetweenRounds = 200 * kMillisecond;

}  // namespace

Failover::Failover(const google::protobuf::RepeatedPtrField<pb::Peer>& controllers,
                   const Credentials& credentials, Micros patience)
    : patience_(patience) {
  if (controllers.empty()) throw Error("the config lists no controllers");
  for (const pb::Peer& peer : controllers) {
    targets_.push_back({peer.name(), std::make_unique<WatchedChannel>(peer, Role::kController, credentials)});
  }
}

// A frozen controller takes seconds to fail, so those whose connections are up go first.
size_t Failover::NextToTry(std::vector<size_t>& left) {
  const auto take = [&](size_t position) {
    std::erase(left, position);
    return position;
  };
  const Micros start = SystemClock().Steady();
  for (Micros waited = 0; left.size() > 1 && waited < kDialPatience;
       waited = SystemClock().Steady() - start) {
    bool connecting = false;
    for (const size_t position : std::span(left).first(waited < kHeadStart ? 1 : left.size())) {
      const std::shared_ptr<grpc::Channel> channel = targets_[position].link->channel();
      const grpc_connectivity_state state = channel->GetState(/*try_to_connect=*/true);
      if (state == GRPC_CHANNEL_READY) return take(position);
      if (state == GRPC_CHANNEL_TRANSIENT_FAILURE) continue;
      connecting = true;
      channel->WaitForStateChange(state, std::chrono::system_clock::now() + kConnectionPoll);
    }
    if (!connecting) break;
  }
  return take(left.front());
}

Failover::Refusals Failover::GoRound(const Attempt& attempt, Micros timeout, Micros sending) {
  Refusals refusals;
  const size_t first = preferred_;
  std::vector<size_t> left(targets_.size());
  for (size_t i = 0; i < left.size(); ++i) left[i] = (first + i) % left.size();
  for (size_t i = 0; !left.empty(); ++i) {
    const size_t position = NextToTry(left);
    const grpc::Status status = targets_[position].link->Call(*Within(timeout), attempt, sending);
    refusals.timed_out |= status.error_code() == grpc::DEADLINE_EXCEEDED;
    switch (status.error_code()) {
      case grpc::OK:
        preferred_ = position;
        return {};
      case grpc::NOT_FOUND:
        throw NotFound("{}", status.error_message());
      case grpc::ABORTED:
        preferred_ = position;  // it knows of a later change than the one that gave the revision
        throw Outdated("{}", status.error_message());
      case grpc::INVALID_ARGUMENT:
      case grpc::PERMISSION_DENIED:
        throw Error("{}", status.error_message());
      default:
        refusals.reasons +=
            fmt::format("{}{}: {}", i == 0 ? "" : "; ", targets_[position].name, status.error_message());
    }
  }
  return refusals;
}

void Failover::Call(const Attempt& attempt, Micros timeout) {
  CallUntilAnswered(attempt, timeout, std::max<Micros>(0, timeout - kCallTimeout));
}

void Failover::CallWithoutLimit(const Attempt& attempt) { CallUntilAnswered(attempt, kNoLimit, 0); }

void Failover::CallUntilAnswered(const Attempt& attempt, Micros timeout, Micros sending) {
  const Micros deadline = SystemClock().Steady() + patience_;
  for (Refusals refusals = GoRound(attempt, timeout, sending); !refusals.reasons.empty();
       refusals = GoRound(attempt, timeout, sending)) {
    if (refusals.timed_out && timeout < kCallTimeout) {
      timeout = std::min(timeout * kTimeoutGrowth, kCallTimeout);
    } else if (SystemClock().Steady() >= deadline) {
      throw Unavailable("no controller can answer ({})", refusals.reasons);
    }
    SleepFor(kPauseBetweenRounds);
  }
}

}  // namespace ripplemap
