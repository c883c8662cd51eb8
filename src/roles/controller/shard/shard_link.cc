#include "roles/controller/shard/shard_link.h"

#include "plumbing/base/error.h"
#include "plumbing/rpc/rpc.h"
#include "proto/leader.grpc.pb.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kProbeTimeout = 700 * kMillisecond;
// For a controller that is alive but stuck. One that is dead or frozen is noticed sooner.
constexpr Micros kStepTimeout = kMinute;

class RemoteLink final : public ShardLink {
 public:
  explicit RemoteLink(const std::shared_ptr<grpc::Channel>& channel) : stub_(channel) {}

  pb::ShardReply Step(const pb::ShardRequest& request, const std::stop_token& stop) override {
    const auto context = Within(request.grant() == 0 ? kProbeTimeout : kStepTimeout);
    const std::stop_callback cancel(stop, [&] { context->TryCancel(); });
    pb::ShardReply reply;
    const grpc::Status status = stub_.Step(context.get(), request, &reply);
    if (!status.ok()) throw Error("{}", status.error_message());
    return reply;
  }

 private:
  pb::Shards::Stub stub_;
};

}  // namespace

std::shared_ptr<ShardLink> RemoteShards(const std::shared_ptr<grpc::Channel>& channel) {
  return std::make_shared<RemoteLink>(channel);
}

}  // namespace ripplemap::controller
