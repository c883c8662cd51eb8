#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <map>
#include <set>
#include <stop_token>
#include <string>

#include "clients/collector/site_badge.h"
#include "plumbing/base/clock.h"
#include "proto/log_copies.grpc.pb.h"
#include "roles/collector/exports/outbox.h"

namespace ripplemap {

// Keeps the copies that peers' LogCopiers send, and stores their records once the peer has started again, or
// has long been silent. Thread safe.
class CopyKeeper final : public pb::LogCopies::Service {
 public:
  static constexpr uint32_t kFormat = 3;

  // The references must outlive it, and it must outlive what takes its batches.
  CopyKeeper(std::filesystem::path folder, SiteBadge badge, Micros gone_after, const Clock& clock,
             Metrics& metrics);

  grpc::Status Keep(grpc::ServerContext* context, const pb::LogNews* news, pb::LogCopyEnd* end) override;

  // Call it about once a second, on one thread. It returns once those copies are stored and deleted. Until
  // then, and while a copy's peer is silent, the node has a problem.
  void StoreOrphans(const Outbox::Append& append, const std::stop_token& stop);

 private:
  // How long the copy has gone without news. It is the most that there is if its run has ended.
  Micros SilenceOf(const std::string& copy);
  bool Claim(const std::string& copy);
  void Free(const std::string& copy);
  void Store(const std::string& copy, const Outbox::Append& append, const std::stop_token& stop);

  struct Caller {
    std::string copy;
    Micros heard_at = 0;
  };

  const std::filesystem::path folder_;
  const SiteBadge badge_;
  const Micros gone_after_;
  const Clock& clock_;
  const Micros started_at_;
  Metrics& metrics_;
  Metrics unshown_;  // what a copy lacks is no loss of this collector's
  absl::Mutex mutex_;
  std::map<std::string, Caller> callers_ ABSL_GUARDED_BY(mutex_);  // by the start of their copies' names
  std::set<std::string> busy_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> stored_;  // and not yet deleted
};

}  // namespace ripplemap
