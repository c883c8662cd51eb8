#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"
#include "proto/etcd.pb.h"

namespace grpc {
class Channel;
class ClientContext;
class Status;
}  // namespace grpc

namespace ripplemap {

using EtcdEntry = etcdserverpb::KeyValue;  // key, value, create_revision, mod_revision, lease
using EtcdMember = etcdserverpb::Member;
using LeaseId = int64_t;

// Changes that are made together, and only if all of the conditions hold. At most 128 of each.
class Transaction {
 public:
  // A key that doesn't exist has revision 0.
  Transaction& IfCreatedAt(const std::string& key, int64_t revision);
  Transaction& IfAbsent(const std::string& key) { return IfCreatedAt(key, 0); }
  Transaction& IfValue(const std::string& key, const std::string& value);
  // A key with a lease is deleted when the lease ends.
  Transaction& Put(const std::string& key, const std::string& value, LeaseId lease = 0);
  Transaction& Delete(const std::string& key);

  const etcdserverpb::TxnRequest& request() const { return request_; }

 private:
  etcdserverpb::Compare& AddCondition(const std::string& key, etcdserverpb::Compare::Target target);

  etcdserverpb::TxnRequest request_;
};

// A client of an etcd cluster. Any thread may use it. Every call throws Error if it gets no answer.
// It stays with one member until that fails. Calls that are safe to repeat then try the other members, and a
// read does so as soon as its answer is late.
class EtcdClient {
 public:
  // `credentials` are those of the config's `etcd_tls`. `timeout` is for each attempt.
  EtcdClient(const google::protobuf::RepeatedPtrField<pb::Peer>& members, const Credentials& credentials,
             Micros timeout = kSecond);

  // These two are meant to be linearizable, but etcd 3.4 can answer from the past after one of its processes
  // has been paused (etcd-io/etcd#20418). A list is in the order of its keys.
  std::optional<EtcdEntry> Get(const std::string& key);
  std::vector<EtcdEntry> List(const std::string& prefix);
  // A list that is sure to be current, because it takes its turn in etcd's log as a write does. It costs a
  // sync of etcd's disks, but changes no key and no revision.
  std::vector<EtcdEntry> ListThroughLog(const std::string& prefix);

  // The revision that the changes got, or nothing if a condition was false. It is sent at most once, and
  // after an Error it may or may not take effect, even later.
  std::optional<int64_t> Commit(const Transaction& transaction);

  // etcd rounds a life of under 2 s up.
  LeaseId GrantLease(int64_t seconds);
  // False if the lease has ended.
  bool RenewLease(LeaseId lease);
  void RevokeLease(LeaseId lease);

  std::vector<EtcdMember> Members();
  // The name of the member that leads, or "".
  std::string LeadingMember();
  // A learner follows the log, but has no vote until it is promoted, which fails until it has caught up.
  EtcdMember AddLearner(const std::string& peer_url);
  void PromoteMember(uint64_t id);
  void RemoveMember(uint64_t id);

 private:
  enum class Repeat { kSafe, kUnsafe };
  using Attempt = std::function<grpc::Status(const std::shared_ptr<grpc::Channel>&, grpc::ClientContext*)>;

  void Call(Repeat repeat, const Attempt& attempt);
  template <typename Response, typename Start>
  Response Race(const Start& start);
  std::vector<EtcdEntry> Range(const std::string& key, const std::string& end);

  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  Micros timeout_;
  std::atomic<size_t> current_ = 0;
};

}  // namespace ripplemap
