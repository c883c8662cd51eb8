#include "formats/catalog_file/never_rules.h"

#include <algorithm>

#include "formats/catalog_file/fields.h"
#include "formats/catalog_file/text.h"
#include "plumbing/base/moment.h"

namespace ripplemap {

using Rule = pb::Catalog::NeverRule;

void CheckNeverRule(const Rule& rule) {
  if (rule.to().empty()) throw Error("needs either calls or depends_on");
  if (!rule.new_since().empty())
    catalog_file::Within("new_since", [&] { Moment::Parse(rule.new_since(), 0); });
  if (!rule.depends()) return;
  if (!rule.new_since().empty())
    throw Error("new_since: goes only with calls, since a dependency may be measured long after it began");
  if (std::ranges::count(rule.from(), kOutsideSelector) + std::ranges::count(rule.to(), kOutsideSelector) > 0)
    throw Error("{} goes only with calls, since only services are measured", kOutsideSelector);
}

namespace catalog_file {

void ReadNeverRule(const Tree& entry, pb::Catalog& catalog) {
  if (catalog.never_size() == kMostNeverRules) throw Error("there may be at most {} rules", kMostNeverRules);
  Rule rule;
  const auto read = [](const Tree& value, google::protobuf::RepeatedPtrField<std::string>& list) {
    const auto add = [&](std::string_view key, std::string_view text) {
      list.Add(fmt::format("{}={}", Trim(key), Trim(text)));
    };
    for (const Tree& item : Items(value)) {
      if (item.is_object()) {
        for (const auto& label : item.items()) add(label.key(), Text(label.value()));
        continue;
      }
      for (std::string& text : SplitList(Text(item))) {
        const size_t equals = text.find('=');
        equals == std::string::npos ? list.Add(std::move(text))
                                    : add(text.substr(0, equals), text.substr(equals + 1));
      }
    }
    if (list.empty()) throw Error("is empty");
  };
  const auto read_to = [&](const Tree& value, bool depends) {
    if (!rule.to().empty()) throw Error("a rule has either calls or depends_on, so make two");
    rule.set_depends(depends);
    read(value, *rule.mutable_to());
  };
  ReadFields(entry, {{"name", "name", true, [&](auto& v) { rule.set_name(std::string(Trim(Text(v)))); }},
                     {"from", "from", false, [&](auto& v) { read(v, *rule.mutable_from()); }},
                     {"calls", "call", false, [&](auto& v) { read_to(v, false); }},
                     {"depends_on", "dependson", false, [&](auto& v) { read_to(v, true); }},
                     {"except", "except", false,
                      [&](auto& v) {
                        if (!v.empty()) read(v, *rule.mutable_except());
                      }},
                     {"new_since", "newsince", false, [&](auto& v) { rule.set_new_since(Text(v)); }}});
  if (rule.name().empty()) throw Error("name: is empty");
  if (std::ranges::count(catalog.never(), rule.name(), &Rule::name) > 0)
    throw Error("name: is another rule's");
  CheckNeverRule(rule);
  *catalog.add_never() = std::move(rule);
}

Tree WriteNeverRule(const Rule& rule) {
  Tree entry = {{"name", rule.name()}};
  if (!rule.from().empty()) entry["from"] = rule.from();
  entry[rule.depends() ? "depends_on" : "calls"] = rule.to();
  if (!rule.except().empty()) entry["except"] = rule.except();
  if (!rule.new_since().empty()) entry["new_since"] = rule.new_since();
  return entry;
}

}  // namespace catalog_file
}  // namespace ripplemap
