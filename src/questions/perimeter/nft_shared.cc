#include "questions/perimeter/nft_shared.h"

#include <fmt/format.h>

#include <functional>

namespace ripplemap::perimeter::nft {
namespace {

// A set in which the kernel keeps something about suspects for a second. Its texts take the family's name as
// {0}, the field that numbers its packets as {1}, and the last four bytes of its source address as {2}.
struct Note {
  std::string_view name;
  std::string_view key;  // nft 1.0.6 can't list one with over four parts
  uint32_t size;
  std::string_view only;     // the packets that it is for
  std::string_view dropped;  // which of those that fit it are dropped
};

// The first that has room is used. None has the source port, which NAT may change while it keeps the address.
// Only a flood gets to the last two, and the very last has room for every backend.
constexpr Note kPacketNotes[] = {
    {.name = "tcp", .key = "{0} saddr . {0} daddr . tcp dport . tcp sequence", .size = 262144},
    {.name = "udp",
     .key = "{0} saddr . {0} daddr . @th,16,32 . {0} {1}",  // those bits are the port and the length
     .size = 262144,
     .only = "meta l4proto udp "},
    {.name = "client", .key = "{0} saddr . {0} daddr . meta l4proto . th dport", .size = 65535},
    {.name = "backend",
     .key = "{0} daddr . meta l4proto . th dport",
     .size = 65535,
     .dropped = "{0} saddr != @known_{0} fib saddr type != local "}};
// The priority that a suspect had before its tag. nft 1.0.6 aborts on a longer key.
constexpr Note kPriority = {.name = "priority", .key = "{2} . meta l4proto . th sport", .size = 65535};

std::string Fill(std::string_view text, const Family& family) {
  return fmt::format(fmt::runtime(text), family.match, family.v4 ? "id" : "flowlabel",
                     family.v4 ? "ip saddr" : "@nh,160,32");
}

std::string NameOf(const Note& note, const Family& family) {
  return fmt::format("suspects_{}_{}", note.name, family.match);
}

std::string Declare(std::string_view kind, const Note& note, const Family& family,
                    std::string_view value = "") {
  return Block(fmt::format("{} {}", kind, NameOf(note, family)),
               {fmt::format("typeof {}{}; size {}; flags dynamic,timeout; timeout 1s", Fill(note.key, family),
                            value, note.size)});
}

// A priority for each shared socket, so that a packet tells what was dialed.
class Tags {
 public:
  Tags(const Guards& guards, const std::string& name) {
    uint32_t tag = kFirst + std::hash<std::string>()(name) % kStarts;
    for (const auto& service : guards.shared) {
      for (const Destination& to : service.second) by_socket_.emplace_back(to, Text(tag++));
    }
  }

  const std::vector<std::pair<Destination, std::string>>& by_socket() const { return by_socket_; }
  std::string All() const {
    const std::string& first = by_socket_.front().second;
    return by_socket_.size() == 1 ? first : first + "-" + by_socket_.back().second;
  }
  static std::string OfAnyPerimeter() { return Text(kFirst) + "-" + Text(kFirst + kStarts + UINT16_MAX); }

 private:
  static constexpr uint32_t kFirst = 0xf0000000;
  static constexpr uint32_t kStarts = 0x0f000000;

  static std::string Text(uint32_t tag) { return fmt::format("{:x}:{:x}", tag >> 16, tag & 0xffff); }

  std::vector<std::pair<Destination, std::string>> by_socket_;
};

std::string SharedSets(const Guards& guards) {
  AddressSet shared, heard, known = guards.inside;
  for (HostId host = 0; host < guards.catalog.host_count(); ++host) {
    if (!guards.perimeter.graph().IsUnheard(host)) heard.Add(AddressSetOf(guards.catalog.OwnAddresses(host)));
  }
  known.Add(heard);
  for (const auto& [id, sockets] : guards.shared) {
    for (const Destination& to : sockets) shared.Add(AddressRange::Of(to.address));
    known.Add(guards.Admitted(guards.perimeter.members().at(id).clients));
    known.Add(guards.Admitted(guards.perimeter.members().at(id).one_way));
  }
  std::string out = AddressSets("shared", shared) + AddressSets("heard", heard) + AddressSets("known", known);
  for (const Family& family : kFamilies) {
    for (const Note& note : kPacketNotes) out += Declare("set", note, family);
    out += Declare("map", kPriority, family, " : meta priority");
  }
  return out;
}

std::string Tagging(const Tags& tags) {
  Lines tag, untag = {"meta priority set none"};
  for (const Family& family : kFamilies) {
    const std::string key = Fill(kPriority.key, family), map = NameOf(kPriority, family);
    const std::string_view only = family.v4 ? "meta nfproto ipv4" : "meta nfproto ipv6";
    // Another perimeter's tag must not be given back, since that one's turn to take it off may be over.
    tag.push_back(fmt::format("{} meta priority != none meta priority != {} add @{} {{ {} : meta priority }}",
                              only, Tags::OfAnyPerimeter(), map, key));
    untag.push_back(fmt::format("{} meta priority set {} map @{}", only, key, map));
  }
  for (const auto& [to, priority] : tags.by_socket()) {
    tag.push_back(fmt::format("{0} saddr != @heard_{0} {1}meta priority set {2} accept",
                              FamilyOf(to.address).match, At(to), priority));
  }
  tag.emplace_back("goto blocked");
  return Block("chain suspect", tag) + Block("chain untag", untag);
}

std::string AfterDnat(const Tags& tags) {
  Lines rules;
  for (const auto& [to, priority] : tags.by_socket())
    rules.push_back(fmt::format("meta priority {} {}goto untag", priority, At(to)));
  rules.emplace_back("fib daddr type local goto blocked");
  for (const Family& family : kFamilies) {
    for (const Note& note : kPacketNotes) {
      rules.push_back(fmt::format("{}update @{} {{ {} }} goto untag", note.only, NameOf(note, family),
                                  Fill(note.key, family)));
    }
  }
  rules.emplace_back("goto blocked");
  return Block("chain tagged", rules) + BaseChain("after_dnat", "prerouting", "dstnat + 5",
                                                  {fmt::format("meta priority {} goto tagged", tags.All())});
}

// Nothing can be rejected as late as postrouting.
std::string AfterSnat() {
  Lines rules;
  for (const Family& family : kFamilies) {
    for (const Note& note : kPacketNotes) {
      rules.push_back(fmt::format("{}{} @{} {}counter drop", note.only, Fill(note.key, family),
                                  NameOf(note, family), Fill(note.dropped, family)));
    }
  }
  return Block("chain unmasked", rules) +
         BaseChain("after_snat", "postrouting", "srcnat + 10",
                   {fmt::format("{} goto unmasked", kNewConnection), "meta l4proto udp goto unmasked"});
}

}  // namespace

std::string SharedChains(const Guards& guards, const std::string& name) {
  if (guards.shared.empty()) return "";
  const Tags tags(guards, name);
  return SharedSets(guards) + Block("chain passing", GuardedSocketRules(guards)) + Tagging(tags) +
         AfterDnat(tags) + AfterSnat();
}

}  // namespace ripplemap::perimeter::nft
