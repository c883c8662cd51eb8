#include "formats/catalog_file/catalog_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <map>
#include <set>

#include "engine/catalog/catalog.h"
#include "engine/catalog/program_names.h"
#include "formats/catalog_file/ports.h"
#include "formats/catalog_file/sheet.h"
#include "formats/catalog_file/text.h"
#include "formats/catalog_file/tree.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/printable.h"

namespace ripplemap {
namespace {

constexpr size_t kMaxBytes = 64 * kMebibyte;

CatalogFormat FormatOf(const std::filesystem::path& file) {
  const std::string extension = absl::AsciiStrToLower(file.extension().string());
  if (extension == ".yaml" || extension == ".yml") return CatalogFormat::kYaml;
  if (extension == ".json") return CatalogFormat::kJson;
  if (extension == ".csv" || extension == ".tsv" || extension == ".txt") return CatalogFormat::kCsv;
  throw Error(
      "a catalog's name must end in .yaml, .yml, .json, .csv, .tsv or .txt; save a spreadsheet as CSV");
}

// "West" beside "west" would silently make two sites, and so would "west." at the end of a sentence. The same
// goes for services.
void CheckSpellings(const pb::Catalog& catalog) {
  std::map<std::string, std::string> spellings;
  const auto check = [&](const std::string& name) {
    const std::string& first =
        spellings.emplace(catalog_file::FoldCase(name.substr(0, name.find_last_not_of(".,;: ") + 1)), name)
            .first->second;
    if (first != name) throw Error("\"{}\" is spelt \"{}\" above", name, first);
  };
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    catalog_file::Within(fmt::format("host \"{}\": site", host.name()), [&] { check(host.site()); });
  }
  spellings.clear();
  for (const pb::Catalog::Service& service : catalog.services()) {
    catalog_file::Within("service", [&] { check(service.name()); });
  }
}

void CheckDedicatedHosts(const Catalog& catalog) {
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    if (catalog.host(id).dedicated() && catalog.ServicesOn(id).size() != 1) {
      throw Error("host \"{}\": dedicated: it must have one service, and has {}", catalog.host(id).name(),
                  catalog.ServicesOn(id).size());
    }
  }
}

// What editors and chat windows leave in a file. A parser's own message seldom names it.
std::string LikelyCause(const std::string& text, CatalogFormat format) {
  int number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const auto cause = [&, at = ++number](std::string_view what) {
      return fmt::format(" (line {} {})", at, what);
    };
    const absl::string_view words = absl::StripLeadingAsciiWhitespace(line);
    if (absl::StartsWith(words, "```")) return cause("is a Markdown code fence, ```; remove it");
    if (absl::StartsWith(words, "<<<<<<<")) return cause("starts a merge conflict");
    if (format == CatalogFormat::kCsv || words.empty() || words[0] == '#') continue;
    if (format == CatalogFormat::kYaml && line.find('\t') < line.size() - words.size()) {
      return cause("is indented with a tab, and YAML allows only spaces");
    }
    if (absl::StrContains(words, "\u201C")) return cause("has curly quotes, which don't quote");
  }
  return "";
}

pb::Catalog ReadText(const std::string& text, CatalogFormat format, const std::filesystem::path& folder) {
  using namespace catalog_file;
  try {
    if (format == CatalogFormat::kCsv) return ReadSheet(text);
    const std::string plain = WithoutNoBreaks(text);
    return ReadTree(format == CatalogFormat::kJson ? ParseJson(plain) : ParseYaml(plain), folder);
  } catch (const Error& error) {
    throw Error("{}{}", error.what(), LikelyCause(text, format));
  }
}

