#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <optional>
#include <string>

#include "plumbing/base/durable_file.h"
#include "plumbing/node/node.h"
#include "plumbing/tasks/repeater.h"
#include "proto/etcd_member.grpc.pb.h"
#include "roles/etcd/client.h"
#include "roles/etcd/member/helm.h"

namespace ripplemap {

// Keeps asking one member's supervisor and its etcd how they are, on threads of its own, so that a silent
// member holds up no decision. Thread-safe.
class Lookout {
 public:
  struct Report {
    Sighting sighting;
    bool leads = false;
    bool stalled = false;              // as in pb::SupervisorState. Only the own member is tried
    std::string problem = "starting";  // why its etcd doesn't serve
    Micros round_trip = 0;  // the least of the last few to its supervisor; 0 if that doesn't answer
  };

  Lookout(const pb::Peer& member, const Node& node);

  Report report() const;
  // Drops what is known of its etcd, which is about to be replaced.
  void Forget();
  EtcdClient& etcd() { return etcd_; }
  // While all is well, no decision waits for news of another member, so it asks less often.
  void SetCalm(bool calm) { calm_ = calm; }

 private:
  // Whether a thread that has `skipped` so many turns may skip this one too.
  bool Rests(int& skipped, int calm_turns) const;
  void AskSupervisor();
  void AskEtcd();

  const std::string name_;
  const bool is_own_;
  // The revocation that its supervisor last answered in spite of, as text. Both are AskSupervisor's alone.
  DurableFile rekeyed_;
  std::string cleared_of_;
  int supervisor_skips_ = 0;
  Micros next_write_ = 0;  // these three are AskEtcd's alone
  int etcd_skips_ = 0;
  bool leads_ = false;
  std::atomic<bool> calm_ = false;
  EtcdClient etcd_;
  pb::EtcdSupervisor::Stub supervisor_;
  std::deque<Micros> round_trips_;  // AskSupervisor's alone
  mutable absl::Mutex mutex_;
  Report report_ ABSL_GUARDED_BY(mutex_);
  Micros forgotten_at_ ABSL_GUARDED_BY(mutex_) = 0;
  Repeater supervisor_thread_;
  Repeater etcd_thread_;
};

}  // namespace ripplemap
