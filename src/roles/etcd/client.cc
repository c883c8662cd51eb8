#include "roles/etcd/client.h"

#include <grpcpp/completion_queue.h>

#include <chrono>
#include <list>

#include "plumbing/base/error.h"
#include "plumbing/rpc/rpc.h"
#include "proto/etcd.grpc.pb.h"

namespace ripplemap {
namespace {
namespace wire = etcdserverpb;

constexpr std::chrono::milliseconds kLate(250);

// The first key after all those with the prefix. To etcd, "\0" means no end.
std::string EndOfPrefix(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

// Whether another member might do better.
bool IsMembersFault(const grpc::Status& status) {
  const grpc::StatusCode code = status.error_code();
  return code == grpc::UNAVAILABLE || code == grpc::DEADLINE_EXCEEDED || code == grpc::CANCELLED ||
         code == grpc::UNKNOWN || code == grpc::INTERNAL;
}

std::unique_ptr<grpc::ClientContext> ContextFor(Micros timeout) {
  auto context = Within(timeout);
  context->AddMetadata("hasleader", "true");  // a member that is cut off then refuses at once
  return context;
}

// Attempts at one call that are under way together. Destruction cancels those that are left.
template <typename Response>
class Attempts {
 public:
  struct Attempt {
    size_t member = 0;
    std::unique_ptr<grpc::ClientContext> context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> call;
    Response response;
    grpc::Status status;
  };

  ~Attempts() {
    for (Attempt& attempt : all_) attempt.context->TryCancel();
    queue_.Shutdown();
    void* tag = nullptr;
    for (bool ok = false; queue_.Next(&tag, &ok);) {
    }
  }

  template <typename Start>
  void Add(size_t member, Micros timeout, const Start& start) {
    Attempt& attempt = all_.emplace_back(Attempt{.member = member, .context = ContextFor(timeout)});
    attempt.call = start(attempt.context.get(), &queue_);
    attempt.call->Finish(&attempt.response, &attempt.status, &attempt);
  }

  // The next to end, or null if none does soon.
  Attempt* Next() {
    void* tag = nullptr;
    bool ok = false;
    const auto event = queue_.AsyncNext(&tag, &ok, std::chrono::system_clock::now() + kLate);
    return event == grpc::CompletionQueue::GOT_EVENT ? static_cast<Attempt*>(tag) : nullptr;
  }

 private:
  grpc::CompletionQueue queue_;
  std::list<Attempt> all_;
};

}  // namespace

wire::Compare& Transaction::AddCondition(const std::string& key, wire::Compare::Target target) {
  wire::Compare& condition = *request_.add_compare();
  condition.set_key(key);
  condition.set_target(target);
  return condition;
}

Transaction& Transaction::IfAbsent(const std::string& key) {
  AddCondition(key, wire::Compare::CREATE).set_create_revision(0);
  return *this;
}

Transaction& Transaction::IfValue(const std::string& key, const std::string& value) {
  AddCondition(key, wire::Compare::VALUE).set_value(value);
  return *this;
}

Transaction& Transaction::IfValueBelow(const std::string& key, const std::string& value) {
  wire::Compare& condition = AddCondition(key, wire::Compare::VALUE);
  condition.set_result(wire::Compare::LESS);
  condition.set_value(value);
  return *this;
}

Transaction& Transaction::Put(const std::string& key, const std::string& value) {
  wire::PutRequest& put = *request_.add_success()->mutable_request_put();
  put.set_key(key);
  put.set_value(value);
  return *this;
}

EtcdClient::EtcdClient(const google::protobuf::RepeatedPtrField<pb::Peer>& members,
                       const Credentials& credentials, Micros timeout)
    : timeout_(timeout) {
  if (members.empty()) throw Error("etcd: no members are listed");
  for (const pb::Peer& member : members) channels_.push_back(Dial(member, Role::kEtcd, credentials));
}

void EtcdClient::Call(Repeat repeat, const Attempt& attempt) {
  // A call that can be sent only once goes to a member that has just answered a linearizable read.
  if (repeat == Repeat::kUnsafe) Get("/");
  const size_t first = current_;
  const size_t attempts = repeat == Repeat::kSafe ? channels_.size() : 1;
  grpc::Status status;
  for (size_t i = 0; i < attempts; ++i) {
    const size_t member = (first + i) % channels_.size();
    status = attempt(channels_[member], ContextFor(timeout_).get());
    if (!IsMembersFault(status)) {
      current_ = member;
      break;
    }
  }
  CheckRpc(status, "etcd");
}

// While etcd elects a leader, even a sound member loses what it is asked. So a read goes round the members
// up to three times, without giving up on the earlier attempts.
template <typename Response, typename Start>
Response EtcdClient::Race(const Start& start) {
  constexpr size_t kLaps = 3;
  Attempts<Response> attempts;
  const size_t first = current_;
  grpc::Status status;
  for (size_t started = 0, ended = 0; ended < started || started < channels_.size();) {
    if (started < kLaps * channels_.size()) {
      const size_t member = (first + started++) % channels_.size();
      attempts.Add(member, timeout_, [&](auto* context, auto* queue) {
        wire::KV::Stub stub(channels_[member]);
        return start(stub, context, queue);
      });
    }
    auto* attempt = attempts.Next();
    // A refusal is a reason to try another member at once, but not to hurry through the laps.
    while (attempt != nullptr) {
      ++ended;
      status = attempt->status;
      if (!IsMembersFault(status)) {
        current_ = attempt->member;
        CheckRpc(status, "etcd");
        return std::move(attempt->response);
      }
      attempt = started < channels_.size() || ended == started ? nullptr : attempts.Next();
    }
  }
  throw Error("etcd: {}", status.error_message());
}

wire::RangeResponse EtcdClient::Range(const std::string& key, const std::string& end) {
  wire::RangeRequest request;
  request.set_key(key);
  request.set_range_end(end);
  return Race<wire::RangeResponse>(
      [&](auto& stub, auto* context, auto* queue) { return stub.AsyncRange(context, request, queue); });
}

std::optional<EtcdEntry> EtcdClient::Get(const std::string& key) {
  const wire::RangeResponse response = Range(key);
  if (response.kvs().empty()) return std::nullopt;
  return response.kvs(0);
}

std::vector<EtcdEntry> EtcdClient::List(const std::string& prefix) {
  const wire::RangeResponse response =
      Range(prefix.empty() ? std::string{'\0'} : prefix, EndOfPrefix(prefix));
  return {response.kvs().begin(), response.kvs().end()};
}

std::vector<EtcdEntry> EtcdClient::ListThroughLog(const std::string& prefix, const Transaction& first) {
  wire::TxnRequest request = first.request();
  request.add_success()->mutable_request_delete_range()->set_key(kReadMarker);  // which makes it a write
  for (wire::RequestOp* list : {request.add_success(), request.add_failure()}) {
    list->mutable_request_range()->set_key(prefix);
    list->mutable_request_range()->set_range_end(EndOfPrefix(prefix));
  }
  const auto response = Race<wire::TxnResponse>(
      [&](auto& stub, auto* context, auto* queue) { return stub.AsyncTxn(context, request, queue); });
  if (response.responses().empty()) throw Error("etcd: a transaction's answer is empty");
  const auto& entries = response.responses().rbegin()->response_range().kvs();
  return {entries.begin(), entries.end()};
}

std::optional<int64_t> EtcdClient::Commit(const Transaction& transaction) {
  wire::TxnResponse response;
  Call(Repeat::kUnsafe, [&](const auto& channel, auto* context) {
    return wire::KV::Stub(channel).Txn(context, transaction.request(), &response);
  });
  if (!response.succeeded()) return std::nullopt;
  return response.header().revision();
}

std::vector<EtcdMember> EtcdClient::Members() {
  wire::MemberListResponse response;
  // etcd 3.4 answers from the member's own state, which is up to date after a linearizable read.
  Call(Repeat::kUnsafe, [&](const auto& channel, auto* context) {
    return wire::Cluster::Stub(channel).MemberList(context, {}, &response);
  });
  return {response.members().begin(), response.members().end()};
}

wire::StatusResponse EtcdClient::Status() {
  wire::StatusResponse response;
  Call(Repeat::kSafe, [&](const auto& channel, auto* context) {
    return wire::Maintenance::Stub(channel).Status(context, {}, &response);
  });
  return response;
}

bool EtcdClient::Leads() {
  const wire::StatusResponse status = Status();
  return status.leader() == status.header().member_id();
}

std::string EtcdClient::LeadingMember() {
  const uint64_t leader = Status().leader();
  for (const EtcdMember& member : Members()) {
    if (member.id() == leader) return member.name();
  }
  return {};
}

void EtcdClient::MoveLeader(uint64_t id) {
  wire::MoveLeaderRequest request;
  request.set_target_id(id);
  wire::MoveLeaderResponse response;
  Call(Repeat::kSafe, [&](const auto& channel, auto* context) {
    return wire::Maintenance::Stub(channel).MoveLeader(context, request, &response);
  });
}

std::vector<EtcdMember> EtcdClient::AddMember(const std::string& peer_url, bool as_learner) {
  wire::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(as_learner);
  wire::MemberAddResponse response;
  Call(Repeat::kUnsafe, [&](const auto& channel, auto* context) {
    return wire::Cluster::Stub(channel).MemberAdd(context, request, &response);
  });
  return {response.members().begin(), response.members().end()};
}

void EtcdClient::PromoteMember(uint64_t id) {
  wire::MemberPromoteRequest request;
  request.set_id(id);
  wire::MemberPromoteResponse response;
  Call(Repeat::kUnsafe, [&](const auto& channel, auto* context) {
    return wire::Cluster::Stub(channel).MemberPromote(context, request, &response);
  });
}

void EtcdClient::RemoveMember(uint64_t id) {
  wire::MemberRemoveRequest request;
  request.set_id(id);
  wire::MemberRemoveResponse response;
  Call(Repeat::kUnsafe, [&](const auto& channel, auto* context) {
    return wire::Cluster::Stub(channel).MemberRemove(context, request, &response);
  });
}

}  // namespace ripplemap
