#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plumbing/pki/authority.h"
#include "plumbing/pki/revocations.h"
#include "proto/membership.pb.h"
#include "roles/controller/members/host_keys.h"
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
    std::function<Micros()> now;  // the time of day that most machines agree on
    std::function<std::shared_ptr<const Catalog>()> catalog;
    AmendCatalog amend;
    std::function<void(const RevocationList&)> save;  // returns once they are confirmed
    // Brings the known revocations up to date with every confirmed one.
    std::function<void()> refresh;
    std::function<std::set<std::string>()> reporting;        // the hosts whose agents the collectors know
    std::function<Micros(const Identity&)> latest_key_seen;  // its Holder::since, or 0
    // The node of a Kubernetes agent, by its service account's token. Empty if no cluster is watched.
    std::function<VouchedHost(const std::string& token)> review;
  };

  // `authorities` are the cluster's and then etcd's, or none if joining is off. The config and `revoked` must
  // outlive this.
  Doorkeeper(const pb::Config& config, std::vector<Authority> authorities, Revocations& revoked, Hooks hooks);

  pb::JoinToken Invite(const pb::InviteRequest& request);
  // It leaves the reply's authority empty.
  pb::JoinReply Join(const pb::JoinRequest& request);
  // Records the key with which the agent of `host` has called, if the catalog should have it and doesn't.
  // A join that a restored catalog lacks also gives the host its site, unless the name has since gone to
  // another key. The caller's is then revoked.
  void NoteKey(const pb::Catalog::Host& host, const Holder& caller, std::string_view certificate,
               const std::string& site);
  // Lists a host that the catalog lacks, if its certificate shows that it has joined. That is so after a
  // restore from an earlier backup.
  void Readmit(const Holder& caller, std::string_view certificate, const std::string& site);
  // The authority that has signed it, if it is a good one of the caller's or the authority's own. Or else
  // null.
  const Authority* SignerOfOwn(const Identity& caller, const std::string& certificate) const;
  // A renewal of one of the caller's certificates or of an authority's, or "" for any other.
  std::string Renew(const Identity& caller, const std::string& certificate) const;
  pb::Revocation Revoke(pb::Revocation revocation);

 private:
  // A change of one host, which waits to go into the catalog with the others that have come meanwhile.
  struct Claim {
    std::function<void(pb::Catalog&, RevocationList& displaced)> apply;
    bool done = false;
    std::exception_ptr failure;
  };

  const Authority& authority() const;
  pb::Invitation Open(const pb::JoinToken& token) const;
  VouchedHost Vouch(const std::string& service_account_token) const;
  pb::Config ConfigFor(const VouchedHost& host) const;
  bool HadToken(std::string_view certificate) const;
  HostKeys keys() const { return {authority_digest_, revoked_}; }
  // Throws Error if the collectors know an agent for one of them, whose key may still be good.
  void RequireNoAgent(const std::vector<std::string>& hosts) const;
  void Save(const RevocationList& revocations);
  void Enter(Claim& claim);

  const pb::Config& config_;
  const std::vector<Authority> authorities_;
  const std::string authority_digest_;
  Revocations& revoked_;
  const Hooks hooks_;
  absl::Mutex entering_;
  absl::Mutex mutex_;
  std::vector<Claim*> waiting_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::controller
