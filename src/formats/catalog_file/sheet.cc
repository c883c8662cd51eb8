#include "formats/catalog_file/sheet.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>

#include "engine/catalog/catalog.h"
#include "formats/catalog_file/csv.h"
#include "formats/catalog_file/sheet_ports.h"
#include "formats/catalog_file/text.h"

namespace ripplemap::catalog_file {
namespace {

enum Column { kService, kPort, kHost, kAddress, kSite, kLabels, kAgent, kDedicated, kColumnCount };

// The first title of each column is its own name.
const std::array<std::vector<std::string>, kColumnCount> kTitles = {{
    {"service", "services", "servicename", "name"},
    {"port", "ports", "tcpport", "serviceport", "portnumber"},
    {"host", "hosts", "hostname", "hostnames", "server"},
    {"address", "addresses", "ip", "ips", "ipaddress", "ipaddresses"},
    {"site", "datacenter", "datacentre"},
    {"labels", "label", "tags"},
    {"hostagent"},
    {"hostdedicated"},
}};
// These may differ from one instance to the next, and the first is kept.
const std::set<std::string> kRemarkTitles = {"note",        "notes",   "comment", "comments",
                                             "description", "remarks", "protocol"};
constexpr std::string_view kProgramPrefix = "program:";
constexpr std::string_view kLabelPrefix = "label:";

CsvRow Tidy(CsvRow row) {
  for (std::string& cell : row) cell = std::string(Trim(cell));
  while (!row.empty() && row.back().empty()) row.pop_back();
  return row;
}

std::optional<Column> ColumnOf(const std::string& title) {
  for (int column = 0; column < kColumnCount; ++column) {
    if (std::ranges::count(kTitles[column], FoldTitle(title)) > 0) return static_cast<Column>(column);
  }
  return std::nullopt;
}

bool IsHeader(const CsvRow& row) {
  std::set<std::optional<Column>> columns;
  for (const std::string& cell : row) columns.insert(ColumnOf(cell));
  columns.erase(std::nullopt);
  return columns.size() >= 3;
}

// "Unit" may well mean a business unit, so these columns name a program only where nothing else can identify
// the service.
void TakeProgramFromLabels(pb::Catalog::Service& service) {
  if (!service.listeners().empty() || service.has_program()) return;
  for (const char* field : kProgramFields) {
    if (!service.labels().contains(field)) continue;
    Within(field, [&] { SetProgramField(field, service.labels().at(field), service); });
    service.mutable_labels()->erase(field);
  }
}

void RefuseFailedFormula(const std::string& title, const std::string& cell) {
  if (IsFormulaError(cell)) throw Error("{}: its formula failed with {}", title, cell);
}

class SheetReader {
 public:
  explicit SheetReader(CsvRow header) : header_(std::move(header)) {
    for (size_t i = 0; i < header_.size(); ++i) {
      const auto column = ColumnOf(header_[i]);
      if (!column) continue;
      if (place_[*column]) {
        throw Error("columns \"{}\" and \"{}\" mean the same; rename one", header_[*place_[*column]],
                    header_[i]);
      }
      place_[*column] = i;
    }
    const bool names_programs = std::ranges::any_of(header_, [](const std::string& title) {
      return title.starts_with(kProgramPrefix) || std::ranges::count(kProgramFields, FoldTitle(title)) > 0;
    });
    for (const Column column : {kService, kPort, kHost, kAddress}) {
      if (column == kPort && names_programs) continue;
      if (!place_[column]) throw Error("the header has no \"{}\" column", kTitles[column][0]);
    }
  }

  void Read(CsvRow row) {
    row_ = std::move(row);
    for (size_t i = 0; i < row_.size(); ++i) {
      if (i != place_[kPort]) row_[i] = WithoutNoBreaks(row_[i]);
    }
    for (const Column column : {kService, kHost, kSite, kLabels})
      RefuseFailedFormula(kTitles[column][0], Cell(column));
    const std::vector<std::string> hosts = SplitList(Cell(kHost));
    if (hosts.empty()) throw Error("host: is empty");
    if (hosts.size() > 1 && !Cell(kAddress).empty()) {
      throw Error("address: the row has several hosts, so give each host's address in a row of its own");
    }
    for (const std::string& host : hosts) ReadHost(Within("host", [&] { return ParseName(host); }));
    if (!Cell(kService).empty() || !Cell(kPort).empty()) ReadService(hosts);
  }

  pb::Catalog Finish() {
    if (catalog_.hosts().empty()) throw Error("there are no rows below the header");
    for (const auto& host : catalog_.hosts()) {
      if (host.addresses().empty()) throw Error("host \"{}\": address: no row gives one", host.name());
    }
    ports_.AddTo(catalog_);
    for (pb::Catalog::Service& service : *catalog_.mutable_services()) TakeProgramFromLabels(service);
    return std::move(catalog_);
  }

 private:
  std::string Cell(Column column) const { return place_[column] ? row_[*place_[column]] : ""; }

