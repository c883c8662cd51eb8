#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "formats/netflow/decode/decoder.h"

namespace ripplemap::netflow {

enum class Continuity {
  kUnbroken,
  kFirst,
  kLoss,
  kUnsure,  // a loss, unless the exporter numbers its messages in another way than has been assumed
  kRestart,
  kOvertaken,  // it was sent before the last one
  kRepeated,   // the network has delivered it before
};

// Follows the sequence numbers of one stream: one domain's messages from one port.
//
// NetFlow v5 counts flows, v9 messages, and IPFIX data records. Real IPFIX exporters differ on whether
// options records count, and on whether a message's number includes its own records. A loss can only lengthen
// a step, so a rule stays in play until a step is too short for it. The most standard rule in play decides.
class Sequence {
 public:
  Continuity Follow(const Message& message);

  // How many records have gone missing, or for NetFlow v9 how many messages. Call it several times a second.
  // A gap is given a moment to be filled or explained, except by the second form.
  uint64_t TakeMissing(Micros now);
  uint64_t TakeAllMissing();
  // If a step that passed for unbroken has turned out to be a loss, the export time before it.
  std::optional<Micros> TakeHiddenLoss() { return std::exchange(hidden_loss_, std::nullopt); }

  // Fills in the last message's numbers. Returns false if there has been none.
  bool Describe(pb::ExportAccount::Place& place) const;
  // A later message from another port, or with a lower number, is taken to be of a process that has started
  // since.
  static bool Continues(const pb::ExportAccount::Place& place, const Header& header) {
    return header.session == place.session() && header.sequence >= place.sequence();
  }
  // As TakeMissing, from such a place or else from the start of the new process, until a later message.
  static uint32_t MissingSince(const pb::ExportAccount::Place& place, const Message& message);

 private:
  static constexpr size_t kRules = 4;
  static constexpr unsigned kAllRules = (1U << kRules) - 1;
  static constexpr size_t kMostOvertaking = 64;  // messages
  using ByRule = std::array<uint32_t, kRules>;

  struct Gap {
    uint32_t from = 0;  // the numbers of the messages on each side
    uint32_t to = 0;
    ByRule missing{};
    uint64_t found_in = 0;  // by `followed_`
    std::optional<Micros> found_at;
  };
  // What a rule would have called lost, while a more standard one saw no gap.
  struct Overruled {
    uint64_t missing = 0;
    Micros since = 0;
  };
  struct Seen {
    uint32_t number = 0;
    uint64_t digest = 0;
  };

  static ByRule Steps(const Message& last, const Message& message);
  size_t Rule() const;
  std::optional<Continuity> FollowOld(const Message& message);
  Continuity FollowStep(const Message& message);
  bool IsExplained(const Gap& gap) const;
  void StartAfresh();

  std::optional<Message> last_;
  unsigned rules_ = kAllRules;
  uint64_t followed_ = 0;
  uint64_t missing_ = 0;
  std::optional<Micros> hidden_loss_;
  std::vector<Gap> gaps_;
  std::array<Overruled, kRules> overruled_{};
  std::array<Seen, kMostOvertaking> seen_{};
};

}  // namespace ripplemap::netflow
