#include "formats/catalog_file/catalog_file.h"

#include <gmock/gmock.h>

#include <random>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using enum CatalogFormat;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr char kClean[] = R"(
hosts:
  - {name: app1, site: east, addresses: [10.0.0.1]}
  - {name: db1, site: west, addresses: [10.0.1.1, "fd00::1"]}
services:
  - {name: orders, port: 8001, hosts: [app1, db1], labels: {team: zürich}}
  - {name: ledger, port: 5432, hosts: [db1]}
)";
const std::string kHeader = "service,port,host,address,site\n";

std::string Read(std::string_view text, CatalogFormat format) {
  return FormatCatalog(ParseCatalog(text, format), kJson);
}

void ExpectRefused(const std::string& text, CatalogFormat format, const std::string& message) {
  EXPECT_THAT([&] { ParseCatalog(text, format); }, ThrowsMessage<Error>(HasSubstr(message)));
}

TEST(CatalogFile, ReadsAnInventorysRangesAndSubnetLengths) {
  const std::string clean = Read(kHeader + "a,8001 8002 8003,h,10.0.0.1 fd00::2 10.0.1.0,east", kCsv);
  for (const std::string ports : {"8001-8003", "8001 - 8003", "8001\u20138002; 8003"})
    EXPECT_EQ(Read(kHeader + "a," + ports + ",h,10.0.0.1/24 fd00::2/64 10.0.1.0/31,east", kCsv), clean);
  EXPECT_EQ(Read(kHeader + "a,shared 10.9.0.1:53-54/udp,h,10.0.0.1,east", kCsv),
            Read(kHeader + "a,shared 10.9.0.1:53/udp shared 10.9.0.1:54/udp,h,10.0.0.1,east", kCsv));
  ExpectRefused(kHeader + "a,8001-03,h,10.0.0.1,east", kCsv, "ends below its start");
  ExpectRefused(kHeader + "a,1024-65535,h,10.0.0.1,east", kCsv, "over 256 ports");
  ExpectRefused(kHeader + "a,65535-65536,h,10.0.0.1,east", kCsv, "is not a port");
  ExpectRefused(kHeader + "a,80,h,10.0.0.0/24,east", kCsv, "is a subnet");
  ExpectRefused(kHeader + "a,80,h,10.0.0.1/33,east", kCsv, "is not an IP address");
}

TEST(CatalogFile, RefusesAProgramThatNothingCanMatch) {
  const auto with = [](const std::string& program) {
    return std::string(kClean) + "  - {name: mailer, hosts: [app1], " + program + "}\n";
  };
  EXPECT_NO_THROW(ParseCatalog(with("container: 'worker-*'"), kYaml));
  ExpectRefused(with("container: 'worker-[0-9]'"), kYaml, "service \"mailer\": container: ");
  ExpectRefused(with("container: 'shop/worker'"), kYaml, "The only wildcard is *");
  ExpectRefused(with("unit: mailer.timer"), kYaml, "runs no process");
  ExpectRefused(with("command: /opt/backup data/billing"), kYaml, "file name alone");
}

TEST(CatalogFile, ReadsEveryField) {
  const pb::Catalog catalog = ParseCatalog(kClean, kYaml);
  EXPECT_EQ(catalog.hosts(1).site(), "west");
  EXPECT_THAT(catalog.hosts(1).addresses(), testing::ElementsAre("10.0.1.1", "fd00::1"));
  EXPECT_EQ(catalog.services(0).port(), 8001u);
  EXPECT_THAT(catalog.services(0).hosts(), testing::ElementsAre("app1", "db1"));
  EXPECT_EQ(catalog.services(0).labels().at("team"), "zürich");
}