// All that the catalog says, by subject, whatever its order and spelling.
std::map<std::string, std::set<std::string>> FactsOf(pb::Catalog data) {
  catalog_file::ShortenPorts(data);
  const Catalog catalog(std::move(data));
  std::map<std::string, std::set<std::string>> facts;
  for (const pb::Catalog::Host& host : catalog.data().hosts()) {
    if (host.retired()) continue;
    auto& own = facts[fmt::format("host \"{}\"", host.name())];
    own = {host.addresses().begin(), host.addresses().end()};
    own.insert("site " + host.site());
    own.insert(fmt::format("flags {} {}", host.agentless(), host.dedicated()));
  }
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    const pb::Catalog::Service& service = catalog.service(id);
    if (service.retired()) continue;
    auto& own = facts[fmt::format("service \"{}\"", service.name())];
    own.insert("program " + service.program().SerializeAsString());
    for (const auto& [key, value] : service.labels()) own.insert(fmt::format("label {}\n{}", key, value));
    for (const HostId host : catalog.HostsOf(id)) {
      own.insert(fmt::format("on {}", catalog.host(host).name()));
      for (const std::string& port : catalog_file::PortsOn(catalog.host(host), service, catalog))
        own.insert(fmt::format("on {}\n{}", catalog.host(host).name(), port));
    }
  }
  return facts;
}

// A file that listed what a source gave would take it over. It must list its own services' hosts, though.
pb::Catalog WithoutSources(pb::Catalog catalog) {
  catalog.clear_leases();
  std::set<std::string> needed;
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    if (!service.source().empty()) service.set_retired(true);
    if (!service.retired()) needed.insert(service.hosts().begin(), service.hosts().end());
  }
  for (pb::Catalog::Host& host : *catalog.mutable_hosts()) {
    if (!host.source().empty() && !needed.contains(host.name())) host.set_retired(true);
  }
  return catalog;
}

// A sheet's rows can't say everything that the other formats can.
std::string WriteSheetExactly(const pb::Catalog& catalog) {
  if (!catalog.outside().empty())
    throw Error("CSV can't hold the names of outside servers, so use YAML or JSON");
  if (!catalog.adopt().empty()) throw Error("CSV can't hold rules for adoption, so use YAML or JSON");
  if (!catalog.never().empty()) throw Error("CSV can't hold the rules under `never`, so use YAML or JSON");
  if (!catalog.declared().empty()) throw Error("CSV can't hold declared calls, so use YAML or JSON");
  std::string text = catalog_file::WriteSheet(catalog);
  const auto wanted = FactsOf(catalog);
  if (wanted.empty()) return text;
  catalog_file::Within("CSV can't hold this catalog, so use YAML or JSON", [&] {
    auto read = FactsOf(ParseCatalog(text, CatalogFormat::kCsv));
    for (const auto& [subject, facts] : wanted) {
      if (read[subject] != facts) throw Error("{} would change", subject);
    }
  });
  return text;
}

}  // namespace

pb::Catalog LoadCatalogFile(const std::filesystem::path& file) {
  const std::string bytes = ReadFile(file, kMaxBytes);
  return catalog_file::Within(file.string(), [&] {
    return ParseCatalog(bytes, FormatOf(file), std::filesystem::absolute(file).parent_path());
  });
}

pb::Catalog ParseCatalog(std::string_view bytes, CatalogFormat format, const std::filesystem::path& folder) {
  using namespace catalog_file;
  const std::string text = DecodeText(bytes);
  if (Trim(text).empty()) throw Error("the catalog is empty");
  pb::Catalog data = ReadText(text, format, folder);
  ShortenPorts(data);
  CheckSpellings(data);
  for (const pb::Catalog::Service& service : data.services())
    Within(fmt::format("service \"{}\"", service.name()), [&] { CheckCanMatch(service.program()); });
  const Catalog catalog(std::move(data));
  CheckDedicatedHosts(catalog);
  return catalog.data();
}

std::string FormatCatalog(const pb::Catalog& catalog, CatalogFormat format) {
  using namespace catalog_file;
  const pb::Catalog own = WithoutSources(catalog);
  if (format == CatalogFormat::kCsv) return WriteSheetExactly(own);
  return format == CatalogFormat::kJson ? EscapeOddLetters(WriteTree(own).dump(2)) + "\n"
                                        : EmitYaml(WriteTree(own));
}

}  // namespace ripplemap
