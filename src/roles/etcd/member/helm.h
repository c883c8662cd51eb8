// Every decision of an etcd member's supervisor, with no clock, socket or disk.
//
// etcd has the only copy of nothing, and the controllers' terms fence its generations. So no decision here
// can lose data or let two leaders act. All that is at stake is how soon one etcd serves, and how seldom it
// is disturbed.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "plumbing/base/time.h"
#include "proto/etcd_member.pb.h"

namespace ripplemap {

bool IsLater(const pb::Generation& a, const pb::Generation& b);

// What a supervisor last found of a member, which may be its own.
struct Sighting {
  std::optional<pb::SupervisorState> state;  // nothing if its supervisor doesn't answer
  bool serves = false;                       // its etcd has a quorum, and is not stalled
  // A key of its name is revoked, and its supervisor has shown no good one since. etcd calls every seat's
  // address and takes any key there, so such a member gets no seat.
  bool revoked = false;
};
using Sightings = std::map<std::string, Sighting>;  // by name, for all members

// Every member answers, serves and is near the others, so that a supervisor has nothing to decide.
bool IsAllWell(const Sightings& sightings);

// Not thread-safe.
class Helm {
 public:
  // How long an etcd that has enough members may take to elect a leader, unless it has lately needed longer.
  static constexpr Micros kElection = 5 * kSecond;
  // The most that it waits for one that was serving.
  static constexpr Micros kLongestPatience = 50 * kSecond;
  // How long a member may lag before it joins again, empty. It doubles each time.
  static constexpr Micros kCatchUp = 15 * kSecond;
  // Two round trips of this length take a good part of the controllers' lease.
  static constexpr Micros kSlowRoundTrip = 150 * kMillisecond;

  struct Order {
    enum Kind {
      kCarryOn,
      kFound,     // start an empty etcd in this member's seat of generation()
      kJoin,      // have `member` replace this one's seat, and start an empty etcd in the new one
      kLeave,     // end its etcd, so that the others elect another leader
      kHandOver,  // make `member` etcd's leader
      kUnseat,    // remove the seats that revoked members have
    };
    Kind kind = kCarryOn;
    std::string member;
  };

  // `members` are the raft URLs by name, as the config lists them.
  Helm(std::map<std::string, std::string> members, std::string self, uint64_t run)
      : members_(std::move(members)), self_(std::move(self)), run_(run) {}

  // Call it many times a second. `now` is by the steady clock.
  Order Decide(const Sightings& sightings, Micros now);

  const pb::Generation& generation() const { return generation_; }

 private:
  bool IsInvited(const pb::Generation& generation) const;
  Order WhileServing(const Sightings& sightings, Micros step);
  Order BesideQuorum(const Sightings& sightings, const std::string& serving, Micros step);
  Order WithoutQuorum(const Sightings& sightings, Micros step);
  void EndOutage();
  Order Found(const Sightings& sightings);
  Order TakeSeat(pb::Generation generation);
  Order Join(const std::string& member, const pb::Generation& generation);

  const std::map<std::string, std::string> members_;
  const std::string self_;
  const uint64_t run_;
  pb::Generation generation_;
  pb::Generation highest_;  // of those that it has been in, since no seat may be taken twice
  std::optional<Micros> last_step_;
  // These count only the time in which it was awake and could see what they are about.
  Micros served_for_ = 0;
  Micros lagged_for_ = 0;
  Micros without_quorum_for_ = 0;
  Micros too_few_for_ = 0;  // members are known to run
  Micros slow_for_ = 0;
  Micros beside_revoked_for_ = 0;
  Micros patience_ = kElection;
  Micros until_next_join_ = 0;
  int joins_in_vain_ = 0;
  int foundings_in_vain_ = 0;
  int joins_to_catch_up_ = 0;
};

}  // namespace ripplemap
