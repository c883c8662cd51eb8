#pragma once

#include <cstdint>

namespace ripplemap {

// Which end sets off the exchanges of some calls in one span. formats/records/leads.h finds it. Where two
// records differ, the higher value counts.
enum class Lead : uint8_t {
  kUntimed,  // the records show no message of the server's
  kClient,   // the client asks, and the server answers
  // In these two the client waits for the server's word, and then acts.
  kPassedOn,  // a client does so only for its own clients, or a server keeps nobody waiting for the response
  kServer,
};

}  // namespace ripplemap
