#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "plumbing/rpc/rpc.h"

namespace ripplemap {

// A channel for calls that may rightly take long, so that their deadlines can't tell a frozen server from a
// busy one. While a call lasts, the server is asked for a sign of life each second, over a second connection,
// where the question doesn't wait behind an upload. Thread-safe.
class WatchedChannel {
 public:
  using Attempt = std::function<grpc::Status(const std::shared_ptr<grpc::Channel>&, grpc::ClientContext*)>;

  WatchedChannel(const pb::Peer& peer, Role role, const Credentials& credentials,
                 Micros patience = kDialPatience);

  // Makes the attempt, and cancels its context once the server has been silent for `patience`. The
  // connection is then begun afresh. The server is not asked during `sending`, in which an upload may choke
  // the link.
  grpc::Status Call(grpc::ClientContext& context, const Attempt& attempt, Micros sending = 0);

  std::shared_ptr<grpc::Channel> channel() const;

 private:
  const Micros patience_;
  const std::function<std::shared_ptr<grpc::Channel>()> dial_;
  const std::shared_ptr<grpc::Channel> probes_ = dial_();
  mutable std::mutex mutex_;
  std::shared_ptr<grpc::Channel> channel_ = dial_();
};

}  // namespace ripplemap
