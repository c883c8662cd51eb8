#include "questions/perimeter/nftables_reader.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "plumbing/base/error.h"
#include "questions/perimeter/nft_listing.h"

namespace ripplemap::perimeter {
namespace {

using nft::Cursor;
using nft::Parts;
using nft::Words;

constexpr uint32_t Bit(Probe::Way way) { return 1U << way; }
constexpr uint32_t kFromContainers = Bit(Probe::kFromContainer) | Bit(Probe::kMasqueraded);
constexpr std::string_view kAskingChain = "asking_";

Action ReadAction(Cursor& in) {
  if (in.Take("accept") || in.Take("goto suspect")) return {Action::kAccept};
  if (in.Take("return")) return {Action::kReturn};
  if (in.Take("jump")) return {Action::kJump, in.Word()};
  if (in.Take("goto")) return {Action::kGoto, in.Word()};
  in.Require(in.Take("drop") || in.Take("reject with * type *") || in.Take("reject with * *") ||
             in.Take("reject"));
  return {Action::kRefuse};
}

void ReadElement(Cursor in, Elements& set) {
  const std::string first = in.Word();
  const std::optional<AddressRange> range = AddressRange::Parse(first);
  if (!range) {
    const std::pair<std::string, std::string> ends = absl::StrSplit(first, absl::MaxSplits('-', 1));
    set.ports.emplace_back(in.Port(ends.first), in.Port(ends.second.empty() ? first : ends.second));
  } else if (in.Take(".")) {
    in.Require(range->first == range->last);
    Action& action = set.by_socket[{range->first, in.Port(in.Word())}];
    if (in.Take(":")) action = ReadAction(in);
  } else {
    set.addresses.Add(*range);
    if (in.Take(":")) {
      in.Require(range->first == range->last);
      set.by_address[range->first] = ReadAction(in);
    }
  }
  in.Require(in.done());
}

void ReadElements(Words list, Elements& set) {
  for (const Words element : nft::ElementsOf(list)) ReadElement(Cursor(element), set);
}

// Release 0.3 carried its verdicts past NAT, and told of machines behind a bridge, by such sets and by the
// packet's priority. No probe meets those rules, and its chain `suspect` lets a call go on to NAT.
bool IsNoteOf03(std::string_view word) {
  return word.find("suspects_") <= 1 || word.find("wired_") <= 1 || word == "tagged" || word == "untag";
}

// The kernel fills these kinds of set, and the rules that look them up are understood without them.
bool IsLearned(const std::string& set) { return set == "here" || set.starts_with("asked_"); }

bool IsOwnSet(std::string_view set) {
  return set == fmt::format("{}_ip", kOwnSet) || set == fmt::format("{}_ip6", kOwnSet);
}

void ReadSet(Words body, Elements& set) {
  for (const Words statement : Parts(body, ";")) {
    Cursor in(statement);
    if (in.Take("elements =")) {
      ReadElements(in.Group(), set);
    } else {
      in.Require(in.Take("type") || in.Take("size") || in.Take("flags interval") || in.Take("comment"));
    }
  }
}

// Reads one rule, clause by clause.
class RuleReader {
 public:
  RuleReader(Words words, Table& table) : in_(words), table_(table) {}

  Rule Read() && {
    while (!in_.done()) {
      if (TakeNote()) continue;
      in_.Require(!decided_);
      if (TakeKind() || TakeRoute() || TakeMark() || TakeAddress() || TakePort()) continue;
      rule_.action = ReadAction(in_);
      decided_ = true;
    }
    in_.Require(!limited_ || (!decided_ && rule_.learned.empty()));
    return std::move(rule_);
  }

 private:
  // What changes nothing for a call's first packet.
  bool TakeNote() {
    if (in_.Take("limit rate * burst * packets") || in_.Take("limit rate *")) return limited_ = true;
    if (in_.Take("update")) {
      in_.Require(in_.Word().starts_with("@asked_"));
      return !in_.Group().empty();
    }
    return in_.Take("counter packets * bytes *") || in_.Take("counter") || in_.Take("log prefix *") ||
           in_.Take("log") || in_.Take("comment *") || in_.Take("ct state new=0x8");
  }

  bool Only(bool udp) {
    (udp ? rule_.tcp : rule_.udp) = false;
    return true;
  }

  bool On(uint32_t ways) {
    rule_.ways &= ways;
    return true;
  }

  bool TakeKind() {
    if (in_.Take("tcp flags & ( syn=0x2 | ack=0x10 ) == syn=0x2") ||
        in_.Take("tcp flags syn=0x2 / syn=0x2 , ack=0x10") || in_.Take("meta l4proto tcp=6"))
      return Only(/*udp=*/false);
    return in_.Take("meta l4proto udp=17") && Only(/*udp=*/true);
  }

  bool TakeRoute() {
    if (in_.Take("iif != lo") || in_.Take("meta priority != fffe:0")) return true;
    if (in_.Take("meta priority fffe:0 meta priority set none")) return true;
    if (in_.Take("fib daddr type broadcast=3")) return On(0);
    // These pick out a call to the host's own container, which is no egress.
    if (in_.Take("rt ip nexthop @containers_ip") || in_.Take("rt ip6 nexthop @containers_ip6")) return On(0);
    if (rule_.ways == 0 && (in_.Take("oif lo") || in_.Take("meta oifkind { * , * }") ||
                            in_.Take("fib saddr . oif type != local=2")))
      return true;
    if (in_.Take("iifname *")) return On(kFromContainers);
    if (in_.Take("fib saddr type != local=2")) return On(~Bit(Probe::kFromHost));
    if (in_.Take("fib daddr type local=2")) return On(Bit(Probe::kToHost));
    if (in_.Take("fib saddr type local=2")) return On(Bit(Probe::kFromHost));
    if (in_.Take("fib daddr type unicast=1") || in_.Take("fib daddr type != local=2"))
      return On(~Bit(Probe::kToHost));
    if (in_.Take("fib daddr . iif oif missing=0") || in_.Take("fib daddr . iif check missing=0"))
      return On(~Bit(Probe::kFromHost));
    if (!in_.Take("meta iifkind { bridge , veth }") && !in_.Take("meta iifkind { veth , bridge }"))
      return false;
    return On(in_.Take("fib saddr type local=2") ? Bit(Probe::kMasqueraded) : kFromContainers);
  }

