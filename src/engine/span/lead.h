#pragma once

#include <cstdint>

namespace ripplemap {

// What sets off a server's messages in one span. formats/records/leads.h finds it, for the calls of a client
// and for all requests to a server. Where two records differ, the higher value counts.
enum class Lead : uint8_t {
  kUntimed,   // the records have no message to judge by
  kClient,    // each follows its own client's request
  kPassedOn,  // a client waits only for its own clients, or a server relays between its clients
  kUnshown,   // the records neither show nor rule out the next
  kServer,    // a client waits for the server's word and then acts, or a server keeps others waiting for that
};

}  // namespace ripplemap
