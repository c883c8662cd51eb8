#pragma once

#include <cstdint>

namespace ripplemap {

// Which end sets off the exchanges of some calls in one span. formats/records/leads.h finds it. Where two
// records differ, the higher value counts.
enum class Lead : uint8_t {
  kUntimed,   // the records show no message of the server's
  kClient,    // the client asks, and the server answers
  kPassedOn,  // the client waits for its server's word only while its own clients wait for it
  kServer,    // the client waits for its server's word, and then acts
};

}  // namespace ripplemap