  // "meta mark & 0 | N" is the constant N. The listing has N for the 0, which comes to the same.
  uint32_t ReadMark() {
    const auto number = [this] {
      const std::string text = in_.Word();
      uint32_t value = 0;
      in_.Require(text.starts_with("0x") ? absl::SimpleHexAtoi(text, &value)
                                         : absl::SimpleAtoi(text, &value));
      return value;
    };
    const uint32_t kept = number();
    in_.Expect("|");
    const uint32_t mark = number();
    in_.Require((kept & ~mark) == 0);
    return mark;
  }

  bool TakeMark() {
    if (!in_.Take("meta mark &")) return false;
    const uint32_t mark = ReadMark();
    if (in_.Take("!= @here fib saddr type local=2 add @here { meta mark &")) {
      in_.Require(ReadMark() == mark && in_.Take("}") && in_.done());
      rule_.learned.insert(mark);
      return On(Bit(Probe::kFromHost));
    }
    in_.Require(in_.Take("== @here") || in_.Take("@here"));
    rule_.needed.insert(mark);
    return true;
  }

  bool TakeAddress() {
    if (in_.Take("ip")) {
      rule_.v6 = false;
    } else if (in_.Take("ip6")) {
      rule_.v4 = false;
    } else {
      return false;
    }
    // A reply to the service's own datagram is no call.
    if (in_.Take("saddr . udp sport . * daddr . udp dport")) {
      in_.Require(in_.Word().starts_with("@asked_"));
      return On(0);
    }
    if (in_.Take("saddr")) return Lookup(Match::kSource);
    if (in_.Take("daddr . tcp dport")) return Only(/*udp=*/false) && Lookup(Match::kSocket);
    if (in_.Take("daddr . udp dport")) return Only(/*udp=*/true) && Lookup(Match::kSocket);
    in_.Expect("daddr");
    return Lookup(Match::kDestination);
  }

  bool TakePort() {
    if (in_.Take("tcp dport")) return Only(/*udp=*/false) && Lookup(Match::kPort);
    if (in_.Take("udp dport")) return Only(/*udp=*/true) && Lookup(Match::kPort);
    if (!in_.Take("udp sport vmap")) return false;
    // A client's port is unknown, so this must decide nothing.
    for (const Words element : Parts(in_.Group(), ",")) {
      Cursor jump(element);
      jump.Take(";");
      jump.Expect("* : jump");
      jump.Require(jump.Word().starts_with(kAskingChain));
    }
    return limited_ = true;
  }

  bool Lookup(Match::Field field) {
    Match match = {.field = field, .negated = in_.Take("!="), .decides = in_.Take("vmap")};
    in_.Require(!match.decides || (!match.negated && (field == Match::kSource || field == Match::kSocket)));
    decided_ = match.decides;
    const Words value = in_.Group();
    if (value.size() == 1 && value[0].starts_with('@')) {
      match.set = value[0].substr(1);
    } else {
      match.set = fmt::format("{}{}", kUnnamedSet, table_.sets.size());
      ReadElements(value, table_.sets[match.set]);
    }
    rule_.matches.push_back(std::move(match));
    return true;
  }

  Cursor in_;
  Table& table_;
  Rule rule_;
  bool decided_ = false;
  bool limited_ = false;  // it matches only some of the packets that meet its conditions
};

// Such rules judge a call to a shared address after NAT, as its service's chain does at a host that has it.
bool IsAfterNat(std::string_view word) { return word.starts_with("dialed"); }

bool IsSkipped(std::string_view word) { return IsAfterNat(word) || IsNoteOf03(word); }

void ReadChain(Words body, Chain& chain, Table& table) {
  for (const Words statement : Parts(body, ";")) {
    Cursor in(statement);
    if (in.Take("type filter hook")) {
      chain.hook = in.Word();
      in.Require(chain.hook != "ingress");
    } else if (in.Take("policy")) {
      chain.accepts = in.Take("accept");
    } else if (std::ranges::none_of(statement, IsSkipped)) {
      chain.rules.push_back(RuleReader(statement, table).Read());
    }
  }
}

Ruleset ReadTable(const nft::ListedTable& listed) {
  Table table = {.host = listed.host};
  for (const nft::ListedTable::Item& item : listed.items) {
    if (IsSkipped(item.name) || item.name == "suspect" || IsLearned(item.name)) continue;
    if (!item.is_chain) {
      ReadSet(item.body, table.sets[item.name]);
      if (IsOwnSet(item.name)) table.hosts.Add(table.sets[item.name].addresses);
      continue;
    }
    ReadChain(item.body, table.chains[item.name], table);
    Cursor(item.body).Require(!item.name.starts_with(kAskingChain) || !table.chains[item.name].Decides());
  }
  return Ruleset(std::move(table));
}

}  // namespace

std::vector<Ruleset> ReadNftables(std::string_view text, const std::string& name) {
  const nft::Listing listing(text, {.name = name});
  std::vector<Ruleset> rules;
  std::ranges::transform(listing.tables(), std::back_inserter(rules), ReadTable);
  return rules;
}

}  // namespace ripplemap::perimeter
