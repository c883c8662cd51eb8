#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/node/keyring.h"
#include "plumbing/tasks/repeater.h"
#include "proto/membership.pb.h"

namespace grpc {
class Channel;
}

namespace ripplemap {

inline constexpr Micros kServersCheckInPeriod = 2 * kSecond;
inline constexpr Micros kAgentsCheckInPeriod = 10 * kSecond;

// Reads what the controllers last told the node. The process then knows those revocations, and the config of
// an agent that has joined has the newest lists of nodes that were given to its present key.
void RecallBulletin(pb::Config& config, const Keyring& keyring);

// Calls a controller every few seconds, to swap revocations, to have the node's certificates renewed, and to
// pass on what an agent says of its host. If none answers, it swaps revocations with its site's collectors,
// or an etcd member with the other members. Nothing waits for it. Thread-safe.
class CheckIns {
 public:
  using Peers = google::protobuf::RepeatedPtrField<pb::Peer>;

  // The config and the keyring must outlive this. It requests `revoked` once its own certificate is.
  CheckIns(const pb::Config& config, Keyring& keyring, std::stop_source revoked);

  // News goes out at once.
  void SetHost(const pb::HostSurvey& host);
  // For when that may be out of date. The controllers then take the host for silent.
  void ForgetHost();
  // Whether the controllers want to know the host's programs, or may.
  bool adopts() const { return adopts_ || relays_host_; }
  // What an agent with a folder from `init` must send by way of its collectors, since it has no controller
  // to call or none has answered. An agent that has joined depends on the join port anyway.
  std::optional<pb::HostSurvey> HostToRelay() const;
  // For an agent that has joined: its site's collectors, once for each change of the controllers' list.
  std::optional<Peers> TakeCollectors();

 private:
  void Step(const std::stop_token& stop);
  bool CallAny(const std::stop_token& stop);
  void Call(const pb::Peer& controller, const std::stop_token& stop);
  std::shared_ptr<grpc::Channel> DialController(const pb::Peer& controller) const;
  std::vector<std::shared_ptr<grpc::Channel>> DialNeighbours() const;
  void AskNeighbours(const std::stop_token& stop);
  void DepositRenewals(const std::stop_token& stop);
  void FollowLists(const pb::Bulletin& bulletin);
  void Save();

  const pb::Config& config_;
  Keyring& keyring_;
  const Credentials credentials_;
  std::stop_source revoked_;
  pb::Bulletin nodes_;  // only its lists of nodes count
  std::string saved_;   // stands for what the file has
  std::string save_failure_;
  std::map<std::string, std::vector<std::string>> deposited_;  // renewals, by controller
  std::vector<std::shared_ptr<grpc::Channel>> neighbours_;
  uint64_t steps_ = 0;
  int misses_ = 0;     // steps since a controller has answered
  size_t controller_;  // the one that it calls, modulo their number
  std::shared_ptr<grpc::Channel> channel_;
  uint64_t bulletin_ = 0;
  std::atomic<bool> adopts_;
  std::atomic<bool> relays_host_;
  mutable absl::Mutex mutex_;
  std::optional<pb::HostSurvey> host_ ABSL_GUARDED_BY(mutex_);
  std::optional<Peers> new_collectors_ ABSL_GUARDED_BY(mutex_);
  Repeater thread_;
};

}  // namespace ripplemap
