#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"
#include "proto/config.pb.h"

namespace ripplemap {

// Sends a call to whichever controller can answer it, beginning with the last that did. Thread-safe.
class Failover {
 public:
  using Attempt = std::function<grpc::Status(const std::shared_ptr<grpc::Channel>&, grpc::ClientContext*)>;

  // A call goes round the controllers once, and then again and again until `patience` has passed.
  Failover(const google::protobuf::RepeatedPtrField<pb::Peer>& controllers, const Credentials& credentials,
           Micros patience);

  // Throws Unavailable, with each controller's reason, if none can answer; NotFound or Error if one says no.
  void Call(const Attempt& attempt);

 private:
  // Removes it from `left`, which is in order of preference.
  size_t NextToTry(std::vector<size_t>& left);
  // Returns why no controller answered, or nothing.
  std::string GoRound(const Attempt& attempt);

  struct Target {
    std::string name;
    std::shared_ptr<grpc::Channel> channel;
  };
  std::vector<Target> targets_;
  Micros patience_;
  std::atomic<size_t> preferred_ = 0;
};

}  // namespace ripplemap
