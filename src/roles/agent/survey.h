#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "formats/records/batch.h"
#include "proto/membership.pb.h"

namespace ripplemap {

// Finds a host's programs in its own records, as `catalog discover` does, and keeps those that last. Times
// are steady. Not thread-safe.
class Survey {
 public:
  // A program or a port is reported once it has been seen twice, this far apart. That leaves out one-off
  // jobs, and the ports that a server opens for single transfers.
  static constexpr Micros kRipe = 10 * kSecond;
  static constexpr Micros kEphemeralPortRipe = kMinute;
  // A port is gone this long after its program last had it. Only its calls show a program without ports.
  static constexpr Micros kPortLinger = kMinute;
  static constexpr Micros kCallerLinger = kDay + kHour;

  explicit Survey(std::string host) : host_(std::move(host)) {}

  // `addresses` are all that the host's interfaces have.
  void Add(std::span<const Batch> batches, const std::set<Address>& addresses, Micros now);
  std::vector<pb::Sighted> Programs() const;
  // Those of the last minute that are not yet among them, with all their ports.
  std::vector<pb::Sighted> Newcomers(Micros now) const;

 private:
  struct Seen {
    Micros first = 0;
    Micros last = 0;
  };
  struct Entry {
    OwnerRecord owner;  // only its names
    Seen seen;
    bool serves = false;
    std::map<Destination, Seen> sockets;
  };

  void Note(const OwnerRecord& owner, const std::set<Destination>& sockets, Micros now);
  pb::Sighted Describe(const Entry& entry) const;

  const std::string host_;
  std::vector<Entry> entries_;
};

}  // namespace ripplemap
