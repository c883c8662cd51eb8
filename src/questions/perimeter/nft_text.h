// Pieces of an nftables script.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"
#include "questions/perimeter/address_set.h"

namespace ripplemap::perimeter::nft {

using Lines = std::vector<std::string>;

struct Family {
  bool v4;
  std::string_view match;
  std::string_view type;
};

inline constexpr Family kFamilies[] = {{true, "ip", "ipv4_addr"}, {false, "ip6", "ipv6_addr"}};
inline constexpr std::string_view kNewConnection = "tcp flags & (syn | ack) == syn";

const Family& FamilyOf(const Address& address);
std::string_view ProtocolOf(const Destination& to);

// Replaces any table of that family and name.
std::string Table(std::string_view family, std::string_view name, std::string_view body);
std::string Block(std::string_view head, const Lines& lines);
std::string Set(std::string_view head, std::string_view type, const Lines& elements);
// One for each family.
std::string AddressSets(std::string_view name, const AddressSet& addresses);
std::string BaseChain(std::string_view name, std::string_view hook, std::string_view priority, Lines rules);

// The constant by which the rules know some hosts.
std::string Mark(uint32_t mark);
// These two end with a space. The first is empty if the family has none of the addresses.
std::string Among(std::string_view field, const AddressSet& addresses, const Family& family);
std::string At(const Destination& to);

// Adds the rule for both families, whose names it takes as {0}.
void AddForBoth(const std::string& rule, Lines& rules);
void AddAdmitting(const AddressSet& clients, Lines& rules);

}  // namespace ripplemap::perimeter::nft
