#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <memory>
#include <optional>

#include "plumbing/node/keyring.h"
#include "plumbing/tasks/repeater.h"
#include "proto/membership.pb.h"

namespace grpc {
class Channel;
}

namespace ripplemap {

inline constexpr Micros kAgentsCheckInPeriod = 10 * kSecond;

// Reads what the controllers last told the node. The process then knows those revocations, and the config of
// an agent that has joined has the newest lists of nodes.
void RecallBulletin(pb::Config& config);

// Calls a controller every few seconds, to hear of revocations, to have the node's certificates renewed, and
// to pass on what an agent says of its host. Nothing waits for it. Thread-safe.
class CheckIns {
 public:
  // The config and the keyring must outlive this. It requests `revoked` once its own certificate is.
  CheckIns(const pb::Config& config, Keyring& keyring, std::stop_source revoked);

  // News goes out at once.
  void SetHost(const pb::HostSurvey& host);
  // For when that may be out of date. The controllers then take the host for silent.
  void ForgetHost();
  // Whether the controllers want to know the host's programs.
  bool adopts() const { return adopts_; }

 private:
  void Step(const std::stop_token& stop);
  void Call(const pb::Peer& controller, const std::stop_token& stop);
  void Heed(pb::Bulletin bulletin);

  const pb::Config& config_;
  Keyring& keyring_;
  const Credentials credentials_;
  std::stop_source revoked_;
  size_t controller_;  // the one that it calls, modulo their number
  std::shared_ptr<grpc::Channel> channel_;
  uint64_t bulletin_ = 0;
  std::atomic<bool> adopts_;
  absl::Mutex mutex_;
  std::optional<pb::HostSurvey> host_ ABSL_GUARDED_BY(mutex_);
  Repeater thread_;
};

// For a command, which has no data folder: replaces its own files once they are half spent, if it can.
void RenewInPlace(const pb::Config& config);

}  // namespace ripplemap
