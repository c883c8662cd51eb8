#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "plumbing/pki/authority.h"
#include "proto/membership.pb.h"
#include "roles/controller/sources/source.h"

namespace ripplemap::controller {

struct VouchedHost {
  std::string name;
  std::string site;
};

// Decides who gets a certificate, and who loses one. Thread-safe. Each method throws Error to refuse, or
// Unavailable if it can't tell now.
class Doorkeeper {
 public:
  struct Hooks {
    std::function<std::shared_ptr<const Catalog>()> catalog;
    AmendCatalog amend;
    std::function<void(const pb::Revocation&)> save;  // returns once it is confirmed
    // Brings KnownRevocations() up to date with every confirmed one.
    std::function<void()> refresh;
    std::function<std::set<std::string>()> reporting;  // the hosts whose agents the collectors know
    // The node of a Kubernetes agent, by its service account's token. Empty if no cluster is watched.
    std::function<VouchedHost(const std::string& token)> review;
  };

  // `authorities` are the cluster's and then etcd's, or none if joining is off. The config and the clock must
  // outlive this.
  Doorkeeper(const pb::Config& config, std::vector<Authority> authorities, const Clock& clock, Hooks hooks);

  pb::JoinToken Invite(const pb::InviteRequest& request);
  // It leaves the reply's authority empty.
  pb::JoinReply Join(const pb::JoinRequest& request);
  // A renewal of one of the caller's certificates or of an authority's, or "" for any other.
  std::string Renew(const Identity& caller, const std::string& certificate) const;
  pb::Revocation Revoke(pb::Revocation revocation);

 private:
  // One host's wish for a name, which waits to go into the catalog with the others that have come meanwhile.
  struct Claim {
    const pb::Invitation& invitation;
    Holder holder;
    std::string key;
    bool done = false;
    std::exception_ptr failure;
  };

  const Authority& authority() const;
  pb::Invitation Open(const pb::JoinToken& token) const;
  VouchedHost Vouch(const std::string& service_account_token) const;
  pb::Config ConfigFor(const VouchedHost& host) const;
  // Later than every known revocation, whatever the clocks say.
  Micros Now() const;
  void Enter(Claim& claim);

  const pb::Config& config_;
  const std::vector<Authority> authorities_;
  const Clock& clock_;
  const Hooks hooks_;
  absl::Mutex entering_;
  absl::Mutex mutex_;
  std::vector<Claim*> waiting_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::controller