  std::optional<bool> Flag(Column column, const std::string& host) {
    if (Cell(column).empty()) return std::nullopt;
    return Within(header_[*place_[column]], [&] {
      const bool flag = ParseFlag(Cell(column));
      if (flags_.emplace(std::pair(column, host), flag).first->second != flag)
        throw Error("an earlier row says otherwise of \"{}\"", host);
      return flag;
    });
  }

  void ReadHost(const std::string& name) {
    pb::Catalog::Host*& host = hosts_[name];
    if (host == nullptr) (host = catalog_.add_hosts())->set_name(name);
    Within("address", [&] { AddAddresses(Cell(kAddress), *host); });
    if (const std::optional<bool> agent = Flag(kAgent, name)) host->set_agentless(!*agent);
    if (const std::optional<bool> dedicated = Flag(kDedicated, name)) host->set_dedicated(*dedicated);
    if (host->site().empty()) host->set_site(Cell(kSite));
    if (!Cell(kSite).empty() && Cell(kSite) != host->site()) {
      throw Error("site: an earlier row puts \"{}\" in \"{}\", not \"{}\"", name, host->site(), Cell(kSite));
    }
  }

  SheetPorts::Row ReadPorts(const std::vector<std::string>& hosts) const {
    SheetPorts::Row row = {.hosts = hosts, .ports = Within("port", [&] { return ParsePorts(Cell(kPort)); })};
    pb::Catalog::Host given;
    AddAddresses(Cell(kAddress), given);
    if (given.addresses_size() == 1) row.address = given.addresses(0);
    // A column of protocols may also say "HTTP", which is only a label.
    const auto title = std::ranges::find(header_, "protocol", FoldTitle);
    Listener::Protocol protocol = Listener::BOTH;
    if (title == header_.end() || !ParseProtocol(row_[title - header_.begin()], protocol)) return row;
    for (Listener& listener : row.ports) {
      if (listener.protocol() == Listener::BOTH) listener.set_protocol(protocol);
    }
    return row;
  }

  void ReadService(const std::vector<std::string>& hosts) {
    const std::string name = Within("service", [&] { return ParseName(Cell(kService)); });
    pb::Catalog::Service*& service = services_[name];
    if (service == nullptr) (service = catalog_.add_services())->set_name(name);
    ports_.Add(name, ReadPorts(hosts));
    for (const std::string& host : hosts) {
      if (std::ranges::count(service->hosts(), host) == 0) service->add_hosts(host);
    }
    AddLabels(Cell(kLabels), *service);
    for (size_t i = 0; i < header_.size(); ++i) {
      if (!header_[i].empty() && !row_[i].empty() && std::ranges::count(place_, i) == 0)
        ReadLabel(i, *service);
    }
  }

  void ReadLabel(size_t column, pb::Catalog::Service& service) const {
    const std::string& title = header_[column];
    if (title.starts_with('#')) return;
    if (!kRemarkTitles.contains(FoldTitle(title))) RefuseFailedFormula(title, row_[column]);
    for (const char* field : kProgramFields) {
      if (title != std::string(kProgramPrefix) + field) continue;
      return Within(title, [&] { SetProgramField(field, row_[column], service); });
    }
    if (FoldTitle(title) == FoldKey(kLongestRequestField))
      return Within(title, [&] { SetLongestRequest(row_[column], service); });
    if (kRemarkTitles.contains(FoldTitle(title)) && service.labels().contains(LabelKey(title))) return;
    try {
      AddLabel(LabelKey(title), row_[column], service);
    } catch (const Error& error) {
      throw Error("{}; to skip a column that isn't about services, start its title with #", error.what());
    }
  }

