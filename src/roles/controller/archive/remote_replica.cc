#include "roles/controller/archive/remote_replica.h"

#include "plumbing/base/error.h"
#include "plumbing/rpc/rpc.h"
#include "proto/archive.grpc.pb.h"
#include "roles/controller/archive/blob.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kTransferTimeout = 30 * kSecond;
constexpr Micros kDescribeTimeout = kSecond;

void Check(const grpc::Status& status) {
  if (!status.ok()) throw Error("{}", status.error_message());
}

class RemoteReplica final : public ReplicaLink {
 public:
  explicit RemoteReplica(const std::shared_ptr<grpc::Channel>& channel) : stub_(channel) {}

  void Store(const pb::ReplicaWrite& write) override {
    google::protobuf::Empty reply;
    Check(stub_.Store(Within(kTransferTimeout).get(), write, &reply));
  }

  std::optional<pb::Blob> Fetch(const std::string& id) override {
    pb::BlobRequest request;
    request.set_id(id);
    pb::Blob blob;
    Check(stub_.Fetch(Within(kTransferTimeout).get(), request, &blob));
    if (blob.id() != id || !IsIntact(blob)) return std::nullopt;
    return blob;
  }

  pb::ReplicaRecord Describe() override {
    pb::ReplicaRecord record;
    Check(stub_.Describe(Within(kDescribeTimeout).get(), {}, &record));
    return record;
  }

 private:
  pb::Replica::Stub stub_;
};

}  // namespace

std::vector<ArchiveMember> DialReplicas(const pb::Config& config, const Credentials& credentials) {
  std::vector<ArchiveMember> members;
  for (const pb::Peer& peer : config.controllers()) {
    members.push_back({peer.name(), peer.site(),
                       std::make_shared<RemoteReplica>(Dial(peer, Role::kController, credentials))});
  }
  return members;
}

}  // namespace ripplemap::controller
