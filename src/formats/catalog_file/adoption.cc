#include "formats/catalog_file/adoption.h"

#include <algorithm>
#include <regex>
#include <set>

#include "engine/catalog/program_names.h"
#include "formats/catalog_file/ports.h"
#include "formats/catalog_file/sheet.h"
#include "formats/catalog_file/text.h"

namespace ripplemap::catalog_file {
namespace {
using Rule = pb::Catalog::AdoptionRule;
using Fields = std::map<std::string, std::string>;

constexpr size_t kMostRules = 200'000;
constexpr std::array<const char*, 4> kHolds = {"", "watch", "allow", "exempt"};  // as Rule::Holds

// By a column's folded title. "skip" is for what tells of the host, and not of the service.
const std::map<std::string, std::set<std::string>> kColumns = {
    {"name", {"service", "services", "servicename", "name", "application", "applicationname", "app"}},
    {"host", {"host", "hosts", "hostname", "hostnames", "server", "servername", "fqdn"}},
    {"port", {"port", "ports", "tcpport", "serviceport", "portnumber"}},
    {"unit", {"unit", "systemdunit", "programunit"}},
    {"container", {"container", "containername", "programcontainer"}},
    {"command", {"command", "programcommand"}},
    {"holds", {"holds"}},
    {"longest_request", {"longestrequest"}},
    {"labels", {"labels", "label", "tags"}},
    {"skip",
     {"address", "addresses", "ip", "ips", "ipaddress", "ipaddresses", "site", "datacenter", "datacentre"}},
};

// These may well say where a row's program runs, though they choose nothing.
const std::set<std::string> kPlaceColumns = {
    "parent",    "device",       "devicename", "virtualmachine", "vm",         "node",
    "computer",  "computername", "machine",    "instance",       "runson",     "address",
    "addresses", "ip",           "ips",        "ipaddress",      "ipaddresses"};

// "" for a label's column.
std::string FieldOf(const std::string& title) {
  if (title.empty() || title.starts_with('#')) return "skip";
  const auto column =
      std::ranges::find_if(kColumns, [&](const auto& one) { return one.second.contains(FoldTitle(title)); });
  return column == kColumns.end() ? "" : column->first;
}

bool Chooses(const std::string& field) {
  return field == "host" || field == "port" || std::ranges::count(kProgramFields, field) > 0;
}

bool IsHeader(const CsvRow& row) {
  std::set<std::string> fields;
  for (const std::string& title : row) fields.insert(FieldOf(title));
  fields.erase("skip");
  return fields.size() >= 2 && std::ranges::any_of(fields, Chooses);
}

void CheckHeader(const CsvRow& header) {
  Fields titles;
  for (const std::string& title : header) {
    const std::string field = FieldOf(title);
    if (!field.empty() && field != "skip" && !titles.emplace(field, title).second)
      throw Error("columns \"{}\" and \"{}\" mean the same; start one's title with # to skip it",
                  titles[field], title);
  }
}

// A column that we don't understand may be the one that narrows a row, and only an operator's order may widen
// what is held. So a row that allows holds on all programs of a host must say nothing else of them, and one
// that allows them on all hosts must not seem to name a host.
void RequireAllowanceIsMeant(const CsvRow& header, const CsvRow& row, const Fields& fields) {
  const bool whole_hosts = std::ranges::none_of(
      fields, [](const auto& field) { return field.first != "host" && Chooses(field.first); });
  for (size_t i = 0; i < header.size(); ++i) {
    if (WithoutNoBreaks(row[i]).empty()) continue;
    if (!fields.contains("host") && kPlaceColumns.contains(FoldTitle(header[i]))) {
      throw Error(
          R"(allows holds on every host, but "{}" seems to name one. Give it a "host", which may be *)",
          header[i]);
    }
    const std::string field = FieldOf(header[i]);
    if (fields.contains("host") && whole_hosts && (field.empty() || field == "name")) {
      throw Error(
          R"(allows holds on every program of its host, but "{}" may mean only some. Give it a "port", )"
          R"("unit", "container" or "command". To mean all, give it the command *)",
          header[i]);
    }
  }
}

void ReadRow(const CsvRow& header, const CsvRow& row, pb::Catalog& catalog) {
  Fields fields;
  pb::Catalog::Service labelled;
  for (size_t i = 0; i < header.size(); ++i) {
    const std::string field = FieldOf(header[i]);
    const std::string cell = field == "port" ? row[i] : WithoutNoBreaks(row[i]);
    if (cell.empty() || field == "skip") continue;
    if (field.empty()) {
      AddLabel(LabelKey(header[i]), cell, labelled);
    } else if (IsFormulaError(cell)) {
      throw Error("{}: its formula failed with {}", field, cell);
    } else if (field == "labels") {
      AddLabels(cell, labelled);
    } else {
      fields[field] = cell;
    }
  }
  const auto make_label = [&](const char* field, const char* key) {
    if (auto cell = fields.extract(field)) AddLabel(key, cell.mapped(), labelled);
  };
  // "Unit" may well mean a business unit.
  if (fields.contains("port") && std::ranges::count(header, "unit", FoldTitle) > 0)
    make_label("unit", "unit");
  const auto choosers = std::ranges::count_if(fields, Chooses, &Fields::value_type::first);
  if (choosers == 0 && !fields.contains("holds")) return;  // it runs nowhere that we watch
  // A host's name for itself is not that of its every program.
  if (choosers == 1 && fields.contains("host")) make_label("name", "application");
  if (fields.contains("holds") && FoldKey(fields["holds"]) == kHolds[Rule::ALLOW])
    RequireAllowanceIsMeant(header, row, fields);
  Rule rule;
  *rule.mutable_labels() = labelled.labels();
  AddRules(fields, rule, catalog);
}

// A cell that only looks like a host would fit none, and leave its programs to a wider rule.
std::string ParseHost(const std::string& text) {
  static const std::regex kPlaceholder("n/a|tb[acd]|none|null|unknown|all|any|various|-+", std::regex::icase);
  std::string host = ParseName(text);
  if (host.find_first_of(" ?[]{}()<>|&+=\"'\\") != std::string::npos || std::regex_match(host, kPlaceholder))
    throw Error("\"{:.40}\" is not a host's name. Put commas between hosts; the only wildcard is *", host);
  return host;
}

// For each field the first rule counts, so the later of two such rows would be ignored.
class Agreement {
 public:
  void Add(const Rule& rule) {
    Rule& first =
        by_choice_
            .try_emplace({FoldCase(rule.host()), rule.unit(), rule.container(), rule.command(), rule.port()},
                         rule)
            .first->second;
    const auto differ = [](const auto& a, const auto& b, const auto& unset) {
      return a != unset && b != unset && a != b;
    };
    // An empty cell means `watch`, which another row's `allow` must not overrule.
    const bool widens = (first.holds() == Rule::ALLOW) != (rule.holds() == Rule::ALLOW);
    const char* field = widens || differ(first.holds(), rule.holds(), Rule::UNSAID) ? "holds"
                        : differ(first.name(), rule.name(), "")                     ? "name"
                        : differ(first.longest_request_ms(), rule.longest_request_ms(), 0U)
                            ? kLongestRequestField
                            : nullptr;
    if (field != nullptr) {
      throw Error("chooses the same programs as an earlier row, but differs in `{}`{}", field,
                  rule.host().empty() ? R"(. If a column has their hosts, title it "host")" : "");
    }
    first.MergeFrom(rule);
  }

