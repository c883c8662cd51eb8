#include "roles/controller/server/joined_rules.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <map>
#include <set>

namespace ripplemap::controller {
namespace {

using google::protobuf::RepeatedPtrField;
using google::protobuf::util::MessageDifferencer;
using AdoptionRule = pb::Catalog::AdoptionRule;

std::string NameOf(const auto& rule) { return rule.name(); }

std::string NameOf(const pb::Catalog::DeclaredCall& call) { return call.from() + " calls " + call.to(); }

// The programs that it chooses.
std::string NameOf(AdoptionRule rule) {
  rule.clear_name();
  rule.clear_labels();
  rule.clear_holds();
  rule.clear_ignore();
  rule.clear_longest_request_ms();
  return "rule for {" + rule.ShortDebugString() + "}";
}

bool Allows(const auto& /*rule*/) { return false; }
bool Allows(const pb::Catalog::DeclaredCall& /*call*/) { return true; }  // a perimeter admits its caller
bool Allows(const AdoptionRule& rule) { return rule.holds() == AdoptionRule::ALLOW; }

// What a catalog must have had, for the absence of this rule to be a removal.
std::string TraceOf(const auto& rule) { return NameOf(rule); }
std::string TraceOf(const AdoptionRule& rule) {
  return NameOf(rule) + AdoptionRule::Holds_Name(rule.holds());
}

template <typename Rule>
void KeepKnown(const RepeatedPtrField<Rule>& known, RepeatedPtrField<Rule>& rules) {
  std::set<std::string> traces;
  for (const Rule& rule : known) traces.insert(TraceOf(rule));
  const auto is_new = [&](const Rule& rule) { return !Allows(rule) && !traces.contains(TraceOf(rule)); };
  rules.erase(std::remove_if(rules.begin(), rules.end(), is_new), rules.end());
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
  const auto allows = [](const RepeatedPtrField<Rule>& rules) {
    return std::ranges::any_of(rules, [](const Rule& rule) { return Allows(rule); });
  };
  for (auto& [name, rules] : in_later) {
    const RepeatedPtrField<Rule>& other = in_earlier[name];
    if (other.empty() || allows(other) || !allows(rules) || AreSame(other, in_first[name]) ||
        AreSame(rules, in_first[name]))
      continue;
    overrule(name, /*of_later=*/true);
    rules = other;
  }
  const auto later_changed = [&](const std::string& name) {
    return !AreSame(in_later[name], in_first[name]) && !AreSame(in_later[name], in_earlier[name]);
  };
  RepeatedPtrField<Rule> joined;
  for (const Rule& rule : earlier) {
    const std::string name = NameOf(rule);
    if (!later_changed(name)) {
      *joined.Add() = rule;
    } else if (!AreSame(in_earlier[name], in_first[name])) {
      overrule(name, /*of_later=*/false);
    }
  }
  // Each side's rules keep their order. Where that leaves a choice, a rule that allows holds comes last.
  int place = 0;
  for (const Rule& rule : later) {
    const std::string name = NameOf(rule);
    if (!later_changed(name)) {
      const auto same = std::find_if(joined.begin() + place, joined.end(),
                                     [&](const Rule& other) { return NameOf(other) == name; });
      if (same != joined.end()) place = static_cast<int>(same - joined.begin()) + 1;
      continue;
    }
    while (Allows(rule) && place < joined.size() && in_later[NameOf(joined[place])].empty()) ++place;
    *joined.Add() = rule;
    std::rotate(joined.pointer_begin() + place++, joined.pointer_end() - 1, joined.pointer_end());
  }
  return joined;
}

}  // namespace

void JoinRules(const PartedCatalogs& catalogs, const Overrule& overrule, pb::Catalog& joined) {
  const auto& [first, earlier, later] = catalogs;
  *joined.mutable_never() = Join(first.never(), earlier.never(), later.never(), overrule);
  *joined.mutable_outside() = Join(first.outside(), earlier.outside(), later.outside(), overrule);
  *joined.mutable_adopt() = Join(first.adopt(), earlier.adopt(), later.adopt(), overrule);
  *joined.mutable_declared() = Join(first.declared(), earlier.declared(), later.declared(), overrule);
}

std::vector<std::string> DeclaredOnlyIn(const pb::Catalog& catalog, const pb::Catalog& other) {
  const auto kept = ByName(other.declared());
  std::vector<std::string> names;
  for (const auto& [name, calls] : ByName(catalog.declared())) {
    if (!kept.contains(name)) names.push_back(name);
  }
  return names;
}

void AddRules(const pb::Catalog& catalog, pb::Catalog& all) {
  all.mutable_never()->MergeFrom(catalog.never());
  all.mutable_outside()->MergeFrom(catalog.outside());
  all.mutable_adopt()->MergeFrom(catalog.adopt());
  all.mutable_declared()->MergeFrom(catalog.declared());
}

void KeepKnownRules(const pb::Catalog& known, pb::Catalog& first) {
  KeepKnown(known.never(), *first.mutable_never());
  KeepKnown(known.outside(), *first.mutable_outside());
  KeepKnown(known.adopt(), *first.mutable_adopt());
  KeepKnown(known.declared(), *first.mutable_declared());
}

}  // namespace ripplemap::controller
