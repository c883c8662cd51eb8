// A client may send a request's body some time after its header. A second request that doesn't wait for the
// first's reply looks the same, until both have had one. So a message is judged by its connection's earlier
// rounds, each of which is the client's messages in a row and then the server's.
#pragma once

#include "roles/agent/kernel/bpf/visit.h"

enum { kUsuallySplit = 3, kMostSplitRounds = 7 };

// For the start of a server's message. `invites` says that it may only ask for the body.
RIPPLE_INLINE void NoteServersMessage(struct Round* round, bool invites) {
  if (!invites || round->asked != 1) round->answers += round->answers < UINT8_MAX;
}

// For the start of each of a client's messages. One that is as long as the last is a request of its own.
RIPPLE_INLINE bool IsBody(const struct Visit* visit, struct Round* round) {
  if (round->answers != 0) {
    if (round->asked == 2 && round->answers == 1) {
      round->split += round->split < kMostSplitRounds;
    } else {
      round->split -= round->split > 0;
    }
    round->asked = round->answers = 0;
  }
  round->asked += round->asked < UINT8_MAX;
  return round->asked == 2 && round->split >= kUsuallySplit && visit->bytes != visit->previous_bytes;
}