  const CsvRow header_;
  std::array<std::optional<size_t>, kColumnCount> place_;
  CsvRow row_;
  pb::Catalog catalog_;
  SheetPorts ports_;
  std::map<std::string, pb::Catalog::Host*> hosts_;
  std::map<std::pair<Column, std::string>, bool> flags_;
  std::map<std::string, pb::Catalog::Service*> services_;
};

}  // namespace

// What a spreadsheet saves in place of a formula that failed. Each program and language has its own words,
// in capitals, and nearly all end in ! or ?.
bool IsFormulaError(const std::string& cell) {
  static const std::set<std::string> kUnmarked = {
      "#N/A",        "#N/B",         "#N/D", "#NV",       "#I/T",
      "#Н/Д",        "#Δ/Υ",         "#YOK", "#HIÁNYZIK", "#NENÍ_K_DISPOZICI",
      "#NEDOSTUPNÝ", "#GETTING_DATA"};
  if (!cell.starts_with('#')) return false;
  const auto is_prose = [](char letter) { return letter == ' ' || absl::ascii_islower(letter); };
  const bool marked = cell.size() > 2 && (cell.ends_with('!') || cell.ends_with('?'));
  if (!marked) return kUnmarked.contains(cell);
  // French has a space before the mark.
  const std::string word = cell.substr(0, cell.size() - (cell[cell.size() - 2] == ' ' ? 2 : 1));
  return word.back() != '#' && std::ranges::none_of(word, is_prose);
}

// Titles that differ only in case or punctuation mean the same, unless they say how the column is to be read.
std::string FoldTitle(const std::string& title) {
  return title.starts_with('#') || title.starts_with(kLabelPrefix) ? "" : FoldKey(title);
}

std::string LabelKey(const std::string& title) {
  return title.starts_with(kLabelPrefix) ? title.substr(kLabelPrefix.size()) : absl::AsciiStrToLower(title);
}

bool ReadRows(const std::string& text, bool (*is_header)(const CsvRow&), const TakeRow& take_header,
              const TakeRow& take_row) {
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const Csv csv = ParseCsv(text, delimiter);
    const std::vector<CsvRow>& rows = csv.rows;
    const auto header = std::ranges::find_if(rows, is_header, Tidy);
    if (header == rows.end()) continue;
    if (csv.misquoted != 0) {
      throw Error(
          R"(row {}: a quote is not closed; put the whole cell in quotes, and write "" for one inside it)",
          csv.misquoted);
    }
    const auto place = [&](auto row) { return fmt::format("row {}", row - rows.begin() + 1); };
    const CsvRow titles = Tidy(*header);
    Within(place(header), [&] { take_header(titles); });
    for (auto next = header + 1; next != rows.end(); ++next) {
      CsvRow row = Tidy(*next);
      if (row.empty() || row == titles || (row[0].starts_with('#') && !IsFormulaError(row[0]))) continue;
      if (row.size() > titles.size()) {
        throw Error("{}: has {} cells but the header has {}; quote cells that hold a list", place(next),
                    row.size(), titles.size());
      }
      row.resize(titles.size());
      Within(place(next), [&] { take_row(row); });
    }
    return true;
  }
  return false;
}

pb::Catalog ReadSheet(const std::string& text) {
  std::unique_ptr<SheetReader> reader;
  ReadRows(
      text, IsHeader, [&](const CsvRow& titles) { reader = std::make_unique<SheetReader>(titles); },
      [&](const CsvRow& row) { reader->Read(row); });
  if (!reader) throw Error("found no header row with the columns service, port, host and address");
  return reader->Finish();
}

std::string WriteSheet(const pb::Catalog& data) {
  const Catalog catalog(data);
  std::set<std::string> keys;
  std::set<std::string> tags;  // labels with no value, which an empty cell would not show
  std::set<std::string> programs;
  for (const auto& service : data.services()) {
    for (const char* field : kProgramFields) {
      if (!ProgramField(service, field).empty()) programs.insert(field);
    }
    for (const auto& [key, value] : service.labels()) (value.empty() ? tags : keys).insert(key);
  }
  CsvRow header = {"service", "port", "host", "address", "site"};
  const bool has_flags = std::ranges::any_of(
      data.hosts(), [](const pb::Catalog::Host& host) { return host.agentless() || host.dedicated(); });
  if (has_flags) header.insert(header.end(), {"host:agent", "host:dedicated"});
  for (const std::string& field : programs) header.push_back(std::string(kProgramPrefix) + field);
  const bool has_longest = std::ranges::any_of(data.services(), &pb::Catalog::Service::longest_request_ms);
  if (has_longest) header.emplace_back(kLongestRequestField);
  for (const std::string& key : keys) header.push_back(std::string(kLabelPrefix) + key);
  if (!tags.empty()) header.push_back(kTitles[kLabels][0]);
  std::string text = FormatCsvRow(header);
  const auto add_row = [&](const pb::Catalog::Service& service, const pb::Catalog::Host& host) {
    CsvRow row = {service.name(), absl::StrJoin(PortsOn(host, service, catalog), ", "), host.name(),
                  absl::StrJoin(host.addresses(), " "), host.site()};
    if (has_flags) row.insert(row.end(), {host.agentless() ? "no" : "yes", host.dedicated() ? "yes" : "no"});
    for (const std::string& field : programs) row.push_back(ProgramField(service, field));
    if (has_longest) row.push_back(LongestRequestField(service));
    for (const std::string& key : keys)
      row.push_back(service.labels().contains(key) ? service.labels().at(key) : "");
    std::set<std::string> own_tags;
    for (const auto& [key, value] : service.labels()) {
      if (value.empty()) own_tags.insert(key);
    }
    if (!tags.empty()) row.push_back(absl::StrJoin(own_tags, "; "));
    text += FormatCsvRow(row);
  };
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    for (const HostId host : catalog.HostsOf(id)) add_row(catalog.service(id), catalog.host(host));
  }
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    if (!catalog.host(id).retired() && catalog.ServicesOn(id).empty()) add_row({}, catalog.host(id));
  }
  return text;
}

}  // namespace ripplemap::catalog_file
