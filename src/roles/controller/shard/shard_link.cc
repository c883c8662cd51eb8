#include "roles/controller/shard/shard_link.h"

#include "plumbing/base/error.h"
#include "proto/leader.grpc.pb.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kProbeTimeout = 700 * kMillisecond;
// For a controller that is alive but stuck. One that is dead or frozen is noticed sooner.
constexpr Micros kStepTimeout = kMinute;

class RemoteLink final : public ShardLink {
 public:
  explicit RemoteLink(std::shared_ptr<WatchedChannel> link) : link_(std::move(link)) {}

  pb::ShardReply Step(const pb::ShardRequest& request, const std::stop_token& stop) override {
    const auto context = Within(request.grant() == 0 ? kProbeTimeout : kStepTimeout);
    const std::stop_callback cancel(stop, [&] { context->TryCancel(); });
    pb::ShardReply reply;
    const grpc::Status status = link_->Call(*context, [&](const auto& channel, auto* watched) {
      return pb::Shards::Stub(channel).Step(watched, request, &reply);
    });
    if (!status.ok()) throw Error("{}", status.error_message());
    return reply;
  }

 private:
  std::shared_ptr<WatchedChannel> link_;
};

}  // namespace

std::shared_ptr<ShardLink> RemoteShards(std::shared_ptr<WatchedChannel> link) {
  return std::make_shared<RemoteLink>(std::move(link));
}

}  // namespace ripplemap::controller