TEST(CatalogFile, TheLongestRequestNeedsItsUnitAndSurvivesEveryFormat) {
  const auto sheet = [](const std::string& cell) {
    return "service,port,host,address,Longest request\na,80,h,10.0.0.1," + cell + "\n";
  };
  for (const auto& [cell, millis] :
       {std::pair("2.5 s", 2500U), {"500MS", 500U}, {"2 min", 120000U}, {"1us", 1U}, {"", 0U}}) {
    const pb::Catalog catalog = ParseCatalog(sheet(cell), kCsv);
    for (const CatalogFormat format : {kCsv, kYaml, kJson})
      EXPECT_EQ(ParseCatalog(FormatCatalog(catalog, format), format).services(0).longest_request_ms(),
                millis);
  }
  for (const char* cell : {"5", "0", "-1s", "2h", "inf", "soon"})
    ExpectRefused(sheet(cell), kCsv, "such as 500ms");
  ExpectRefused(sheet("1s") + "a,80,g,10.0.0.2,2s\n", kCsv, "is both 1s and 2s");
}

TEST(CatalogFile, ReadsAnInventoryInExcelsWesternCodePage) {
  const pb::Catalog catalog = ParseCatalog(
      "#;Service;Port;Host;IP;Site;Notes;# Rack\r\n"
      "1;gr\xF6\xDF"
      "e;80;a;10.0.0.1/32;Z\xFCrich\xA0;primary;4\r\n"
      "2;gr\xF6\xDF"
      "e;80;b;fd00::1/128;Z\xFCrich;standby;5\r\n",
      kCsv);
  EXPECT_EQ(FormatCatalog(catalog, kCsv),
            "service,port,host,address,site,label:notes\n"
            "größe,80,a,10.0.0.1,Zürich,primary\n"
            "größe,80,b,fd00::1,Zürich,primary\n");
}

std::string Ports(const std::string& cell) {
  const pb::Catalog catalog = ParseCatalog(kHeader + "a,\"" + cell + "\",h,10.0.0.1,east\n", kCsv);
  std::string ports = std::to_string(catalog.services(0).port());
  for (const auto& listener : catalog.services(0).listeners()) ports += " " + std::to_string(listener.port());
  return ports;
}

TEST(CatalogFile, TellsTwoPortsFromGroupedThousands) {
  for (const char* two : {"25 587", "25, 587", "25;587"}) EXPECT_EQ(Ports(two), "25 587");
  EXPECT_EQ(Ports("80,443"), "80 443");
  for (const char* one : {"11,211", "11\u00A0211", "11\u202F211", "11.211"}) EXPECT_EQ(Ports(one), "11211");
  EXPECT_EQ(Ports("8 001"), "8001");
  EXPECT_EQ(Ports("9 200,00"), "9200");
  for (const char* two : {"80 443", "80\u00A0443"}) EXPECT_EQ(Ports(two), "80 443");
  EXPECT_EQ(ParseCatalog(kHeader + "a 1\u00A0000,1,h,10.0.0.1,east\n", kCsv).services(0).name(), "a 1 000");
  EXPECT_EQ(Ports("8,001 8,443"), "8001 8443");
  for (const char* unclear : {"22,443", "8 443", "11 211", "49 152"})
    EXPECT_THAT([&] { Ports(unclear); }, ThrowsMessage<Error>(HasSubstr("one port or two")));
  EXPECT_THROW(Ports("8,001,8,002"), Error);
}

TEST(CatalogFile, AnOpenQuoteSwallowsNothing) {
  const auto sheet = [](const char* first, const char* second) {
    return fmt::format("service,port,host,address,notes\na,1,h,10.0.0.1,{}\nb,2,h,,{}\nc,3,h,,\n", first,
                       second);
  };
  for (const char* slip : {R"("old, slow)", R"("legacy" box)"}) {
    for (const char* next : {"new", R"("new")"}) ExpectRefused(sheet(slip, next), kCsv, "row 2: a quote");
  }
  EXPECT_EQ(ParseCatalog(sheet(R"(5" disk)", "\"two, \"\"quoted\"\"\nlines\""), kCsv).services_size(), 3);
  ExpectRefused("hosts: []\nx-note: \"open\nservices: []\n", kYaml, "line 2, column 9: this quote is never");
}

TEST(CatalogFile, SkipsAHashColumnWhateverItsTitle) {
  EXPECT_EQ(Read("service,port,host,address,#server,#tags\na,1,h,10.0.0.1,x,y\n", kCsv),
            Read("service,port,host,address\na,1,h,10.0.0.1\n", kCsv));
}

