#include "questions/perimeter/ruleset.h"

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/request_scope.h"

namespace ripplemap::perimeter {
namespace {

constexpr int kDeepestJump = 16;                       // the kernel's limit
constexpr std::string_view kLeavingChain = "leaving";  // it also judges calls that a host forwards

std::vector<std::string> HooksOn(Probe::Way way) {
  if (way == Probe::kToHost) return {"prerouting", "input"};
  if (way == Probe::kFromHost) return {"output", "postrouting"};
  return {"prerouting", "forward", "postrouting"};
}

template <typename Key>
const Action* Find(const absl::flat_hash_map<Key, Action>& actions, const Key& key) {
  const auto found = actions.find(key);
  return found == actions.end() ? nullptr : &found->second;
}

}  // namespace

bool Chain::Decides() const {
  return std::ranges::any_of(rules, [](const Rule& rule) {
    return rule.action.kind != Action::kNone || std::ranges::any_of(rule.matches, &Match::decides);
  });
}

// Takes a set of sources through the chains, and splits it wherever a rule tells them apart.
class Ruleset::Walk {
 public:
  // It puts what the rules learn in `learned`, if that is given.
  Walk(const Ruleset& ruleset, const Marks& machine, const Probe& probe, Marks* learned = nullptr)
      : ruleset_(ruleset), table_(ruleset.table_), machine_(machine), probe_(probe), learned_(learned) {}

  AddressSet Pass(AddressSet sources) {
    for (const std::string& hook : HooksOn(probe_.way)) {
      for (auto [next, end] = ruleset_.chains_by_hook_.equal_range(hook); next != end; ++next) {
        const Chain& chain = table_.chains.at(next->second);
        const AddressSet undecided = Run(chain, std::move(sources));
        sources = std::exchange(accepted_, {});
        if (chain.accepts) sources.Add(undecided);
      }
    }
    return sources;
  }

 private:
  // Returns the sources that come back with no verdict.
  AddressSet Run(const Chain& chain, AddressSet sources) {
    AddressSet returned;
    for (const Rule& rule : chain.rules) {
      RequestScope::Check();
      if (sources.empty()) break;
      if (Applies(rule)) Apply(rule, sources, returned);
    }
    returned.Add(sources);
    return returned;
  }

  // A source that has come back from a chain would do so again, so no number of jumps takes it through twice.
  AddressSet Enter(const std::string& name, const AddressSet& sources) {
    const Chain& chain = table_.chains.at(name);
    AddressSet& known = came_back_[&chain];
    known.Add(Run(chain, sources.Without(known)));
    return sources.Within(known);
  }

  bool Applies(const Rule& rule) const {
    return (rule.ways >> probe_.way & 1) != 0 && (probe_.to.address.IsV4() ? rule.v4 : rule.v6) &&
           (probe_.to.udp ? rule.udp : rule.tcp) && std::ranges::includes(machine_, rule.needed) &&
           std::ranges::all_of(rule.matches, [this](const Match& match) {
             return match.field == Match::kSource || Holds(match) != match.negated;
           });
  }

  bool Holds(const Match& match) const {
    const Elements& set = table_.sets.at(match.set);
    const Destination& to = probe_.to;
    if (match.field == Match::kSocket) return set.by_socket.contains({to.address, to.port});
    if (match.field == Match::kDestination) return set.addresses.Covers(AddressRange::Of(to.address));
    return std::ranges::any_of(
        set.ports, [&](const auto& range) { return range.first <= to.port && to.port <= range.second; });
  }

  void Apply(const Rule& rule, AddressSet& sources, AddressSet& returned) {
    if (learned_ == nullptr && rule.matches.size() == 1 && rule.matches[0].decides &&
        ruleset_.learning_maps_.contains(rule.matches[0].set))
      return;
    AddressSet taken = sources;
    for (const Match& match : rule.matches) {
      if (match.field != Match::kSource) continue;
      const AddressSet& listed = table_.sets.at(match.set).addresses;
      taken = match.negated ? taken.Without(listed) : taken.Within(listed);
    }
    if (taken.empty()) return;
    if (learned_ != nullptr) learned_->insert(rule.learned.begin(), rule.learned.end());
    if (rule.matches.empty() || !rule.matches.back().decides)
      return Act(rule.action, taken, sources, returned);

    const Elements& map = table_.sets.at(rule.matches.back().set);
    if (rule.matches.back().field == Match::kSocket)
      return Act(*Find(map.by_socket, {probe_.to.address, probe_.to.port}), taken, sources, returned);
    for (const AddressRange& one : taken.Ranges())
      Act(*Find(map.by_address, one.first), AddressSet(one), sources, returned);
  }