 private:
  std::map<std::tuple<std::string, std::string, std::string, std::string, uint32_t>, Rule> by_choice_;
};

void SetField(const std::string& field, const std::string& text, Rule& rule) {
  pb::Catalog::Service service;
  if (field == "name") {
    rule.set_name(ParseName(text));
  } else if (field == "holds") {
    const auto* found = std::find(kHolds.begin() + 1, kHolds.end(), FoldKey(text));
    if (found == kHolds.end()) throw Error("\"{:.40}\" is not watch, allow or exempt", text);
    rule.set_holds(static_cast<Rule::Holds>(found - kHolds.begin()));
  } else if (field == kLongestRequestField) {
    SetLongestRequest(text, service);
    rule.set_longest_request_ms(service.longest_request_ms());
  } else {
    SetProgramField(field, text, service);
    CheckCanMatch(service.program());
    Rule::GetReflection()->SetString(&rule, Rule::descriptor()->FindFieldByName(field),
                                     ProgramField(service, field));
  }
}

}  // namespace

void AddRules(const Fields& fields, Rule rule, pb::Catalog& catalog) {
  if (std::ranges::none_of(fields, Chooses, &Fields::value_type::first))
    throw Error("names no host, unit, container, command or port; for every service, give the host \"*\"");
  std::vector<std::string> hosts = {""};
  std::set<uint32_t> ports = {0};
  bool has_address = false;
  for (const auto& entry : fields) {
    Within(entry.first, [&, &field = entry.first, &text = entry.second] {
      // Left out, it would fit everything.
      if (SplitList(text).empty()) throw Error("is empty");
      if (field == "host") {
        hosts = SplitList(text);
        for (std::string& host : hosts) host = ParseHost(host);
      } else if (field == "port") {
        ports.clear();
        for (const Listener& listener : ParsePorts(text)) {
          ports.insert(listener.port());
          has_address |= !listener.address().empty();
        }
        if (ports.empty()) throw Error("\"{:.40}\" is not a port", text);
      } else {
        SetField(field, text, rule);
      }
    });
  }
  // Without it, the rule would reach other hosts, or allow holds on a neighbour. An exemption may be too
  // wide.
  if (has_address && rule.holds() != Rule::EXEMPT &&
      (!fields.contains("host") || rule.holds() == Rule::ALLOW))
    throw Error("port: a rule can't choose by address. Give the port alone, and a `host`");
  if (catalog.adopt_size() + hosts.size() * ports.size() > kMostRules)
    throw Error("a catalog may have {} rules, counting one for each host and port", kMostRules);
  for (const std::string& host : hosts) {
    for (const uint32_t port : ports) {
      rule.set_host(host);
      rule.set_port(port);
      *catalog.add_adopt() = rule;
    }
  }
}

Tree WriteRule(const Rule& rule) {
  pb::Catalog::Service service;
  service.set_longest_request_ms(rule.longest_request_ms());
  const std::array<std::string, kRuleFields.size()> texts = {
      rule.host(),
      rule.unit(),
      rule.container(),
      rule.command(),
      rule.port() == 0 ? "" : std::to_string(rule.port()),
      rule.name(),
      kHolds.at(rule.holds()),
      LongestRequestField(service)};
  Tree entry = Tree::object();
  for (size_t i = 0; i < texts.size(); ++i) {
    if (!texts[i].empty()) entry[kRuleFields[i]] = texts[i];
  }
  if (rule.has_ignore()) entry["ignore"] = rule.ignore();
  if (!rule.labels().empty()) entry["labels"] = Fields(rule.labels().begin(), rule.labels().end());
  return entry;
}

void ReadCmdb(const std::string& text, pb::Catalog& catalog) {
  CsvRow header;
  Agreement agreement;
  const int before = catalog.adopt_size();
  if (!ReadRows(
          text, IsHeader, [&](const CsvRow& titles) { CheckHeader(header = titles); },
          [&](const CsvRow& row) {
            const int first = catalog.adopt_size();
            ReadRow(header, row, catalog);
            for (int i = first; i < catalog.adopt_size(); ++i) agreement.Add(catalog.adopt(i));
          }))
    throw Error("found no header row with a column of hosts, units, containers or ports, and one more");
  if (catalog.adopt_size() == before) throw Error("no row names a host, a unit, a container or a port");
}

}  // namespace ripplemap::catalog_file
