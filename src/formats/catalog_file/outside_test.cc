#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

pb::Catalog WithOutside(const std::string& list) {
  return ParseCatalog("hosts: []\noutside: " + list, CatalogFormat::kYaml);
}

TEST(OutsideNames, AreWrittenAsTheyAreRead) {
  const pb::Catalog read = WithOutside(R"({bank: {addresses: [192.0.2.0/24, "2001:DB8::/32"]},
                                           ldap: {address: "10.9.0.1, 10.9.0.2", ports: [389, 636]}})");
  EXPECT_THAT(read.outside(0).addresses(), testing::ElementsAre("192.0.2.0/24", "2001:db8::/32"));
  EXPECT_EQ(read.outside(1).addresses_size() + read.outside(1).ports_size(), 4);
  for (const CatalogFormat format : {CatalogFormat::kYaml, CatalogFormat::kJson})
    EXPECT_EQ(ParseCatalog(FormatCatalog(read, format), format).DebugString(), read.DebugString());
  EXPECT_THAT([&] { FormatCatalog(read, CatalogFormat::kCsv); }, FailsWith("use YAML or JSON"));
}

TEST(OutsideNames, NeedAddressesAndPlainPorts) {
  for (const std::string address : {"bank.example", "10.0.0.0/33", "10.0.0.0/"})
    EXPECT_THAT([&] { WithOutside("[{name: a, address: " + address + "}]"); }, FailsWith("nor a prefix"));
  EXPECT_THAT([] { WithOutside("[{name: a, address: 10.0.0.1, port: 53/udp}]"); },
              FailsWith("plain numbers"));
}

}  // namespace
}  // namespace ripplemap
