// What a table of nftables rules does to the first packet of a call. The answer, the dry run and the
// comparison all ask this, so none of them can differ from the rules' text.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "questions/perimeter/address_set.h"

namespace ripplemap::perimeter {

// A call, as one machine sees it.
struct Probe {
  // The last two are forwarded, and only the very last leaves with an address of the host's.
  enum Way : uint8_t { kToHost, kToContainer, kFromHost, kFromContainer, kMasqueraded };

  Way way = kToHost;
  Destination to;
};

// The numbers by which the model, or a table of release 0.3, knows the host that it is on.
using Marks = std::set<uint32_t>;
inline constexpr uint32_t kElsewhere = 0;  // marks a machine that a shared table is not for

struct Action {
  enum Kind : uint8_t { kNone, kAccept, kRefuse, kJump, kGoto, kReturn };

  Kind kind = kNone;
  std::string chain;
};

// The elements of a set or a map.
struct Elements {
  AddressSet addresses;
  std::vector<std::pair<uint16_t, uint16_t>> ports;  // the first and last of each range
  absl::flat_hash_map<Address, Action> by_address;
  absl::flat_hash_map<std::pair<Address, uint16_t>, Action> by_socket;
};

struct Match {
  enum Field : uint8_t { kSource, kDestination, kPort, kSocket };

  Field field = kSource;
  bool negated = false;
  bool decides = false;  // it is a map of actions
  std::string set;
};

// It acts on packets that meet all its conditions.
struct Rule {
  uint32_t ways = ~0U;  // a bit for each Probe::Way
  bool v4 = true;
  bool v6 = true;
  bool tcp = true;
  bool udp = true;
  Marks needed;
  std::vector<Match> matches;
  Marks learned;
  Action action;
};

struct Chain {
  std::string hook;  // empty unless it is a base chain
  bool accepts = true;
  std::vector<Rule> rules;

  // Whether any rule has an action.
  bool Decides() const;
};

// It starts the name of a set that has none in the text, and no other.
inline constexpr char kUnnamedSet = '#';

struct Table {
  std::optional<Address> host;  // of the one host that it is for
  AddressSet hosts;             // or of those that share it
  std::map<std::string, Chain> chains;
  std::map<std::string, Elements> sets;
};

class Ruleset {
 public:
  // Throws Error if a chain or a set is missing, or chains call each other in a ring.
  explicit Ruleset(Table table);

  const std::optional<Address>& host() const { return table_.host; }
  // A machine with one of these addresses has its marks, with no rule to teach it them.
  void Give(std::map<Address, Marks> marks) { given_ = std::move(marks); }
  // Those of a machine that sends from these addresses.
  Marks MarksOf(const std::vector<Address>& addresses) const;
  // Those of `sources` that the rules let through.
  AddressSet Passed(const Marks& machine, const Probe& probe, AddressSet sources) const;

  // Those of a machine's marks that rules on its own calls, or its containers', ask for.
  Marks ForEgress(Marks machine) const;

  // Whether it has named sets, and all are empty.
  bool LacksElements() const;

  // Every socket that a rule looks up.
  std::set<Destination> Sockets() const;

 private:
  class Walk;

  // Checks all that the chain leads to. `sending` is whether a host's own calls can get there.
  void Survey(const std::string& chain, int depth, bool sending,
              std::map<std::pair<std::string, bool>, int>& deepest);

  Table table_;
  std::multimap<std::string, std::string> chains_by_hook_;
  std::map<Address, Marks> given_;
  Marks egress_marks_;
  std::set<std::string> learning_maps_;  // by source, and leading only to chains that decide nothing
};

}  // namespace ripplemap::perimeter
