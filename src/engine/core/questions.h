#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "engine/core/channel_history.h"
#include "engine/core/pair_tester.h"

namespace ripplemap {

// What can be asked about a service and one callee B. Each pair of an input and an output is a test:
enum class Ask : uint8_t {
  kCalls,  // does any other input move the calls to B, or do B's replies move any other output?
  kWaits,  // do B's replies move the answers?
  kRelay,  // which input moves the calls to B? Its trials are worth relaying.
};

// The open questions of one service on one host, and the tests that answer them best.
//
// A wait is proved only by answers that are missing while a hold lasts. Later ones may just be queuing.
//
// A service with 100 callees has 10,000 pairs. Only each channel's few most promising pairs *lead*: they
// learn from every span, and have their laws fitted. The others take turns at that, so none is given up.
// With more than about 30 unproved callees, each is paired with only some of the others at a time, and keeps
// the pairs that promise most. All these choices rest on earlier spans, so they can cost only time.
class Questions {
 public:
  using Pair = std::pair<ChannelKey, ChannelKey>;  // the input and the output
  using Streams = absl::btree_map<ChannelKey, Stream>;
  struct Test {
    Pair pair;
    pb::Reading reading = pb::WHOLE;
    PairTester* tester = nullptr;
    Tally tally;  // from Bet(), until Learn()
  };
  struct Question {
    Micros age = 0;
    std::vector<Test> best;  // the most telling first
  };
  using Key = std::pair<ServiceId, Ask>;  // with the callee

  explicit Questions(ServiceId service) : service_(service) {}

  // Call it for every span. It opens those that are `wanted` of the callees in `history`, and closes the
  // rest.
  void Update(const ChannelHistory& history, absl::FunctionRef<bool(ServiceId, Ask)> wanted);
  // These two follow, in this order, if the span has traffic. `messages` is how many the streams have.
  void Bet(const Streams& streams, size_t messages);
  void Learn(const Streams& streams, size_t messages, const ChannelHistory& history);

  const absl::btree_map<Key, Question>& open() const { return open_; }
  // Null unless the pair serves an open question, and has a law.
  const PairTester* Promising(Pair pair) const;

 private:
  struct Entry {
    std::unique_ptr<PairTester> tester = std::make_unique<PairTester>();
    bool leads = true;
    bool excels = false;   // among the pairs of one of its channels
    uint32_t offered = 0;  // the last of `spans_` in which it was the pair's turn to exist
  };

  void Offer(Pair pair, const Streams& streams);
  void OfferPairs(const Streams& streams, const ChannelHistory& history);
  void ChooseLeaders(const ChannelHistory& history);
  absl::InlinedVector<Key, 4> ServedBy(Pair pair) const;
  void ChooseTests(const ChannelHistory& history);

  ServiceId service_;
  absl::btree_map<Key, Question> open_;
  absl::btree_map<Pair, Entry> testers_;
  uint32_t spans_ = 0;
};

}  // namespace ripplemap
