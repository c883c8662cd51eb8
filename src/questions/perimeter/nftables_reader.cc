#include "questions/perimeter/nftables_reader.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>

#include "plumbing/base/error.h"
#include "questions/perimeter/nftables.h"

namespace ripplemap::perimeter {
namespace {

using Words = std::span<const std::string_view>;

constexpr uint32_t Bit(Probe::Way way) { return 1U << way; }
constexpr uint32_t kForwarded = Bit(Probe::kToContainer) | Bit(Probe::kFromContainer);
constexpr std::string_view kAskingChain = "asking_";
constexpr size_t kWordsQuoted = 16;

// A line's end becomes ";". Quotes and comments are dropped.
std::vector<std::string_view> Split(std::string_view text) {
  std::vector<std::string_view> words;
  for (size_t at = 0; at < text.size();) {
    const char c = text[at];
    size_t end = at + 1;
    if (c == '#') {
      end = text.find('\n', at);
    } else if (c == '"') {
      end = std::min(text.find('"', at + 1), text.size() - 1) + 1;
      const std::string_view quoted = text.substr(at + 1, end - at - 2);
      words.push_back(quoted.find_first_of("{};") == std::string_view::npos ? quoted : "text");
    } else if (std::string_view("{}(),;\n").find(c) != std::string_view::npos) {
      words.push_back(c == '\n' ? ";" : text.substr(at, 1));
    } else if (c != ' ' && c != '\t' && c != '\r') {
      end = text.find_first_of("{}(),;\n \t\r#\"", at);
      words.push_back(text.substr(at, end - at));
    }
    at = end;
  }
  return words;
}

// The runs of words between those `separator`s that are outside braces.
std::vector<Words> Parts(Words words, std::string_view separator) {
  std::vector<Words> parts;
  int depth = 0;
  for (size_t start = 0, i = 0; i <= words.size(); ++i) {
    if (i < words.size()) depth += (words[i] == "{") - (words[i] == "}");
    if (i < words.size() && (depth != 0 || words[i] != separator)) continue;
    if (i > start) parts.push_back(words.subspan(start, i - start));
    start = i + 1;
  }
  if (depth != 0) throw Error("a brace has no partner");
  return parts;
}

// One statement, read from left to right.
class Cursor {
 public:
  explicit Cursor(Words words) : all_(words), rest_(words) {}

  bool done() const { return rest_.empty(); }

  // Passes over the phrase if it comes next. In it, "*" stands for any word, and "tcp=6" for a name or the
  // number that `nft -n` prints for it.
  bool Take(absl::string_view phrase) {
    size_t count = 0;
    for (const absl::string_view word : absl::StrSplit(phrase, ' ')) {
      if (count == rest_.size()) return false;
      if (!Fits(rest_[count], {word.data(), word.size()})) return false;
      ++count;
    }
    rest_ = rest_.subspan(count);
    return true;
  }

  void Expect(absl::string_view phrase) { Require(Take(phrase)); }

  std::string Word() {
    Require(!done());
    return std::string(std::exchange(rest_, rest_.subspan(1)).front());
  }

  // The next word, or all within the braces that come next.
  Words Group() {
    int depth = 0;
    size_t count = 0;
    do {
      Require(count < rest_.size());
      depth += (rest_[count] == "{") - (rest_[count] == "}");
      ++count;
    } while (depth > 0);
    const Words group = std::exchange(rest_, rest_.subspan(count)).first(count);
    return count == 1 ? group : group.subspan(1, count - 2);
  }

  void Require(bool understood) const {
    if (understood) return;
    throw Error("Ripplemap can't tell what {:?} does",
                fmt::format("{}", fmt::join(all_.first(std::min(all_.size(), kWordsQuoted)), " ")));
  }

 private:
  static bool Fits(std::string_view word, std::string_view pattern) {
    if (pattern == "*" || word == pattern) return true;
    const size_t sign = pattern.find('=');
    return sign != std::string_view::npos && !pattern.ends_with('=') &&
           (word == pattern.substr(0, sign) || word == pattern.substr(sign + 1));
  }