TEST(CatalogFile, AFailedFormulaIsNoComment) {
  const std::string rows = "service,port,host,address\na,1,h,10.0.0.1\n";
  for (const char* error : {"#REF!", "#NUM!", "#NULL!", "#SPILL!", "#ERROR!", "#NV", "#BEZUG!", "#¡REF!",
                            "#ИМЯ?", "#VALEUR !", "#NOM ?"})
    EXPECT_THROW(Read(rows + error + ",2,h\n", kCsv), Error) << error;
  for (const char* comment : {"#b", "#DNS", "# DO NOT EDIT!", "#gone?", "#!", "# ?", "### !"})
    EXPECT_EQ(Read(rows + comment + ",2,h\n", kCsv), Read(rows, kCsv));
}

TEST(CatalogFile, AFailedFormulaIsNoProgramAndNoLabel) {
  const auto read = [](const std::string& title) {
    return Read("service,port,host,address," + title + "\na,1,h,10.0.0.1,#N/A\n", kCsv);
  };
  for (const char* title : {"command", "program:command", "team", "labels"})
    EXPECT_THROW(read(title), Error) << title;
  for (const char* title : {"notes", "#team"}) EXPECT_NO_THROW(read(title)) << title;
}

TEST(CatalogFile, ConvertingChangesNothingOrIsRefused) {
  const std::vector<std::string> words = {"pci", "команда", "s",  "#1",  "'=x", "a;b",  "a=b", "null",
                                          "~",   "<<",      "-1", "\"q", "a,b", "unit", "ip",  "1 000"};
  std::mt19937 random(1);
  const auto word = [&] { return words[random() % words.size()]; };
  int refused = 0;
  for (int round = 0; round < 300; ++round) {
    pb::Catalog catalog = ParseCatalog(kClean, kYaml);
    pb::Catalog::Service& service = *catalog.mutable_services(0);
    service.set_name(word());
    (*service.mutable_labels())[word()] = random() % 2 == 0 ? word() : "";
    if (random() % 2 == 0) {
      auto& listener = *service.add_listeners();
      listener.set_port(53);
      listener.set_host("app1");
      if (random() % 4 == 0) service.clear_port();
    }
    const std::string before = FormatCatalog(catalog, kJson);
    for (const CatalogFormat format : {kYaml, kJson, kCsv}) {
      try {
        EXPECT_EQ(Read(FormatCatalog(catalog, format), format), before);
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), HasSubstr("CSV can't hold")) << before;
        ++refused;
      }
    }
  }
  EXPECT_LT(refused, 120);
}

TEST(CatalogFile, EveryFormatRoundTripsAwkwardText) {
  pb::Catalog catalog = ParseCatalog(kClean, kYaml);
  catalog.mutable_services(0)->set_name("=cmd|\"a\", b: #c");
  (*catalog.mutable_services(1)->mutable_labels())["Port"] = "null";
  for (const CatalogFormat format : {kYaml, kJson, kCsv}) {
    EXPECT_EQ(Read(FormatCatalog(catalog, format), format), FormatCatalog(catalog, kJson));
  }
  EXPECT_THAT(FormatCatalog(catalog, kCsv), HasSubstr("\"'=cmd"));
}

TEST(CatalogFile, SpreadsheetReadsLikeACleanFile) {
  EXPECT_EQ(Read("\uFEFFsep=;\r\nOur services;;;\r\n\r\nService Name;Port;Host name;IP Address;Site;Team;\r\n"
                 "orders\u00A0;8.001;app1;10.0.0.1;east;zu\u0308rich;\r\n;;;;;;\r\n"
                 "orders;;db1;\"10.0.1.1\nFD00:0::1\";west\r\nledger;5432,00;db1",
                 kCsv),
            Read(kClean, kYaml));
}

TEST(CatalogFile, ReadsUtf16WithTabs) {
  const std::u16string text = u"\uFEFFservice\tport\thost\tip\r\ncafé\t80\th\t10.0.0.1\r\n";
  const std::string bytes(reinterpret_cast<const char*>(text.data()), text.size() * 2);
  EXPECT_EQ(ParseCatalog(bytes, kCsv).services(0).name(), "café");
}

