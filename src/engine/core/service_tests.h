#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "engine/core/channel_history.h"
#include "engine/core/pair_tester.h"
#include "engine/span/claim_key.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// All tests of one service on one host, where it has an owner to itself. Each pair of two of its channels is
// one:
//
//   input held       output that moves   proves
//   any other input  calls to B          it calls B
//   B's replies      any other output    it calls B
//   B's replies      its answers         it waits for B
class ServiceTests {
 public:
  explicit ServiceTests(ServiceId service) : service_(service) {}

  // `channels` are all of the owner's in the span, and may be none.
  void Analyze(SpanId span, std::span<const Channel* const> channels, const StreamMaker& maker,
               const pb::Briefing& briefing, pb::HostReport& report);
  void AddWishes(pb::Wishes& wishes) const;

 private:
  using Pair = std::pair<ChannelKey, ChannelKey>;  // the input and the output
  using Streams = absl::btree_map<ChannelKey, Stream>;
  struct Question {
    uint32_t spans = 0;                 // for which it has been open
    absl::InlinedVector<Pair, 8> best;  // its most telling tests, the best first
  };

  absl::InlinedVector<ClaimKey, 3> OpenClaimsOf(Pair pair) const;
  void UpdateQuestions(const pb::Briefing& briefing);
  // `messages` is how many the streams have.
  absl::flat_hash_map<Pair, Tally> Bet(const Streams& streams, size_t messages);
  void Report(const Streams& streams, const absl::flat_hash_map<Pair, Tally>& tallies,
              pb::HostReport& report) const;
  void Learn(const Streams& streams, size_t messages);
  void ChooseTests();

  ServiceId service_;
  ChannelHistory history_;
  absl::btree_map<ClaimKey, Question> questions_;
  absl::btree_map<Pair, std::unique_ptr<PairTester>> testers_;
};

}  // namespace ripplemap
