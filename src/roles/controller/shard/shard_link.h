#pragma once

#include <memory>
#include <stop_token>

#include "plumbing/rpc/watched_channel.h"
#include "proto/leader.pb.h"

namespace ripplemap::controller {

// One controller's shards, here or across the network. Thread-safe.
class ShardLink {
 public:
  virtual ~ShardLink() = default;
  // Throws if it fails, whatever part of the request was done. A stop may make it fail sooner.
  virtual pb::ShardReply Step(const pb::ShardRequest& request, const std::stop_token& stop) = 0;
};

std::shared_ptr<ShardLink> RemoteShards(std::shared_ptr<WatchedChannel> link);

}  // namespace ripplemap::controller