TEST(CatalogFile, YamlAnchorsMappingsAndShortForms) {
  EXPECT_EQ(Read(R"(
x-db: &db {hosts: db1, port: 1}
hosts:
  app1: {site: east, address: 10.0.0.1}
  db1: {site: west, addresses: "10.0.1.1, fd00::1"}
services:
  orders: {port: "8001", hosts: "app1, db1", labels: [team=zürich]}
  ledger: {<<: *db, port: 5432}
)",
                 kYaml),
            Read(kClean, kYaml));
}

constexpr char kEveryForm[] = R"(
hosts:
  - {name: a, addresses: [10.0.0.1, 10.0.0.11]}
  - {name: b, addresses: 10.0.0.2}
services:
  - {name: dns, ports: [9153, 53/udp], hosts: [a, b]}
  - {name: api, hosts: [a, b], ports: [{port: 81, host: a}, {port: 82, host: b, address: "fd00::5", protocol: TCP}]}
  - {name: shop, port: "10.0.0.1:80", hosts: a}
  - {name: blog, port: "10.0.0.11:80", hosts: a}
  - {name: db, ports: [5432, {port: 5000, address: 10.96.0.10, shared: true}], hosts: [a, b]}
  - {name: mailer, unit: mailer.service, hosts: b}
)";

TEST(CatalogFile, ReadsAndWritesEveryFormOfService) {
  const pb::Catalog catalog = ParseCatalog(kEveryForm, kYaml);
  EXPECT_EQ(catalog.services(0).port(), 9153);
  EXPECT_EQ(catalog.services(1).listeners(1).ShortDebugString(),
            R"(port: 82 protocol: TCP host: "b" address: "fd00::5")");
  EXPECT_TRUE(catalog.services(4).listeners(0).shared());
  EXPECT_EQ(catalog.services(5).program().unit(), "mailer.service");
  for (const CatalogFormat format : {kYaml, kJson, kCsv}) {
    EXPECT_EQ(ParseCatalog(FormatCatalog(catalog, format), format).DebugString(), catalog.DebugString());
  }
}

TEST(CatalogFile, ASheetTakesEveryFormOfService) {
  EXPECT_EQ(Read("service,port,host,address,unit\n"
                 "dns,9153 53/UDP,a\ndns,,b,10.0.0.2\n"
                 "api,81,a\napi,[fd00::5]:82/tcp,b\n"
                 "shop,80,a,10.0.0.1\nblog,80,a,10.0.0.11\n"
                 "db,5432; shared 10.96.0.10:5000,a;b\n"
                 "mailer,,b,,mailer.service\n",
                 kCsv),
            Read(kEveryForm, kYaml));
}

TEST(CatalogFile, ColumnsThatWereLabelsStayLabels) {
  const pb::Catalog catalog =
      ParseCatalog("service,port,host,ip,unit,protocol\na,80,h,10.0.0.1,retail,TCP\n", kCsv);
  EXPECT_EQ(FormatCatalog(catalog, kCsv),
            "service,port,host,address,site,label:protocol,label:unit\na,80/tcp,h,10.0.0.1,,TCP,retail\n");
}

TEST(CatalogFile, TwoServicesMayShareANumberByProtocol) {
  const pb::Catalog catalog =
      ParseCatalog("service,port,host,ip,protocol\na,514,h,10.0.0.1,tcp\nb,514,h,10.0.0.1,udp\n", kCsv);
  EXPECT_EQ(catalog.services(0).listeners(0).protocol(), pb::Catalog::Listener::TCP);
  EXPECT_EQ(catalog.services(1).listeners(0).protocol(), pb::Catalog::Listener::UDP);
}

TEST(CatalogFile, AProgramMayBeAMappingOfItsOwn) {
  EXPECT_EQ(Read("hosts: []\nservices: [{name: a, hosts: [], program: {command: x}}]", kYaml),
            Read("hosts: []\nservices: [{name: a, hosts: [], command: x}]", kYaml));
}

