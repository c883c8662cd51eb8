#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <memory>

#include "plumbing/node/node.h"
#include "plumbing/node/renewals.h"
#include "plumbing/pki/notices.h"
#include "plumbing/rpc/rpc.h"
#include "roles/controller/members/doorkeeper.h"
#include "roles/controller/members/host_reports.h"
#include "roles/controller/server/controller.h"

namespace ripplemap::controller {

// One controller's part in who belongs to the cluster: it follows the revocations in the settings, answers
// check-ins, and serves the join port. Thread-safe.
class Membership {
 public:
  // All must outlive this.
  struct Parts {
    const Node& node;
    Controller& controller;
    Archive& archive;
    std::map<std::string, SiteClient>& sites;
    decltype(Doorkeeper::Hooks::review) review;
  };

  // Throws Error if it can't use the authorities' keys, or can't listen.
  explicit Membership(Parts parts);
  ~Membership();

  // For the controller's own port.
  grpc::Service* service() const { return inner_.get(); }

 private:
  class Service;

  // Puts back each revocation that this controller knows and the settings have lost.
  void Refresh();
  // Throws Unavailable unless the settings have lately been read.
  std::shared_ptr<const Catalog> catalog() const;
  pb::CheckInReply CheckIn(const Holder& caller, std::string_view certificate,
                           const pb::CheckInRequest& request);
  void KeepRenewals(const Identity& caller, const pb::Certificates& renewals);
  pb::Certificates RecallRenewals(const pb::Certificates& expired) const;
  void TellEtcdMembers(const std::stop_token& stop);

  const Parts parts_;
  const pb::Config& config_;
  mutable absl::Mutex mutex_;
  absl::Mutex refreshing_;
  std::string catalog_id_ ABSL_GUARDED_BY(refreshing_);
  std::shared_ptr<const Catalog> catalog_ ABSL_GUARDED_BY(mutex_);
  Micros refreshed_at_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<uint64_t> digest_ = 0;  // of what bulletins are made from
  absl::Mutex keeping_;
  const RenewalFolder renewals_;              // copies of other nodes'
  Notices etcd_notices_{KnownRevocations()};  // signed under etcd's authority
  Doorkeeper doorkeeper_;
  HostReports reports_{SystemClock()};
  const std::unique_ptr<grpc::Service> inner_;
  const std::unique_ptr<grpc::Service> outer_;
  std::optional<RpcServer> join_port_;
  Repeater refresher_;
  std::optional<Repeater> etcd_teller_;
};

}  // namespace ripplemap::controller
