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

using EtcdEntry = etcdserverpb::KeyValue;  // key, value, and revisions
using EtcdMember = etcdserverpb::Member;

// Every ListThroughLog deletes this key, which never exists. No text contains it, as it is not UTF-8.
inline constexpr const char* kReadMarker = "/ripplemap/read\xff";

// Changes that are made together, and only if all of the conditions hold. At most 128 of each.
class Transaction {
 public:
  Transaction& IfAbsent(const std::string& key);
  Transaction& IfValue(const std::string& key, const std::string& value);
  Transaction& IfValueBelow(const std::string& key, const std::string& value);
  Transaction& Put(const std::string& key, const std::string& value);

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

  // These two are meant to be linearizable, but etcd 3.4 can answer from the past after one of its
  // processes has been paused (etcd-io/etcd#20418). A list is in the order of its keys.
  std::optional<EtcdEntry> Get(const std::string& key);
  std::vector<EtcdEntry> List(const std::string& prefix);
  // A list that is sure to be current, because it takes its turn in etcd's log as a write does. It costs a
  // sync of etcd's disks. `first` is applied just before, in the same step, and is the only change. It may be
  // applied again later, and the loss of a disk may undo it.
  std::vector<EtcdEntry> ListThroughLog(const std::string& prefix, const Transaction& first = {});

  // The revision that the changes got, or nothing if a condition was false. It is sent at most once, and
  // after an Error it may or may not take effect, even later.
  std::optional<int64_t> Commit(const Transaction& transaction);

  // Makes the next call begin with another member.
  void LeaveMember() { current_ = (current_ + 1) % channels_.size(); }

  std::vector<EtcdMember> Members();
  // The name of the member that leads, or "".
  std::string LeadingMember();
  // Whether the member that answers leads.
  bool Leads();
  // Only the leader takes this.
  void MoveLeader(uint64_t id);
  // Returns all members, the new one among them.
  std::vector<EtcdMember> AddMember(const std::string& peer_url, bool as_learner);
  // Gives a learner its vote. etcd refuses until it has caught up.
  void PromoteMember(uint64_t id);
  void RemoveMember(uint64_t id);

 private:
  enum class Repeat { kSafe, kUnsafe };
  using Attempt = std::function<grpc::Status(const std::shared_ptr<grpc::Channel>&, grpc::ClientContext*)>;

  void Call(Repeat repeat, const Attempt& attempt);
  etcdserverpb::StatusResponse Status();
  template <typename Response, typename Start>
  Response Race(const Start& start);
  etcdserverpb::RangeResponse Range(const std::string& key, const std::string& end = "");

  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  Micros timeout_;
  std::atomic<size_t> current_ = 0;
};

}  // namespace ripplemap
