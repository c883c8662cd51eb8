#include "roles/controller/server/joined_rules.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <map>

namespace ripplemap::controller {
namespace {

using google::protobuf::RepeatedPtrField;
using google::protobuf::util::MessageDifferencer;
using AdoptionRule = pb::Catalog::AdoptionRule;

std::string NameOf(const auto& rule) { return rule.name(); }

// The programs that it chooses.
std::string NameOf(AdoptionRule rule) {
  rule.clear_name();
  rule.clear_labels();
  rule.clear_holds();
  rule.clear_ignore();
  rule.clear_longest_request_ms();
  return "rule for {" + rule.ShortDebugString() + "}";
}

template <typename Rule>
bool AreSame(const RepeatedPtrField<Rule>& a, const RepeatedPtrField<Rule>& b) {
  return std::ranges::equal(a, b, MessageDifferencer::Equals);
}

template <typename Rule>
std::map<std::string, RepeatedPtrField<Rule>> ByName(const RepeatedPtrField<Rule>& rules) {
  std::map<std::string, RepeatedPtrField<Rule>> named;
  for (const Rule& rule : rules) *named[NameOf(rule)].Add() = rule;
  return named;
}

template <typename Rule>
RepeatedPtrField<Rule> Join(const RepeatedPtrField<Rule>& first, const RepeatedPtrField<Rule>& earlier,
                            const RepeatedPtrField<Rule>& later, const Overrule& overrule) {
  if (AreSame(later, first)) return earlier;
  if (AreSame(earlier, first)) return later;
  auto in_first = ByName(first);
  auto in_earlier = ByName(earlier);
  auto in_later = ByName(later);
  const auto later_changed = [&](const std::string& name) {
    return !AreSame(in_later[name], in_first[name]) && !AreSame(in_later[name], in_earlier[name]);
  };
  RepeatedPtrField<Rule> joined;
  for (const Rule& rule : earlier) {
    const std::string name = NameOf(rule);
    if (!later_changed(name)) {
      *joined.Add() = rule;
    } else if (!AreSame(in_earlier[name], in_first[name])) {
      overrule(name);
    }
  }
  for (const Rule& rule : later) {
    if (later_changed(NameOf(rule))) *joined.Add() = rule;
  }
  return joined;
}

}  // namespace

void JoinRules(const PartedCatalogs& catalogs, const Overrule& overrule, pb::Catalog& joined) {
  const auto& [first, earlier, later] = catalogs;
  *joined.mutable_never() = Join(first.never(), earlier.never(), later.never(), overrule);
  *joined.mutable_outside() = Join(first.outside(), earlier.outside(), later.outside(), overrule);
  auto& adopt = *joined.mutable_adopt() = Join(first.adopt(), earlier.adopt(), later.adopt(), overrule);
  if (AreSame(adopt, earlier.adopt()) || AreSame(adopt, later.adopt())) return;
  // No operator has put these in order, so no rule may hide a stricter one.
  for (const AdoptionRule::Holds holds : {AdoptionRule::WATCH, AdoptionRule::EXEMPT})
    std::stable_partition(adopt.begin(), adopt.end(),
                          [&](const auto& rule) { return rule.holds() == holds; });
}

}  // namespace ripplemap::controller
