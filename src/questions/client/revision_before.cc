#include "questions/client/revision_before.h"

#include <algorithm>

#include "plumbing/base/clock.h"
#include "proto/controller.grpc.pb.h"

namespace ripplemap {
namespace {

struct Reading {
  uint64_t now = 0;
  uint64_t then = 0;
};

Reading Read(Failover& controllers, Micros moment) {
  pb::Revision reply;
  controllers.Call(
      [&](const auto& channel, auto* context) {
        return pb::Controller::Stub(channel).GetRevision(context, {}, &reply);
      },
      Failover::kQuickTimeout);
  const Micros now = SystemClock().Steady();
  for (const pb::Revision::Command& command : reply.commands()) {
    if (now - command.age_us() > moment) return {.now = reply.revision(), .then = command.revision() - 1};
  }
  return {.now = reply.revision(), .then = reply.revision()};
}

}  // namespace

// Commands seem younger than they are in a slow answer, and to a controller that has just started or thawed.
// None makes them seem older, so a doubt is put to all the others, and to the first again.
uint64_t RevisionBefore(Failover& controllers, Micros moment) {
  Reading best = Read(controllers, moment);
  for (size_t asked = 0; asked < controllers.size() && best.then < best.now; ++asked) {
    controllers.PreferNext();
    best.then = std::max(best.then, Read(controllers, moment).then);
  }
  return best.then;
}

}  // namespace ripplemap