  Words all_;
  Words rest_;
};

uint16_t ReadPort(const Cursor& in, const std::string& text) {
  uint32_t port = 0;
  in.Require(absl::SimpleAtoi(text, &port) && port <= UINT16_MAX);
  return static_cast<uint16_t>(port);
}

Action ReadAction(Cursor& in) {
  if (in.Take("accept")) return {Action::kAccept};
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
    set.ports.emplace_back(ReadPort(in, ends.first), ReadPort(in, ends.second.empty() ? first : ends.second));
  } else if (in.Take(".")) {
    in.Require(range->first == range->last);
    Action& action = set.by_socket[{range->first, ReadPort(in, in.Word())}];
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
  for (const Words part : Parts(list, ",")) {
    for (const Words element : Parts(part, ";")) ReadElement(Cursor(element), set);
  }
}

// The kernel fills these kinds of set, and the rules that look them up are understood without them.
bool IsLearned(const std::string& set) {
  return set == "here" || set.starts_with("asked_") || set.starts_with("suspects_") ||
         set.starts_with("wired_");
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
           in_.Take("log") || in_.Take("comment *") || in_.Take("ct state new=0x8") ||
           in_.Take("meta priority set *");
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
    if (in_.Take("iif != lo") || in_.Take(fmt::format("meta priority != {}", kMachineTag))) return true;
    if (in_.Take(fmt::format("meta priority {}", kMachineTag))) return On(0);
    if (in_.Take("fib daddr type broadcast=3")) return On(0);
    if (in_.Take("fib saddr type != local=2")) return On(~Bit(Probe::kFromHost));
    if (in_.Take("fib daddr type local=2")) return On(Bit(Probe::kToHost));
    if (in_.Take("fib saddr type local=2")) return On(Bit(Probe::kFromHost));
    if (in_.Take("fib daddr type unicast=1") || in_.Take("fib daddr type != local=2"))
      return On(~Bit(Probe::kToHost));
    if (in_.Take("fib daddr . iif oif missing=0") || in_.Take("fib daddr . iif check missing=0"))
      return On(kForwarded | Bit(Probe::kToHost));
    return (in_.Take("meta iifkind { bridge , veth }") || in_.Take("meta iifkind { veth , bridge }")) &&
           On(Bit(Probe::kFromContainer));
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

// Such a rule only carries out after NAT what a service's chain has decided.
bool HandlesSuspects(Words rule) {
  const bool tagged = Cursor(rule).Take("meta priority");
  return (tagged && (rule.back() == "tagged" || rule.back() == "untag")) ||
         std::ranges::any_of(rule, [](std::string_view word) { return word.starts_with("@suspects_"); });
}

// No probe comes from a machine on a bridge's wire.
bool HandlesWiredMachines(Words rule) {
  return std::ranges::any_of(rule, [](std::string_view word) { return word.starts_with("@wired_"); });
}

void ReadChain(Words body, Chain& chain, Table& table) {
  for (const Words statement : Parts(body, ";")) {
    Cursor in(statement);
    if (in.Take("type filter hook")) {
      chain.hook = in.Word();
      in.Require(chain.hook != "ingress");
    } else if (in.Take("policy")) {
      chain.accepts = in.Take("accept");
    } else if (!HandlesSuspects(statement) && !HandlesWiredMachines(statement)) {
      chain.rules.push_back(RuleReader(statement, table).Read());
    }
  }
}

void ReadTable(Words body, Table& table) {
  for (const Words statement : Parts(body, ";")) {
    Cursor in(statement);
    const bool chain = in.Take("chain");
    in.Require(chain || in.Take("set") || in.Take("map"));
    const std::string name = in.Word();
    const Words block = in.Group();
    in.Require(in.done());
    if (chain) {
      ReadChain(block, table.chains[name], table);
      in.Require(!name.starts_with(kAskingChain) || !table.chains[name].Decides());
    } else if (!IsLearned(name)) {
      ReadSet(block, table.sets[name]);
    }
  }
}

}  // namespace

Ruleset ReadNftables(std::string_view text, const std::string& name) {
  const std::string wanted = "ripplemap_" + name;
  const std::vector<std::string_view> words = Split(text);
  std::optional<Table> table;
  for (const Words statement : Parts(words, ";")) {
    Cursor in(statement);
    if (in.Take("delete table inet " + wanted) || in.Take("flush ruleset")) {
      table.reset();
    } else if (in.Take("table inet " + wanted)) {
      if (!table) table.emplace();
      if (!in.done()) ReadTable(in.Group(), *table);
    } else if (!in.Take("table")) {
      in.Require(std::ranges::count(statement, wanted) == 0);
    }
  }
  if (!table) throw Error("there is no table {}; if it has another name, pass --name", wanted);
  return Ruleset(std::move(*table));
}

}  // namespace ripplemap::perimeter
