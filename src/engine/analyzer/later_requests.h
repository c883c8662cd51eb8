// An answer may leave before a call's reply, and a later request still wait for that call: on the same
// connection, as behind nginx's `mirror`, or for what the call fetches. That shows only when a request
// happens to come while the call is out, so this looks for such requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/depends/habits.h"
#include "engine/span/host_span.h"

namespace ripplemap {

// When each request made its first call, by the name of its answer.
using FirstCalls = absl::flat_hash_map<uint32_t, Offset>;

// Whether any connection carries a second request. Then only those on the same one can show that none waits.
bool KeepsConnections(const Channel& served);

// Counts the next request after `answer`, if it came before the reply of `row`.
void CountLaterRequest(const Channel& served, const Message& answer, const CallTrace& row,
                       bool on_same_connection, const FirstCalls& first_calls, LinkCounts& counts);

}  // namespace ripplemap
