#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "engine/catalog/traces.h"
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

  // `addresses` are all that the host's interfaces have, and `traces` is from Owners::TracesByOwner.
  void Add(std::span<const Batch> batches, const std::set<Address>& addresses, Micros now,
           const std::map<OwnerRecord, Traces>& traces = {});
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
    bool shared_unit = false;  // with another server, at any time
    std::map<Destination, Seen> sockets;
    std::set<Destination> published;  // a container's sockets at the host's addresses
    uint16_t naming_port = 0;         // it keeps its name for as long as it has that
    Traces traces;
  };

  void Note(const OwnerRecord& owner, const std::set<Destination>& sockets,
            const std::set<OwnerRecord>& owners, Micros now);
  std::set<Destination> AsBound(const OwnerRecord& program, const std::set<Destination>& sockets,
                                const std::set<OwnerRecord>& owners) const;
  static void KeepAlive(Entry& entry, const std::set<OwnerRecord>& owners, Micros now);
  void NoteTraces(Entry& entry, const std::set<OwnerRecord>& owners,
                  const std::map<OwnerRecord, Traces>& traces) const;
  bool SharesUnit(const Entry& entry) const;
  bool IsOfHost(const Address& address) const;
  // Returns the ports that it has added.
  std::set<uint16_t> AddSockets(const Entry& entry, pb::Sighted& program) const;
  pb::Sighted Describe(const Entry& entry) const;

  const std::string host_;
  std::vector<Entry> entries_;
  std::set<Address> addresses_;
  Micros now_ = 0;
};

}  // namespace ripplemap
