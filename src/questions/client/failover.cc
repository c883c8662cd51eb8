#include "questions/client/failover.h"

#include "plumbing/base/clock.h"
#include "plumbing/rpc/rpc.h"
#include "questions/source/control.h"

namespace ripplemap {
namespace {

// For a controller that is alive but stuck. One that is dead or frozen is noticed sooner.
constexpr Micros kCallTimeout = 20 * kSecond;
constexpr Micros kPauseBetweenRounds = 200 * kMillisecond;

}  // namespace

Failover::Failover(const google::protobuf::RepeatedPtrField<pb::Peer>& controllers,
                   const Credentials& credentials, Micros patience)
    : patience_(patience) {
  if (controllers.empty()) throw Error("the config lists no controllers");
  for (const pb::Peer& peer : controllers) {
    targets_.push_back({peer.name(), Dial(peer, Role::kController, credentials)});
  }
}

std::string Failover::GoRound(const Attempt& attempt) {
  std::string reasons;
  const size_t first = preferred_;
  for (size_t i = 0; i < targets_.size(); ++i) {
    const size_t position = (first + i) % targets_.size();
    const grpc::Status status = attempt(targets_[position].channel, Within(kCallTimeout).get());
    switch (status.error_code()) {
      case grpc::OK:
        preferred_ = position;
        return {};
      case grpc::NOT_FOUND:
        throw NotFound("{}", status.error_message());
      case grpc::INVALID_ARGUMENT:
      case grpc::PERMISSION_DENIED:
        throw Error("{}", status.error_message());
      default:
        reasons +=
            fmt::format("{}{}: {}", i == 0 ? "" : "; ", targets_[position].name, status.error_message());
    }
  }
  return reasons;
}

void Failover::Call(const Attempt& attempt) {
  const Micros deadline = SystemClock().Steady() + patience_;
  for (std::string reasons = GoRound(attempt); !reasons.empty(); reasons = GoRound(attempt)) {
    if (SystemClock().Steady() >= deadline) throw Unavailable("no controller can answer ({})", reasons);
    SleepFor(kPauseBetweenRounds);
  }
}

}  // namespace ripplemap
