#pragma once

#include <cstdint>

#include "formats/netflow/decode/decoder.h"

namespace ripplemap::netflow {

enum class Continuity { kUnbroken, kFirst, kLoss, kRestart };

// Follows the sequence numbers of one stream: one domain's messages from one port.
//
// NetFlow v5 counts flows, v9 messages, and IPFIX data records. Real IPFIX exporters differ on whether
// options records count, and on whether a message's number includes its own records. Every rule that has
// fitted all messages since the last break stays in play, so one rule can't excuse a loss that the exporter's
// own shows.
class Sequence {
 public:
  Continuity Follow(const Message& message);

 private:
  static constexpr unsigned kAllRules = ~0U;

  unsigned FittingRules(const Message& message) const;

  std::optional<Message> last_;
  unsigned rules_ = kAllRules;
};

}  // namespace ripplemap::netflow
