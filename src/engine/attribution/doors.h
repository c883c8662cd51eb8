#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "engine/attribution/blind_spots.h"
#include "engine/attribution/passages.h"
#include "engine/core/stream.h"

namespace ripplemap {

// The ways in which a mark could pass between the programs of one owner, in one span. A mark has to leave in
// a message and come back in another, even if both stay on the host. The first moment at which it could be
// back ends the race: until then, only the service that was held can have been affected.
class Doors {
 public:
  // `tick` is the step of the host's record clock, and `here` are its services. If it has only one, its
  // traffic with servers outside the catalog is assumed to bring no mark back.
  Doors(const HostSpan& span, uint32_t owner, const BlindSpots& blind_spots, Offset tick,
        std::span<const ServiceId> here);

  struct Trip {
    Offset out = 0;   // when the mark could first have left
    Offset back = 0;  // the last moment of the race
    // When it could be back sooner, if connections that last under a second are used more than once.
    Offset reused = kNever;
  };
  // The race for an input that came in `at`, followed no further than `horizon`. Until it ends, a hold can
  // move only the outputs of the program that got the input.
  Trip AfterRequest(const Channel& channel, const Message& request, Offset at, Offset horizon) const;
  // The outputs are the answers of `service`, so requests to the others don't end it. Not for
  // Sensor::kConnections, which shows no answers.
  Trip AfterReply(const Channel& channel, const Message& reply, Offset at, Offset horizon,
                  ServiceId service) const;

  // Whether the message's other end is on this host.
  bool IsLocal(const Channel& channel, const Message& message) const {
    return channel.peers[message.peer].host == host_;
  }
  // Whether one of the owner's own programs may have sent the request.
  bool MayBeOwnCall(const Channel& channel, const Message& request) const;
  // Whether a hold on this request may also stop a program on this host. A held SYN keeps its client in
  // `connect`, and the client's next call has the same records as one that the service makes.
  bool StopsClientToo(const Channel& channel, const Message& message) const {
    return sensor_ == Sensor::kConnections &&
           (IsLocal(channel, message) || channel.peers[message.peer].may_be_guest);
  }

  // How many replies, and requests to the owner's other services, come from `first` up to, but not including,
  // `end`.
  size_t OtherInputs(ServiceId service, Offset first, Offset end) const;

  // Whether the host has only one service.
  bool alone() const { return alone_; }
  // How many messages may have come in at unknown times, and so end no race.
  double untimed_inputs() const { return untimed_inputs_; }
  // Not all doors are recorded from here on.
  Offset until() const { return until_; }
  // Up to here, a call that is open from before the span ends every race at its start.
  Offset open_until() const { return open_until_; }

 private:
  struct Server {
    Passages requests;
    Passages answers;
    Passages open;  // its connections, which may carry more requests than the first
  };

  bool MayBlockUnseen(const Channel& channel, const Message& request, Offset at) const;
  void AddChannel(const Channel& channel, const BlindSpots& blind_spots);
  void AddLocalCalls(const Channel& channel);
  void AddUntimed(const OtherTraffic& other);
  Offset FirstOfNeighbours(Passages Server::*list, ServiceId service, Offset from) const;

  HostId host_;
  Sensor sensor_;
  Offset blur_;  // by which two times may be in the wrong order
  bool alone_;
  bool whole_host_;  // the owner is unknown
  Offset until_ = kWholeSpan;
  Offset open_until_ = -kNever;
  double untimed_inputs_ = 0;
  absl::flat_hash_set<uint64_t> kept_open_;        // connections whose end says nothing of their first answer
  absl::flat_hash_set<uint64_t> own_connections_;  // on which the owner may have called its own services
  Passages calls_;
  Passages replies_;
  Passages open_calls_;  // as Server::open
  absl::btree_map<ServiceId, Server> servers_;
};

}  // namespace ripplemap
