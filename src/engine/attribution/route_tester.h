#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <vector>

#include "engine/attribution/doors.h"
#include "engine/attribution/exchanges.h"
#include "engine/core/pair_tester.h"

namespace ripplemap {

// Proves one service's calls on one host, however late in a request they come. A route leads from a request
// to a call, from that call's reply to another call, and so on. Each such leg is a race.
//
// If another program makes the last call, then some leg passes from one program to another, and a hold on
// that leg's input leaves its output in place: the route "stays". So a round, in which every leg is held
// once, has at least one stay on average. The bet is that there are fewer.
class RouteTester {
 public:
  using Calls = absl::btree_map<ChannelKey, const Exchanges*>;
  using Tallies = absl::btree_map<ChannelKey, Tally>;  // by the channel of the last call

  // Bets on one span and then learns from it. `calls` are all that could be the service's. `work` is as in
  // LagHistogram::Add().
  Tallies Run(const Exchanges& requests, const Calls& calls, const Doors& doors, size_t work);

  // By the channel of the last call and the input: nats a second, if every message were a mark.
  absl::btree_map<std::pair<ChannelKey, ChannelKey>, double> Worth() const;

 private:
  // What follows one kind of input that a route has reached, on one channel.
  struct Link {
    PairTester pair;
    Offset first = 0;  // the lags at which a hold would leave few outputs
    Offset end = 0;
  };
  struct Leg {
    ChannelKey input = 0;
    double odds = 0;    // summed over this span's runs
    double credit = 0;  // marks that it is expected to have had, and that no round has used yet
  };
  struct Route {
    std::vector<Leg> legs;
    ChannelKey output = 0;
    absl::btree_map<ChannelKey, Route*> longer;  // by output
    // A run is a request that was followed to the end with no hold, and a win is one that won every race.
    uint32_t new_runs = 0;
    std::vector<double> new_wins;  // their weights
    double spans = 0;
    double runs = 0;
    double wins = 0;
    double rounds = 0;
    double stays = 0;
    bool wanted = false;   // its inputs should be held
    bool trusted = false;  // and it is bet on
  };
  class Walker;

  void Learn(const Stream& reached, const Calls& calls, size_t work);
  void ChooseRoutes(double untimed_inputs);
  static void CountRounds(Route& route, Tallies& tallies);

  absl::btree_map<ChannelKey, absl::btree_map<ChannelKey, Link>> links_;  // by input and output
  std::deque<Route> routes_;                                              // the first has no legs
};

}  // namespace ripplemap
