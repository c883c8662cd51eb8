#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "plumbing/pki/identity.h"
#include "plumbing/rpc/watched_channel.h"
#include "proto/config.pb.h"

namespace ripplemap {

// Sends a call to whichever controller can answer it, beginning with the last that did. Thread-safe.
class Failover {
 public:
  using Attempt = WatchedChannel::Attempt;

  // For a controller that is alive but stuck. One that is dead or frozen is noticed sooner.
  static constexpr Micros kCallTimeout = 20 * kSecond;
  // For the two calls of a pause, which no stuck controller may hold up.
  static constexpr Micros kQuickTimeout = 500 * kMillisecond;

  // A call goes round the controllers once, and then again and again until `patience` has passed.
  Failover(const google::protobuf::RepeatedPtrField<pb::Peer>& controllers, const Credentials& credentials,
           Micros patience);

  // Throws Unavailable, with each controller's reason, if none can answer; NotFound, Outdated or Error if
  // one says no. A `timeout` under kCallTimeout leaves a stuck controller sooner, and grows if all are slow.
  // What it has over that is for an upload.
  void Call(const Attempt& attempt, Micros timeout = kCallTimeout);
  // The same for work whose length has no bound. It waits for as long as the controller shows signs of life.
  void CallWithoutLimit(const Attempt& attempt);

  size_t size() const { return targets_.size(); }
  // Has the next call begin with the controller after the last that answered.
  void PreferNext() { preferred_ = (preferred_ + 1) % size(); }

 private:
  // Removes it from `left`, which is in order of preference.
  size_t NextToTry(std::vector<size_t>& left);
  struct Refusals {
    std::string reasons;  // empty if one answered
    bool timed_out = false;
  };
  void CallUntilAnswered(const Attempt& attempt, Micros timeout, Micros sending);
  Refusals GoRound(const Attempt& attempt, Micros timeout, Micros sending);

  struct Target {
    std::string name;
    std::unique_ptr<WatchedChannel> link;
  };
  std::vector<Target> targets_;
  Micros patience_;
  std::atomic<size_t> preferred_ = 0;
};

}  // namespace ripplemap
