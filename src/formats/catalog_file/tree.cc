#include "formats/catalog_file/tree.h"

#include <functional>
#include <map>
#include <set>

#include "engine/catalog/ambiguous_prefix.h"
#include "formats/catalog_file/adoption.h"
#include "formats/catalog_file/fields.h"
#include "formats/catalog_file/never_rules.h"
#include "formats/catalog_file/ports.h"
#include "formats/catalog_file/text.h"
#include "plumbing/base/file.h"

namespace ripplemap::catalog_file {
namespace {

constexpr int kFormat = 1;
constexpr size_t kMaxNoteBytes = 500;
constexpr size_t kMaxCmdbBytes = 64 * kMebibyte;

bool ReadFlag(const Tree& value) { return ParseFlag(Text(value)); }

void ReadHost(const Tree& entry, pb::Catalog::Host& host) {
  const auto addresses = [&](const Tree& value) {
    for (const Tree& item : Items(value)) AddAddresses(Text(item), host);
    if (host.addresses().empty()) throw Error("is empty");
  };
  ReadFields(entry, {{"name", "hostname", true, [&](auto& v) { host.set_name(ParseName(Text(v))); }},
                     {"site", "site", false, [&](auto& v) { host.set_site(std::string(Trim(Text(v)))); }},
                     {"addresses", "address", true, addresses},
                     {"agent", "agent", false, [&](auto& v) { host.set_agentless(!ReadFlag(v)); }},
                     {"dedicated", "dedicated", false, [&](auto& v) { host.set_dedicated(ReadFlag(v)); }}});
}

void ReadLabels(const Tree& labels, pb::Catalog::Service& service) {
  for (const Tree& item : Items(labels)) {
    if (!item.is_object()) {
      AddLabels(Text(item), service);
      continue;
    }
    for (const auto& label : item.items()) {
      // YAML reads {zone=pci, team:pay} as two keys with no values.
      if (label.value().is_null() && label.key().find_first_of("=:") != std::string::npos) {
        AddLabels(label.key(), service);
      } else {
        AddLabel(label.key(), Within(label.key(), [&] { return Text(label.value()); }), service);
      }
    }
  }
}

// The other fields add to what the port's own text says.
std::vector<Listener> ReadPortFields(const Tree& entry) {
  std::vector<Listener> listeners;
  Listener more;
  const auto ports = [&](const Tree& value) {
    listeners = ParsePorts(Text(value));
    if (listeners.empty()) throw Error("is empty");
  };
  const auto protocol = [&](const Tree& value) {
    Listener::Protocol read = Listener::BOTH;
    if (!ParseProtocol(Text(value), read)) throw Error("must be tcp, udp or both");
    more.set_protocol(read);
  };
  ReadFields(entry,
             {{"port", "ports", true, ports},
              {"protocol", "protocol", false, protocol},
              {"host", "host", false, [&](auto& v) { more.set_host(ParseName(Text(v))); }},
              {"address", "ip", false, [&](auto& v) { more.set_address(ParseListenAddress(Text(v))); }},
              {"shared", "shared", false, [&](auto& v) { more.set_shared(ReadFlag(v)); }}});
  for (Listener& listener : listeners) {
    if (!more.address().empty() && !listener.address().empty()) throw Error("address: is given twice");
    if (more.protocol() != Listener::BOTH && listener.protocol() != Listener::BOTH) {
      throw Error("protocol: is given twice");
    }
    listener.MergeFrom(more);
  }
  return listeners;
}

void ReadPorts(const Tree& ports, pb::Catalog::Service& service) {
  for (const Tree& item : Items(ports)) {
    for (const Listener& listener : item.is_object() ? ReadPortFields(item) : ParsePorts(Text(item))) {
      AddListener(listener, service);
    }
  }
}

Tree WritePorts(const pb::Catalog::Service& service) {
  Tree ports = Tree::array();
  for (const Listener& listener : ListenersOf(service)) {
    const Tree text = FormatPort(listener);
    ports.push_back(listener.host().empty() ? text : Tree{{"port", text}, {"host", listener.host()}});
  }
  return ports;
}

void ReadService(const Tree& entry, pb::Catalog::Service& service) {
  const auto hosts = [&](const Tree& value) {
    for (const Tree& item : Items(value)) {
      for (const std::string& name : value.is_array() ? std::vector{Text(item)} : SplitList(Text(item))) {
        const std::string host = ParseName(name);
        if (std::ranges::count(service.hosts(), host) == 0) service.add_hosts(host);
      }
    }
  };
  std::vector<Field> fields = {
      {"name", "service", true, [&](auto& v) { service.set_name(ParseName(Text(v))); }},
      {"port", "ports", false, [&](auto& v) { ReadPorts(v, service); }},
      {"hosts", "host", true, hosts},
      {"labels", "tags", false, [&](auto& v) { ReadLabels(v, service); }}};
  std::vector<Field> program;
  for (const char* field : kProgramFields) {
    program.push_back(
        {field, field, false, [&, field](auto& v) { SetProgramField(field, Text(v), service); }});
  }
  fields.insert(fields.end(), program.begin(), program.end());
  fields.push_back({"program", "program", false, [&](auto& v) { ReadFields(v, program); }});
  fields.push_back({kLongestRequestField, FoldKey(kLongestRequestField), false,
                    [&](auto& v) { SetLongestRequest(Text(v), service); }});
  ReadFields(entry, fields);
}

// One value may have several items, with commas between.
std::vector<std::string> Texts(const Tree& value) {
  std::vector<std::string> texts;
  for (const Tree& item : Items(value)) std::ranges::move(SplitList(Text(item)), std::back_inserter(texts));
  return texts;
}

void ReadOutside(const Tree& entry, pb::Catalog::Outside& outside) {
  const auto addresses = [&](const Tree& value) {
    for (const std::string& text : Texts(value)) {
      RefuseAmbiguousPrefix(text);
      const std::optional<Prefix> prefix = Prefix::Parse(text);
      if (!prefix) throw Error("\"{:.60}\" is neither an IP address nor a prefix such as 192.0.2.0/24", text);
      outside.add_addresses(prefix->ToString());
    }
    if (outside.addresses().empty()) throw Error("is empty");
  };
  const auto ports = [&](const Tree& value) {
    for (const Tree& item : Items(value)) {
      for (const Listener& listener : ParsePorts(Text(item))) {
        if (FormatPort(listener) != std::to_string(listener.port())) throw Error("must be plain numbers");
        outside.add_ports(listener.port());
      }
    }
  };
  ReadFields(entry, {{"name", "name", true, [&](auto& v) { outside.set_name(ParseName(Text(v))); }},
                     {"addresses", "address", true, addresses},
                     {"ports", "port", false, ports}});
}

void ReadDeclared(const Tree& entry, std::set<std::pair<std::string, std::string>>& pairs,
                  pb::Catalog& catalog) {
  pb::Catalog::DeclaredCall call;
  std::vector<std::string> callees;
  ReadFields(entry, {{"from", "from", true, [&](auto& v) { call.set_from(ParseName(Text(v))); }},
                     {"calls", "to", true, [&](auto& v) { callees = Texts(v); }},
                     {"optional", "optional", false, [&](auto& v) { call.set_optional(ReadFlag(v)); }},
                     {"note", "note", false, [&](auto& v) { call.set_note(std::string(Trim(Text(v)))); }}});
  if (callees.empty()) throw Error("calls: is empty");
  if (call.note().size() > kMaxNoteBytes) throw Error("note: is longer than {} bytes", kMaxNoteBytes);
  for (const std::string& callee : callees) {
    call.set_to(Within("calls", [&] { return ParseName(callee); }));
    if (call.to() == call.from()) throw Error("calls: a service's calls to itself are no edge");
    if (!pairs.emplace(call.from(), call.to()).second)
      throw Error("calls: the call from {:?} to {:?} is declared twice", call.from(), call.to());
    *catalog.add_declared() = call;
  }
}

void ReadRule(const Tree& entry, const std::filesystem::path& folder, pb::Catalog& catalog) {
  pb::Catalog::AdoptionRule rule;
  pb::Catalog::Service labelled;
  std::map<std::string, std::string> texts;
  std::string cmdb;
  std::vector<Field> fields;
  std::ranges::transform(kRuleFields, std::back_inserter(fields), [&](const char* field) -> Field {
    return {field, FoldKey(field), false, [&texts, field](auto& v) {
              std::string& list = texts[field];
              for (const Tree& item : Items(v)) list += (list.empty() ? "" : "\n") + Text(item);
            }};
  });
  fields.push_back({"labels", "tags", false, [&](auto& v) { ReadLabels(v, labelled); }});
  fields.push_back({"ignore", "ignore", false, [&](auto& v) { rule.set_ignore(ReadFlag(v)); }});
  fields.push_back({"cmdb", "cmdb", false, [&](auto& v) { cmdb = Text(v); }});
  ReadFields(entry, fields);
  *rule.mutable_labels() = labelled.labels();
  if (cmdb.empty()) return AddRules(texts, rule, catalog);
  if (!texts.empty() || rule.ByteSizeLong() > 0) throw Error("cmdb: must be alone in its entry");
  if (folder.empty())
    throw Error("cmdb: only a file can name another; `ripplemap catalog show FILE` joins them");
  const std::string bytes = ReadFile(folder / cmdb, kMaxCmdbBytes);
  Within(cmdb, [&] { ReadCmdb(DecodeText(bytes), catalog); });
}

}  // namespace

pb::Catalog ReadTree(const Tree& tree, const std::filesystem::path& folder) {
  pb::Catalog catalog;
  const auto host = [&](const Tree& entry) { ReadHost(entry, *catalog.add_hosts()); };
  const auto service = [&](const Tree& entry) { ReadService(entry, *catalog.add_services()); };
  const auto outside = [&](const Tree& entry) { ReadOutside(entry, *catalog.add_outside()); };
  std::set<std::pair<std::string, std::string>> pairs;
  const auto declared = [&](const Tree& entry) { ReadDeclared(entry, pairs, catalog); };
  const auto format = [](const Tree& value) {
    if (value != kFormat && value != std::to_string(kFormat))
      throw Error("this release reads format {} only", kFormat);
  };
  const auto adopt = [&](const Tree& rules) {
    ReadEntries(Items(rules), [&](const Tree& entry) { ReadRule(entry, folder, catalog); });
  };
  const auto never = [&](const Tree& rules) {
    ReadEntries(rules, [&](const Tree& entry) { ReadNeverRule(entry, catalog); });
  };
  ReadFields(tree, {{"hosts", "hosts",
                     !tree.contains("adopt") && !tree.contains("never") && !tree.contains("outside") &&
                         !tree.contains("declared"),
                     [&](auto& v) { ReadEntries(v, host); }},
                    {"services", "services", false, [&](auto& v) { ReadEntries(v, service); }},
                    {"outside", "outside", false, [&](auto& v) { ReadEntries(v, outside); }},
                    {"declared", "declared", false, [&](auto& v) { ReadEntries(Items(v), declared); }},
                    {"adopt", "adopt", false, adopt},
                    {"never", "never", false, never},
                    {"format", "format", false, format}});
  return catalog;
}

Tree WriteTree(const pb::Catalog& catalog) {
  Tree tree = {{"format", kFormat}, {"hosts", Tree::array()}, {"services", Tree::array()}};
  for (const auto& host : catalog.hosts()) {
    if (host.retired()) continue;
    tree["hosts"].push_back({{"name", host.name()}, {"site", host.site()}, {"addresses", host.addresses()}});
    if (host.agentless()) tree["hosts"].back()["agent"] = false;
    if (host.dedicated()) tree["hosts"].back()["dedicated"] = true;
  }
  for (const auto& service : catalog.services()) {
    if (service.retired()) continue;
    Tree entry = {{"name", service.name()}};
    if (!service.listeners().empty()) {
      entry["ports"] = WritePorts(service);
    } else if (service.port() != 0) {
      entry["port"] = service.port();
    }
    for (const char* field : kProgramFields) {
      if (!ProgramField(service, field).empty()) entry[field] = ProgramField(service, field);
    }
    entry["hosts"] = service.hosts();
    if (service.longest_request_ms() != 0) entry[kLongestRequestField] = LongestRequestField(service);
    const std::map<std::string, std::string> labels(service.labels().begin(), service.labels().end());
    if (!labels.empty()) entry["labels"] = labels;
    tree["services"].push_back(std::move(entry));
  }
  for (const auto& outside : catalog.outside()) {
    tree["outside"].push_back({{"name", outside.name()}, {"addresses", outside.addresses()}});
    if (!outside.ports().empty()) tree["outside"].back()["ports"] = outside.ports();
  }
  for (const auto& call : catalog.declared()) {
    tree["declared"].push_back({{"from", call.from()}, {"calls", call.to()}});
    if (call.optional()) tree["declared"].back()["optional"] = true;
    if (!call.note().empty()) tree["declared"].back()["note"] = call.note();
  }
  for (const auto& rule : catalog.adopt()) tree["adopt"].push_back(WriteRule(rule));
  for (const auto& rule : catalog.never()) tree["never"].push_back(WriteNeverRule(rule));
  return tree;
}

}  // namespace ripplemap::catalog_file