TEST(CatalogFile, HostsAloneAreACatalog) {
  EXPECT_EQ(Read(kHeader + ",,h,10.0.0.1\n", kCsv), Read("hosts: [{name: h, address: 10.0.0.1}]", kYaml));
}

TEST(CatalogFile, ErrorsNameThePlaceAndTheCause) {
  ExpectRefused(kHeader + "a,99999,h,10.0.0.1\n", kCsv, "row 2: port: \"99999\" is not a port");
  ExpectRefused(kHeader + "a,80,h,10.0.0\n", kCsv, "row 2: address: \"10.0.0\" is not an IP address");
  ExpectRefused(kHeader + "a,8080:80,h,10.0.0.1\n", kCsv, "\"8080:80\" is not a port");
  ExpectRefused(kHeader + "a,,h,10.0.0.1\n", kCsv, "service \"a\" has no port");
  ExpectRefused(kHeader + "a,80,h,10.0.0.1\nb,80,h,10.0.0.1\n", kCsv, "is already used by \"a\"");
  ExpectRefused(kHeader + "Émile,80,h,10.0.0.1\némile,80,i,10.0.0.2\n", kCsv, "is spelt \"Émile\" above");
  ExpectRefused(kHeader + "a,80,h,10.0.0.1\na.,80,i,10.0.0.2\n", kCsv, "is spelt \"a\" above");
  ExpectRefused("```\n" + kHeader + "a,80,h,10.0.0.1\n```\n", kCsv, "line 1 is a Markdown code fence");
  ExpectRefused(kHeader + "a,80,h,10.0.0.1" + '\0', kCsv, "line 2: there is a NUL byte");
  ExpectRefused("hosts:\n\t- {name: a, addresses: 10.0.0.1}\n", kYaml, "line 2 is indented with a tab");
  ExpectRefused(kHeader + "a,80,h,10.0.0.1,x\nb,81,h,,y\n", kCsv, "row 3: site: an earlier row");
  ExpectRefused(kHeader + "a,80,h,10.0.0.1,x\nb,81,i,10.0.0.2,X\n", kCsv, "is spelt \"x\" above");
  ExpectRefused(kHeader, kCsv, "no rows");
  ExpectRefused(kHeader + "a,80,h\n", kCsv, "host \"h\": address: no row gives one");
  ExpectRefused(kHeader + "\xE7\xE0\xEA\xE0\xE7,80,h,10.0.0.1\n", kCsv,
                "line 2: this is not UTF-8");  // Cyrillic
  ExpectRefused(kHeader + "café,80,h,10.0.0.1\ncaf\xE9,80,h\n", kCsv, "line 3: this is not UTF-8");
  ExpectRefused(kHeader + "#N/A,80,h,10.0.0.1\n", kCsv, "row 2: service: its formula failed");
  ExpectRefused(kHeader + "a,80,h,0.0.0.0\n", kCsv, "stands for any address");
  ExpectRefused("service,port,host,ip,rack\na,80,h,10.0.0.1,1\na,80,i,10.0.0.2,2\n", kCsv,
                "start its title with #");
  ExpectRefused("service,port,host\n", kCsv, "no \"address\" column");
  ExpectRefused("hosts: []\nservices: [{name: a, prot: 1}]", kYaml,
                "entry 1 (\"a\"): unknown field \"prot\"");
  ExpectRefused("hosts: []\nservices: [{name: a, port: 1, hosts: h}]", kYaml, "there is no host \"h\"");
  ExpectRefused("hosts: []\nhosts: []", kYaml, "line 2: \"hosts\" is given twice");
  ExpectRefused("{hosts: [], services: []},", kYaml, "line 1, column 26: unexpected character");
  ExpectRefused("hosts: &a [*a]", kYaml, "nested over");
  ExpectRefused("{\"hosts\": [],\n\"services\": [}", kJson, "line 2");
  ExpectRefused(R"({"hosts": [], "hosts": []})", kJson, "given twice");
  ExpectRefused(" \n", kJson, "empty");
  EXPECT_THAT([] { LoadCatalogFile("/missing/c.yaml"); },
              ThrowsMessage<Error>(HasSubstr("/missing/c.yaml: ")));
}

}  // namespace
}  // namespace ripplemap
