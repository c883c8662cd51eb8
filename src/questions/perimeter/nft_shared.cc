#include "questions/perimeter/nft_shared.h"

#include <fmt/format.h>

#include "questions/perimeter/nftables.h"

namespace ripplemap::perimeter::nft {
namespace {

constexpr std::string_view kCall = "{0} saddr . {0} daddr . meta l4proto . th dport";
constexpr std::string_view kSuspectLimits = "size 65535; flags dynamic,timeout; timeout 1s";

}  // namespace

// A call to a shared address that is not the host's own may be translated here. If it is also masqueraded,
// as a container's is, its server takes it for this host's. So a caller that the records may know by
// another address is judged after NAT. Its packet carries a tag past the translation, and is refused if it
// has come to this host. If it goes on, routing resets the tag, so the translated call is noted, and is
// dropped if it leaves with its own source.
//
// An untagged call that fits such a note is a bystander, which dialed something else. It is spared by a tag
// of its own, for which the packet mark stands in during routing.
//
// All perimeters share the tags. So each step has its own hook priority, and every table takes it before
// any takes the next.
std::string SharedChains(const Guards& guards) {
  if (guards.shared.empty()) return "";
  AddressSet shared, heard;
  for (const auto& service : guards.shared) shared.Add(service.second);
  for (HostId host = 0; host < guards.catalog.host_count(); ++host) {
    if (!guards.perimeter.graph().IsUnheard(host)) heard.Add(AddressSetOf(guards.catalog.OwnAddresses(host)));
  }
  std::string out = AddressSets("shared", shared) + AddressSets("heard", heard);
  for (const Family& family : kFamilies) {
    for (const std::string_view stage : {"dialed", "led"}) {
      out += Set(fmt::format("set suspects_{}_{}", stage, family.match),
                 fmt::format("{0} . {0} . inet_proto . inet_service; {1}", family.type, kSuspectLimits), {});
    }
  }
  const auto for_both = [](std::string_view rule, Lines last = {}) {
    Lines rules;
    for (const Family& family : kFamilies) {
      rules.push_back(fmt::format(fmt::runtime(rule), fmt::arg("ip", family.match),
                                  fmt::arg("call", fmt::format(kCall, family.match)),
                                  fmt::arg("suspect", kSuspectTag), fmt::arg("bystander", kBystanderTag),
                                  fmt::arg("mark", kBystanderMark)));
    }
    rules.insert(rules.end(), last.begin(), last.end());
    return rules;
  };
  const auto first_packets = [](std::string_view chain) -> Lines {
    return {fmt::format("{} goto {}", kNewConnection, chain), fmt::format("meta l4proto udp goto {}", chain)};
  };
  const auto if_tagged = [](std::string_view tag, std::string_view action) {
    return fmt::format("meta priority {} {}", tag, action);
  };
  out += Block("chain passing", GuardedSocketRules(guards));
  out +=
      Block("chain suspect", for_both("{ip} saddr != @heard_{ip} update @suspects_dialed_{ip} {{ {call} }} "
                                      "meta priority set {suspect} accept",
                                      {"goto blocked"}));
  out += BaseChain("untranslated", "prerouting", "dstnat + 4",
                   for_both("meta priority {suspect} {call} @suspects_dialed_{ip} meta priority set none"));
  out += Block("chain led", for_both("fib daddr type != local update @suspects_led_{ip} {{ {call} }} accept",
                                     {"goto blocked"}));
  out += BaseChain("after_dnat", "prerouting", "dstnat + 5", {if_tagged(kSuspectTag, "goto led")});
  out += Block("chain bystander", for_both("{call} @suspects_led_{ip} meta priority != {suspect} "
                                           "meta mark 0 meta mark set {mark}"));
  out += BaseChain("before_routing", "prerouting", "dstnat + 6", first_packets("bystander"));
  out += BaseChain("after_routing", "forward", "raw",
                   for_both("meta mark {mark} {call} @suspects_led_{ip} "
                            "meta mark set 0 meta priority set {bystander}"));
  // Nothing can be rejected as late as postrouting.
  out += Block("chain unmasked",
               for_both("{call} @suspects_led_{ip} meta priority != {bystander} counter drop"));
  out += BaseChain("after_snat", "postrouting", "srcnat + 10", first_packets("unmasked"));
  return out + BaseChain("untag", "postrouting", "srcnat + 11",
                         {if_tagged(kSuspectTag, "meta priority set none"),
                          if_tagged(kBystanderTag, "meta priority set none")});
}

}  // namespace ripplemap::perimeter::nft
