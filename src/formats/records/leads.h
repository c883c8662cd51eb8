// Finds which end of a connection sets off its exchanges.
//
// A dependency can run against a connection. A primary waits for the standby that dialed it, a dispatcher for
// its workers, and a gateway for the far end of a reverse tunnel. Both ends take turns there just as on a
// pool, but the idle time lies elsewhere. On a pool the client ends the long silences. Here the server ends
// them, and the client answers at once.
//
// So a server's message is a *summons* if the client's next, on any connection, follows sooner than the
// silence that the message ended. The server leads if the silences before summonses fill over half of the
// time, or are often longer than the mean gap between messages. A busy pool or a slow server does that too,
// but each of those waits lies within a wait of the client's own clients, and its connections rest in
// between. Such waits are only *passed on*.
//
// A broker leads its consumers too, yet nobody waits for them. The server's own records tell that apart:
// where somebody does wait, a wait that began shortly before a summons ends just after the response.
//
// A client that takes no requests and never rests has the very same records as a worker. The result can
// therefore make a suspect, but no claim.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <span>
#include <vector>

#include "formats/records/batch.h"
#include "formats/records/host_owners.h"

namespace ripplemap {

// For one host's span. The arguments must outlive it.
class Leads {
 public:
  Leads(const HostOwners& owners, std::span<const Batch> batches);

  // `owner` is the place of the owner that made the calls, or that took them.
  Lead Of(const ChannelRecord& calls, uint32_t owner);

 private:
  // A silence on one connection that the server ended.
  struct Wait {
    Offset begin = 0;
    Offset end = 0;

    Offset length() const { return end - begin; }
    Offset middle() const { return (begin + end) / 2; }
  };
  // The waits of an owner's own clients.
  struct Served {
    std::vector<Wait> waits;              // by rising end
    std::vector<Offset> earliest_begins;  // for each, of it and all later ones
    Offset recorded_until = kWholeSpan;

    bool Covers(Wait wait) const;
    bool AreReleased(Wait summons, Offset response) const;
  };

  void FindWaits(const ChannelRecord& record, std::vector<Wait>& waits);
  const Served& ServedBy(uint32_t owner);
  static bool NeverRests(const ChannelRecord& calls, Offset until);
  // These three judge `summonses_`, the first two up to that time.
  bool FillHalfOf(Offset time) const;
  bool ComeUnprompted(const ChannelRecord& calls, Offset time) const;
  bool KeepsOthersWaiting(const ChannelRecord& calls, const Served& served) const;

  const HostOwners& owners_;
  std::span<const Batch> batches_;
  std::bitset<UINT16_MAX + 1> new_ports_;  // of the clients of connections that began in the span
  absl::flat_hash_map<uint32_t, Served> served_;
  // These two only keep their memory from one record to the next.
  absl::flat_hash_map<uint16_t, Offset> last_message_;
  std::vector<Wait> summonses_;
};

}  // namespace ripplemap