  void Act(const Action& action, const AddressSet& taken, AddressSet& sources, AddressSet& returned) {
    if (action.kind == Action::kNone) return;
    sources = sources.Without(taken);
    if (action.kind == Action::kAccept) accepted_.Add(taken);
    if (action.kind == Action::kReturn) returned.Add(taken);
    if (action.kind == Action::kJump) sources.Add(Enter(action.chain, taken));
    if (action.kind == Action::kGoto) returned.Add(Enter(action.chain, taken));
  }

  const Ruleset& ruleset_;
  const Table& table_;
  const Marks& machine_;
  const Probe& probe_;
  Marks* learned_;
  std::map<const Chain*, AddressSet> came_back_;
  AddressSet accepted_;  // by the base chain that is running
};

Ruleset::Ruleset(Table table) : table_(std::move(table)) {
  std::map<std::pair<std::string, bool>, int> deepest;
  for (const auto& [name, chain] : table_.chains) {
    if (chain.hook.empty()) continue;
    chains_by_hook_.emplace(chain.hook, name);
    Survey(name, 1, std::ranges::count(HooksOn(Probe::kFromHost), chain.hook) > 0, deepest);
  }
}

void Ruleset::Survey(const std::string& chain, int depth, bool sending,
                     std::map<std::pair<std::string, bool>, int>& deepest) {
  if (!table_.chains.contains(chain)) throw Error("there is no chain {:?}", chain);
  if (depth > kDeepestJump) throw Error("jumps to chain {:?} go too deep", chain);
  int& reached = deepest[{chain, sending}];
  if (reached >= depth) return;
  reached = depth;
  const auto follow = [&](const Action& action) {
    RequestScope::Check();
    if (!action.chain.empty()) Survey(action.chain, depth + 1, sending, deepest);
  };
  for (const Rule& rule : table_.chains.at(chain).rules) {
    follow(rule.action);
    if (sending || rule.action.chain == kLeavingChain)
      egress_marks_.insert(rule.needed.begin(), rule.needed.end());
    for (const Match& match : rule.matches) {
      const auto set = table_.sets.find(match.set);
      if (set == table_.sets.end()) throw Error("there is no set {:?}", match.set);
      if (!match.decides) continue;
      if (match.field == Match::kSource &&
          set->second.by_address.size() != set->second.addresses.Ranges().size())
        throw Error("map {:?} has ranges of addresses", match.set);
      for (const auto& entry : set->second.by_address) follow(entry.second);
      for (const auto& entry : set->second.by_socket) follow(entry.second);
      const auto only_learns = [this](const auto& entry) {
        return entry.second.kind == Action::kJump && !table_.chains.at(entry.second.chain).Decides();
      };
      if (match.field == Match::kSource && std::ranges::all_of(set->second.by_address, only_learns))
        learning_maps_.insert(match.set);
    }
  }
}

Marks Ruleset::MarksOf(const std::vector<Address>& addresses) const {
  if (!table_.hosts.empty() && AddressSetOf(addresses).Within(table_.hosts).empty()) return {kElsewhere};
  const Marks none;
  Marks marks;
  for (const Address& address : addresses) {
    if (const auto given = given_.find(address); given != given_.end()) return given->second;
    const Probe probe = {.way = Probe::kFromHost, .to = {.address = address}};
    Walk(*this, none, probe, &marks).Pass(AddressSet(AddressRange::Of(address)));
  }
  return marks;
}

Marks Ruleset::ForEgress(Marks machine) const {
  std::erase_if(machine,
                [this](uint32_t mark) { return mark != kElsewhere && !egress_marks_.contains(mark); });
  return machine;
}

AddressSet Ruleset::Passed(const Marks& machine, const Probe& probe, AddressSet sources) const {
  if (machine.contains(kElsewhere)) return sources;
  return Walk(*this, machine, probe).Pass(std::move(sources));
}

bool Ruleset::LacksElements() const {
  bool named = false;
  for (const auto& [name, set] : table_.sets) {
    if (name.starts_with(kUnnamedSet)) continue;
    if (!set.addresses.empty() || !set.ports.empty() || !set.by_socket.empty()) return false;
    named = true;
  }
  return named;
}

std::set<Destination> Ruleset::Sockets() const {
  std::set<Destination> sockets;
  for (const auto& [name, chain] : table_.chains) {
    for (const Rule& rule : chain.rules) {
      for (const Match& match : rule.matches) {
        const auto set = table_.sets.find(match.set);
        if (match.field != Match::kSocket || set == table_.sets.end()) continue;
        for (const auto& [socket, action] : set->second.by_socket)
          sockets.insert({socket.first, socket.second, rule.udp});
      }
    }
  }
  return sockets;
}

}  // namespace ripplemap::perimeter
