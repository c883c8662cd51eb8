#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <memory>

#include "engine/core/pair_tester.h"
#include "engine/drives/sampling.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// The tests of `drives` from one instance, one for each service that its host calls.
//
// A connection's first few requests are often a handshake. The call then follows from each by way of its
// answer, so a swap there shows nothing. Each turn of a connection therefore has laws of its own, and a turn
// is passed over if the next one nearly always follows, and tells about as much.
class InstanceTests {
 public:
  using Calls = absl::btree_map<ServiceId, Stream>;  // the host's, by callee

  explicit InstanceTests(ServiceId service) : service_(service) {}

  // Call these two for each span. The first opens the tests that are `wanted` of its calls, and closes those
  // that are not. `swaps` are the instance's, by the records' clock, whose step is `tick`.
  void Update(const HostSpan& span, std::span<const Swap> swaps, const Calls& calls,
              absl::FunctionRef<bool(ServiceId)> wanted);
  void Run(std::span<const Swap> swaps, const Calls& calls, Offset tick, pb::HostReport& report);

  void AddWish(pb::Wishes& wishes) const;

 private:
  static constexpr size_t kTurns = Swap::kLastTurn + 1;
  struct Test {
    std::array<std::unique_ptr<PairTester>, kTurns> testers;  // null until the turn has had a request
    Micros age = 0;
  };

  void ChooseFirstTurn();
  // Evidence to expect from one swap, in nats.
  double Information(const Test& test) const;

  ServiceId service_;
  Sampling sampling_;
  std::array<double, kTurns> reported_{};  // lately
  uint8_t first_turn_ = 0;
  absl::btree_map<HostId, SpanId> clients_;  // when each was last seen
  absl::btree_map<ServiceId, Test> open_;    // by callee
};

}  // namespace ripplemap
