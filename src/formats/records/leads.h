// Finds which end of a connection sets off its exchanges.
//
// A dependency can run against a connection. A primary waits for the standby that dialed it, a dispatcher for
// its workers, and a gateway for the far end of a reverse tunnel. So the lead is unknown until the records
// show it, and both ends have a say. relays.h judges by the server's records, and this by the client's.
//
// A server's message is a *summons* if the client's next, on any connection, follows sooner than the silence
// that the message ended. The client leads only if each long silence that ends in a summons lies within a
// wait of its own clients. If those silences fill its time, as on a busy pool, it *passes on* its clients'
// waits. The server leads if the other ones do that, or if the client jumps at one.
//
// A client with slow queries and no clients of its own has the very same records as a worker. The result can
// therefore make a suspect, but no claim.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "formats/records/host_owners.h"
#include "formats/records/path.h"
#include "formats/records/relays.h"

namespace ripplemap {

// For one host's span. The arguments must outlive it.
class Leads {
 public:
  Leads(const HostOwners& owners, std::span<const Batch> batches);

  // `owner` is the place of the owner that made the calls, or that took them. All that one owner took have
  // the same lead. A busy owner's are kUntimed in most spans.
  Lead Of(const ChannelRecord& calls, uint32_t owner);

 private:
  // All of one owner's records. The rest is worked out when it is first needed.
  struct Party {
    std::vector<Requests> clients;
    std::vector<const ChannelRecord*> calls;
    Offset recorded_until = kWholeSpan;
    // The end of each of its clients' waits, rising, with the earliest beginning of that and all later ones.
    std::vector<std::pair<Offset, Offset>> waits;
    std::optional<Lead> as_server;

    bool Covers(const Silence& silence);
  };

  Party& PartyOf(uint32_t owner);
  std::vector<Silence> SilencesOf(const ChannelRecord& record) const;
  Lead OfClient(const ChannelRecord& calls, uint32_t owner);

  const HostOwners& owners_;
  std::span<const Batch> batches_;
  absl::flat_hash_set<Path> opened_;  // those with connections that began in the span
  absl::node_hash_map<uint32_t, Party> parties_;
  absl::flat_hash_map<uint32_t, size_t> messages_;  // by owner
};

}  // namespace ripplemap
